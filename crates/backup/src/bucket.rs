//! What S3 needs beyond object_store: limits on silence, and proof that it can refuse to overwrite.

use std::ffi::OsString;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::client::{HttpError, HttpErrorKind};
use object_store::prefix::PrefixStore;
use object_store::{
    BackoffConfig, ClientConfigKey, Error, ObjectStore, PutMode, Result, RetryConfig,
};
use parking_lot::Mutex;
use tokio::runtime::Runtime;

use crate::answers::Connector;
use crate::layout::RECORDS;
use crate::{fault, settings};

/// The object that is written twice, to see the second write refused.
const PROBE: &str = "probe";

/// How long the server has for its first answer.
const FIRST_ANSWER: Duration = Duration::from_secs(15);
/// How long it may be silent after that.
const SILENCE: Duration = Duration::from_secs(30);
/// An upload is first given time for this many bytes a second, and then [`SLOWER`] times as much.
const UPLOAD_RATE: f64 = (1 << 20) as f64;
const SLOWER: u32 = 8;

/// object_store's own retries, which spare a long listing from starting over. They reuse their
/// signature, so they must end well within five minutes. [`fault::outlast`] signs anew.
const RETRIES: RetryConfig = RetryConfig {
    backoff: BackoffConfig {
        init_backoff: Duration::from_millis(100),
        max_backoff: Duration::from_millis(700),
        base: 2.0,
    },
    max_retries: 10,
    retry_timeout: Duration::from_secs(45),
};
// Else the limit on the first answer would hide why its tries failed.
const _: () = assert!(
    2 * RETRIES.max_retries as u128 * RETRIES.backoff.max_backoff.as_millis()
        < FIRST_ANSWER.as_millis()
);

/// A prefix in a bucket.
pub struct Bucket {
    /// For all requests but uploads.
    pub objects: Arc<dyn ObjectStore>,
    /// Has no read timeout of ours, since that also runs while a request's body is being sent.
    uploads: Mutex<Arc<dyn ObjectStore>>,
    /// Another way to upload, until that is tried. Object Lock needs checksums, and some servers refuse them.
    with_checksums: Mutex<Option<(AmazonS3Builder, String)>>,
    /// The longest that an upload has taken.
    slowest: Mutex<Duration>,
    probed: Mutex<Probed>,
}

/// How the server has answered a second write of the probe.
#[derive(Clone, Copy, Default, PartialEq)]
enum Probed {
    #[default]
    NotYet,
    /// A bucket's policy may deny all overwriting. So may a fault that passes, so each write asks again.
    Denied,
    /// It honours `If-None-Match`.
    Proven,
}

impl Bucket {
    /// `path` is `BUCKET/PREFIX`. Each `AWS_*` variable overrides the default here.
    pub fn new(path: &str) -> Result<Self> {
        let text = |(name, value): (OsString, OsString)| {
            Some((name.into_string().ok()?, value.into_string().ok()?))
        };
        let settings = settings::read(std::env::vars_os().filter_map(text));
        Self::with(
            settings.map_err(|why| Error::Generic { store: "S3", source: why.into() })?,
            path,
        )
    }

    fn with(settings: AmazonS3Builder, path: &str) -> Result<Self> {
        // An error means that the program has already chosen a provider, which will do.
        #[allow(deprecated, reason = "it lacks post-quantum key exchange, but needs no CMake")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        let builder = settings.with_bucket_name(bucket).with_http_connector(Connector);
        // Not every server deletes in batches, and object_store panics at an odd answer to one.
        let builder = builder.with_disable_bulk_delete(true).with_retry(RETRIES);
        // object_store's 30 s for a whole request fail large packs on a slow link.
        let builder = with_default(builder, ClientConfigKey::Timeout, "10 minutes");
        let silence = format!("{}s", SILENCE.as_secs());
        let patient = with_default(builder.clone(), ClientConfigKey::ReadTimeout, &silence);
        Ok(Self {
            objects: client(patient, prefix)?,
            uploads: client(builder.clone(), prefix)?.into(),
            with_checksums: Some((
                builder.with_checksum_algorithm(Checksum::SHA256),
                prefix.into(),
            ))
            .into(),
            slowest: Mutex::default(),
            probed: Mutex::default(),
        })
    }

    /// Fails in seconds for a wrong endpoint. One that has answered is worth waiting for.
    pub async fn greet(&self) -> Result<()> {
        let mut records = self.objects.list(Some(&RECORDS.into()));
        within(FIRST_ANSWER, records.try_next()).await.map(drop)
    }

    /// Writes an object, unless the server would let one backup's record replace another's.
    pub fn put(&self, runtime: &Runtime, object: &str, bytes: &Bytes, mode: PutMode) -> Result<()> {
        self.probe(runtime)?;
        self.upload(runtime, object, bytes, mode)
    }

    /// Goes on with checksums, if `refusal` may be for lack of one. True the first time.
    fn adds_checksums_after(&self, refusal: &Error) -> Result<bool> {
        let is_invalid = fault::code(refusal) == Some("InvalidRequest");
        let Some((builder, prefix)) = self.with_checksums.lock().take_if(|_| is_invalid) else {
            return Ok(false);
        };
        *self.uploads.lock() = client(builder, &prefix)?;
        Ok(true)
    }

