//! What a feed has heard of each store's history, by which it notices a rollback.

use std::collections::BTreeMap;

use shardroot_types::Seq;

use super::{SiteKey, key};
use crate::records::Site;

/// A `seq` and its line.
pub type Waypoint = (Seq, u64);

/// By store, waypoints that cover all of its answers.
///
/// A higher `seq` alone replaces none: answers from before and after a rollback may come in any order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Passed(BTreeMap<SiteKey, Vec<Waypoint>>);

impl Passed {
    /// Usually one.
    pub fn of(&self, site: Site) -> Vec<Waypoint> {
        self.0.get(&key(site)).cloned().unwrap_or_default()
    }

    /// Notes that `site` has reached a waypoint, by way of those that it has `vouched` for.
    pub fn note(&mut self, site: Site, (seq, line): Waypoint, vouched: &[Waypoint]) {
        // A commit from before lines were kept has none.
        if line != 0 {
            let own = self.0.entry(key(site)).or_default();
            let seq = own.iter().filter(|it| it.1 == line).fold(seq, |seq, it| seq.max(it.0));
            own.retain(|it| it.1 != line && !vouched.contains(it));
            own.push((seq, line));
        }
    }
}

impl FromIterator<(Site, Vec<Waypoint>)> for Passed {
    fn from_iter<I: IntoIterator<Item = (Site, Vec<Waypoint>)>>(all: I) -> Self {
        let all = all.into_iter().filter(|it| !it.1.is_empty());
        Self(all.map(|(site, own)| (key(site), own)).collect())
    }
}
