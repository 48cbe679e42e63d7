//! An object store in memory, with a hook before each request.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures_util::StreamExt;
use futures_util::stream::{self, BoxStream};
use object_store::client::{HttpError, HttpErrorKind};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use shardroot_backup::Place;

/// Gets each request's number, from 0, and says whether it may go ahead.
type Hook = Arc<dyn Fn(usize) -> bool + Send + Sync>;

#[derive(Clone)]
struct Hooked {
    objects: Arc<InMemory>,
    hook: Hook,
    requests: Arc<AtomicUsize>,
    unreadable: Option<Path>,
    refused: Option<&'static str>,
    deletes: bool,
    /// A request that may not go ahead fails as one does whose connection is reset.
    resets: bool,
}

/// A way to `objects` that calls `hook` first.
pub fn hooked(
    objects: &Arc<InMemory>,
    hook: impl Fn(usize) -> bool + Send + Sync + 'static,
) -> Place {
    Hooked::new(objects, Arc::new(hook)).place()
}

/// A way to `objects` on which reading `object` fails, as it does in a folder at a bad sector.
pub fn with_bad_sector(objects: &Arc<InMemory>, object: &str) -> Place {
    Hooked { unreadable: Some(object.into()), ..Hooked::new(objects, Arc::new(|_| true)) }.place()
}

/// A way to `objects` that may not read those whose names begin with `prefix`.
pub fn refusing(objects: &Arc<InMemory>, prefix: &'static str) -> Place {
    Hooked { refused: Some(prefix), ..Hooked::new(objects, Arc::new(|_| true)) }.place()
}

/// A way to `objects` with keys that may not delete.
pub fn without_deletes(objects: &Arc<InMemory>) -> Place {
    Hooked { deletes: false, ..Hooked::new(objects, Arc::new(|_| true)) }.place()
}

/// A way to `objects` on which the connection of request `nth` is reset.
pub fn with_reset(objects: &Arc<InMemory>, nth: usize) -> Place {
    Hooked { resets: true, ..Hooked::new(objects, Arc::new(move |it| it != nth)) }.place()
}

pub fn plain(objects: &Arc<InMemory>) -> Place {
    hooked(objects, |_| true)
}

impl Hooked {
    fn new(objects: &Arc<InMemory>, hook: Hook) -> Self {
        Self {
            objects: objects.clone(),
            hook,
            requests: Arc::default(),
            unreadable: None,
            refused: None,
            deletes: true,
            resets: false,
        }
    }

    fn place(self) -> Place {
        Place::with("memory", Arc::new(self)).unwrap()
    }

    fn admit(&self) -> Result<()> {
        let number = self.requests.fetch_add(1, Ordering::SeqCst);
        // On a thread of its own, so that the hook may use another place.
        let admitted =
            std::thread::scope(|scope| scope.spawn(|| (self.hook)(number)).join().unwrap());
        let source: Box<dyn std::error::Error + Send + Sync> = match self.resets {
            true => {
                HttpError::new(HttpErrorKind::Interrupted, std::io::Error::other("reset")).into()
            }
            false => "the line is cut".into(),
        };
        let cut = || object_store::Error::Generic { store: "memory", source };
        admitted.then_some(()).ok_or_else(cut)
    }
}

#[async_trait::async_trait]
impl ObjectStore for Hooked {
    async fn put_opts(
        &self,
        path: &Path,
        payload: PutPayload,
        how: PutOptions,
    ) -> Result<PutResult> {
        self.admit()?;
        self.objects.put_opts(path, payload, how).await
    }

    async fn get_opts(&self, path: &Path, how: GetOptions) -> Result<GetResult> {
        self.admit()?;
        if self.unreadable.as_ref() == Some(path) {
            let source = std::io::Error::from_raw_os_error(libc::EIO).into();
            return Err(object_store::Error::Generic { store: "memory", source });
        }
        if self.refused.is_some_and(|prefix| path.as_ref().starts_with(prefix)) {
            let (path, source) = (path.to_string(), "it is archived".into());
            return Err(object_store::Error::PermissionDenied { path, source });
        }
        self.objects.get_opts(path, how).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let this = self.clone();
        if !self.deletes {
            let denied =
                || object_store::Error::Generic { store: "memory", source: "denied".into() };
            return paths.map(move |_| Err(denied())).boxed();
        }
        self.objects.delete_stream(paths.map(move |path| this.admit().and(path)).boxed())
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        match self.admit() {
            Ok(()) => self.objects.list(prefix),
            Err(error) => stream::iter([Err(error)]).boxed(),
        }
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        unreachable!("backups make no multipart uploads")
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        unreachable!("backups list without a delimiter")
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!("backups copy no objects")
    }
}

impl fmt::Debug for Hooked {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl fmt::Display for Hooked {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("memory")
    }
}
