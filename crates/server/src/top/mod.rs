//! Counts what callers ask of the node, but only while an operator is looking.

mod tally;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use shardroot_wire::pb;
use tonic::Status;

use crate::net::Who;
pub(crate) use tally::Asked;
use tally::Tally;

const LONGEST: Duration = Duration::from_secs(60);
/// Each look decodes its own sample.
const MOST_LOOKS: usize = 4;

#[derive(Default)]
pub(crate) struct Top {
    is_counting: AtomicBool,
    looks: Mutex<Vec<Arc<Mutex<Tally>>>>,
}

/// Counts until it is dropped.
struct Look<'a> {
    top: &'a Top,
    tally: Arc<Mutex<Tally>>,
}

impl Top {
    pub fn note(&self, caller: &Who, asked: Asked<'_>) {
        if self.is_counting.load(Relaxed) {
            self.looks.lock().iter().for_each(|tally| tally.lock().note(caller, asked));
        }
    }

    pub async fn look(&self, request: pb::TopRequest) -> Result<pb::TopResponse, Status> {
        let span = Duration::from_millis(request.millis.into());
        if span.is_zero() || span > LONGEST {
            return Err(Status::invalid_argument("a node counts for 1 ms to 60 s at a time"));
        }
        let look = self.begin()?;
        tokio::time::sleep(span).await;
        let tally = std::mem::take(&mut *look.tally.lock());
        Ok(tally.into_report())
    }

    fn begin(&self) -> Result<Look<'_>, Status> {
        let mut looks = self.looks.lock();
        if looks.len() >= MOST_LOOKS {
            let why = format!("overloaded: the node is already counting for {MOST_LOOKS} callers");
            return Err(Status::resource_exhausted(why));
        }
        self.is_counting.store(true, Relaxed);
        Ok(Look { top: self, tally: looks.push_mut(Arc::default()).clone() })
    }
}

impl Drop for Look<'_> {
    fn drop(&mut self) {
        let mut looks = self.top.looks.lock();
        looks.retain(|it| !Arc::ptr_eq(it, &self.tally));
        self.top.is_counting.store(!looks.is_empty(), Relaxed);
    }
}
