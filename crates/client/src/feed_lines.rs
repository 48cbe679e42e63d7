//! The connections that a client's feeds share.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use shardroot_wire::Line;

use crate::fleet::Fleet;
use crate::{Error, Result};

/// By address. Each feed holds its line once, and a line closes with its last feed.
#[derive(Default)]
pub(crate) struct FeedLines(Mutex<HashMap<String, Vec<Weak<Line>>>>);

impl Fleet {
    /// A connection to `addr` that has room for one more feed.
    pub fn feed_line(&self, addr: &str) -> Result<Arc<Line>> {
        let mut all = self.feed_lines.0.lock();
        let lines = all.entry(addr.into()).or_default();
        lines.retain(|line| line.strong_count() > 0);
        let with_room = lines.iter().filter(|line| line.strong_count() < Line::FEEDS);
        if let Some(line) = with_room.flat_map(Weak::upgrade).find(|line| !line.is_outdated()) {
            return Ok(line);
        }
        let _runtime = self.runtime.enter();
        let line = Line::dial_for_feeds(addr, self.config.tls.as_ref(), &self.names);
        let line = Arc::new(line.map_err(|error| Error::Invalid(error.to_string()))?);
        lines.push(Arc::downgrade(&line));
        Ok(line)
    }
}
