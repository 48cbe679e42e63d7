//! How the store and a replica's jobs, on other threads, reach the replica.

use std::sync::Arc;

use parking_lot::Mutex;
use raft::eraftpb::Entry;
use shardroot_store::Event;

use crate::driver::News;
use crate::{Input, Internal, log};

#[derive(Clone)]
pub(crate) struct Inbox {
    /// Names this start, so that a later one ignores what this one's jobs post.
    incarnation: u64,
    post: Arc<dyn Fn(Input) + Send + Sync>,
    /// The store's events, in order. They wait here and not in the driver's queue, so that a leader
    /// that stops can collect every entry that its store has numbered.
    events: Arc<Mutex<Vec<Event>>>,
}

impl Inbox {
    pub fn new(incarnation: u64, post: impl Fn(Input) + Send + Sync + 'static) -> Self {
        Self { incarnation, post: Arc::new(post), events: Arc::default() }
    }

    pub fn post(&self, news: News) {
        (self.post)(Input::Internal(Internal { incarnation: self.incarnation, news }));
    }

    /// What to give the store, to be called with each of its events.
    pub fn listener(&self) -> impl Fn(Event) + Send + Sync + 'static {
        let inbox = self.clone();
        move |event| {
            let mut events = inbox.events.lock();
            events.push(event);
            if events.len() == 1 {
                // The thread that this wakes may take this core at once, and needs that lock first.
                drop(events);
                inbox.post(News::Events);
            }
        }
    }

    pub fn take_events(&self) -> Vec<Event> {
        std::mem::take(&mut self.events.lock())
    }

    /// Takes only the entries that the store has numbered.
    pub fn take_proposed(&self) -> Vec<Entry> {
        let mut events = self.events.lock();
        let proposed = events.extract_if(.., |event| matches!(event, Event::Proposed(_)));
        let entry = |event| if let Event::Proposed(entry) = event { Some(entry) } else { None };
        proposed.filter_map(entry).map(log::to_raft).collect()
    }
}