    fn probe(&self, runtime: &Runtime) -> Result<()> {
        let mut probed = self.probed.lock();
        if *probed == Probed::Proven {
            return Ok(());
        }
        let once = || self.upload(runtime, PROBE, &Bytes::new(), PutMode::Create);
        let create = || match once() {
            Err(refusal) if self.adds_checksums_after(&refusal)? => once(),
            answer => answer,
        };
        let twice = || match create().and_then(|()| create()) {
            Err(Error::AlreadyExists { .. }) => Ok(true),
            answer => answer.map(|()| false),
        };
        let was_denied = *probed == Probed::Denied;
        match if was_denied { twice() } else { fault::confirm(twice) } {
            Ok(false) => {
                let why = "the server ignores `If-None-Match: *`, so one backup could replace \
                           another: upgrade it, or use another place";
                Err(Error::NotSupported { source: why.into() })
            }
            Ok(true) => {
                *probed = Probed::Proven;
                Ok(())
            }
            Err(denial @ Error::PermissionDenied { .. }) => {
                // To deny an object that is not there says nothing of overwriting.
                let path = PROBE.into();
                let read = || runtime.block_on(self.objects.get_opts(&path, Default::default()));
                if !was_denied && fault::outlast(read).is_err() {
                    return Err(denial);
                }
                *probed = Probed::Denied;
                Ok(())
            }
            Err(error) => Err(error),
        }
    }

    /// Nothing tells a slow link from a silent server here, so each try that runs out gives the next
    /// more time, and so does each slow upload that ended well.
    fn upload(&self, runtime: &Runtime, object: &str, bytes: &Bytes, mode: PutMode) -> Result<()> {
        let silence = if is_set(ClientConfigKey::ReadTimeout) { Duration::MAX } else { SILENCE };
        let mut sending = Duration::from_secs_f64(bytes.len() as f64 / UPLOAD_RATE);
        let (path, uploads) = (object.into(), self.uploads.lock().clone());
        fault::outlast(|| {
            let limit = silence.saturating_add(sending.max(2 * *self.slowest.lock()));
            let put = uploads.put_opts(&path, bytes.clone().into(), mode.clone().into());
            let began = Instant::now();
            let answer = runtime.block_on(within(limit, put));
            if answer.is_ok() {
                let mut slowest = self.slowest.lock();
                *slowest = began.elapsed().max(*slowest);
            } else if began.elapsed() >= limit {
                sending *= SLOWER;
            }
            answer.map(drop)
        })
    }
}

fn client(builder: AmazonS3Builder, prefix: &str) -> Result<Arc<dyn ObjectStore>> {
    Ok(Arc::new(PrefixStore::new(builder.build()?, prefix)))
}

fn with_default(builder: AmazonS3Builder, key: ClientConfigKey, value: &str) -> AmazonS3Builder {
    if is_set(key) { builder } else { builder.with_config(AmazonS3ConfigKey::Client(key), value) }
}

fn is_set(key: ClientConfigKey) -> bool {
    std::env::var_os(format!("AWS_{}", key.as_ref().to_ascii_uppercase())).is_some()
}

async fn within<T>(limit: Duration, request: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::time::timeout(limit, request).await.unwrap_or_else(|_| {
        let silence = std::io::Error::other(format!("no answer in {limit:.0?}"));
        let source = HttpError::new(HttpErrorKind::Timeout, silence).into();
        Err(Error::Generic { store: "S3", source })
    })
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use super::*;

    /// A bucket on loopback, where `status` answers each request by its first line.
    fn bucket(mut status: impl FnMut(&str) -> u16 + Send + 'static) -> Bucket {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let builder = AmazonS3Builder::new()
            .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
            .with_allow_http(true)
            .with_access_key_id("key")
            .with_secret_access_key("secret");
        std::thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let lines = BufReader::new(&stream).lines().map(|line| line.unwrap());
                let request = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
                let headers = "Content-Length: 0\r\nETag: \"1\"\r\nConnection: close\r\n\
                               Last-Modified: Wed, 01 Jan 2020 00:00:00 GMT";
                write!(stream, "HTTP/1.1 {} \r\n{headers}\r\n\r\n", status(&request[0])).unwrap();
            }
        });
        Bucket::with(builder, "bucket").unwrap()
    }

    fn takes_a_record(bucket: &Bucket) -> bool {
        bucket.put(&Runtime::new().unwrap(), "record", &Bytes::new(), PutMode::Create).is_ok()
    }

    /// It ignores `If-None-Match`, and denies that many writes of the probe.
    fn denying(mut denials: u32, has_probe: bool) -> Bucket {
        bucket(move |request| match request.split_once(" /bucket/probe") {
            Some(("PUT", _)) if denials > 0 => {
                denials -= 1;
                403
            }
            Some(("GET", _)) if !has_probe => 404,
            _ => 200,
        })
    }

    #[test]
    fn only_a_lasting_denial_of_a_probe_that_exists_shows_that_nothing_is_overwritten() {
        let buckets = [denying(1, true), denying(u32::MAX, false), denying(u32::MAX, true)];
        assert_eq!(buckets.each_ref().map(takes_a_record), [false, false, true]);
    }
}
