//! What S3 needs beyond object_store: limits on silence, and proof that it can refuse to overwrite.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::{HttpError, HttpErrorKind};
use object_store::prefix::PrefixStore;
use object_store::{
    BackoffConfig, ClientConfigKey, Error, ObjectStore, PutMode, Result, RetryConfig,
};
use parking_lot::Mutex;
use tokio::runtime::Runtime;

use crate::{fault, record};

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
    uploads: Arc<dyn ObjectStore>,
    /// The longest that an upload has taken.
    slowest: Mutex<Duration>,
    is_probed: Mutex<bool>,
}

impl Bucket {
    /// `path` is `BUCKET/PREFIX`. Each `AWS_*` variable overrides the default here.
    pub fn new(path: &str) -> Result<Self> {
        // An error means that the program has already chosen a provider, which will do.
        #[allow(deprecated, reason = "it lacks post-quantum key exchange, but needs no CMake")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        let client = |silence: Option<&str>| -> Result<Arc<dyn ObjectStore>> {
            let defaults = [
                // Only an endpoint that is spelled http:// is reached without TLS.
                (ClientConfigKey::AllowHttp, Some("true")),
                // object_store's 30 s for a whole request fail large packs on a slow link.
                (ClientConfigKey::Timeout, Some("10 minutes")),
                (ClientConfigKey::ReadTimeout, silence),
            ];
            let mut builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
            for (key, value) in defaults {
                if let Some(value) = value.filter(|_| !is_set(key)) {
                    builder = builder.with_config(AmazonS3ConfigKey::Client(key), value);
                }
            }
            Ok(Arc::new(PrefixStore::new(builder.with_retry(RETRIES).build()?, prefix)))
        };
        Ok(Self {
            objects: client(Some(&format!("{}s", SILENCE.as_secs())))?,
            uploads: client(None)?,
            slowest: Mutex::default(),
            is_probed: Mutex::default(),
        })
    }

    /// Fails in seconds for a wrong endpoint. One that has answered is worth waiting for.
    pub async fn greet(&self) -> Result<()> {
        let mut records = self.objects.list(Some(&record::DIR.into()));
        within(FIRST_ANSWER, records.try_next()).await.map(drop)
    }

    /// Writes an object, unless the server would let one backup's record replace another's.
    pub fn put(&self, runtime: &Runtime, object: &str, bytes: &Bytes, mode: PutMode) -> Result<()> {
        self.probe(runtime)?;
        self.upload(runtime, object, bytes, mode)
    }

    fn probe(&self, runtime: &Runtime) -> Result<()> {
        let mut is_probed = self.is_probed.lock();
        if *is_probed {
            return Ok(());
        }
        let create = || self.upload(runtime, PROBE, &Bytes::new(), PutMode::Create);
        match create().and_then(|()| create()) {
            Ok(()) => {
                let why = "the server ignores `If-None-Match: *`, so one backup could replace \
                           another: upgrade it, or use another place";
                Err(Error::NotSupported { source: why.into() })
            }
            // A bucket's policy may deny all overwriting.
            Err(Error::AlreadyExists { .. } | Error::PermissionDenied { .. }) => {
                *is_probed = true;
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
        let path = object.into();
        fault::outlast(|| {
            let limit = silence.saturating_add(sending.max(2 * *self.slowest.lock()));
            let put = self.uploads.put_opts(&path, bytes.clone().into(), mode.clone().into());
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
