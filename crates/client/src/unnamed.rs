//! A client that names no partition uses partition 0, but only through one of that partition's own
//! nodes. Whoever gives only another partition's addresses almost surely means that one.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use shardroot_wire::{Names, pb};

use crate::fleet::Fleet;
use crate::search::{MAP_POLL, serves};
use crate::{Error, Result};

/// What is known of the addresses that such a client was given.
#[derive(Default)]
pub(crate) struct Unnamed {
    /// One of them belongs to partition 0.
    confirmed: AtomicBool,
    /// Those that belong to another, and to which.
    elsewhere: Mutex<BTreeMap<String, u32>>,
}

impl Unnamed {
    /// A copy for a forked child. It takes no lock.
    pub fn inherit(&self) -> Self {
        Self { confirmed: self.is_confirmed().into(), ..Self::default() }
    }

    pub fn is_confirmed(&self) -> bool {
        self.confirmed.load(Relaxed)
    }

    /// Learns from any node of the cluster, which answered at `addr`.
    pub fn note(&self, seeds: &[String], addr: &str, info: &pb::NodeInfo) {
        // A blank node says 0 too, and may yet join any partition.
        if info.partition == 0 && (serves(info) || !info.members.is_empty()) {
            let name = Names::name_in(addr);
            let is_given = seeds.iter().any(|seed| seed == name || info.members.contains(seed));
            self.confirmed.fetch_or(is_given, Relaxed);
        }
    }

    /// Whether a search may use the node at `addr`, which answered with `info`.
    pub async fn check(&self, fleet: &Fleet, addr: &str, info: &pb::NodeInfo) -> Result<()> {
        let is_given = |addr: &str| fleet.is_given(addr);
        if self.is_confirmed() || (is_given(addr) && info.partition == 0) {
            return Ok(());
        }
        if is_given(addr) {
            let is_news = self.elsewhere.lock().insert(addr.to_owned(), info.partition).is_none();
            // The map places the given nodes that do not answer.
            if is_news || fleet.map_is_older_than(MAP_POLL) {
                for partition in &fleet.fetch_map(addr).await?.partitions {
                    for member in partition.members.iter().filter(|it| is_given(&it.addr)) {
                        match partition.id {
                            0 => self.confirmed.store(true, Relaxed),
                            id => _ = self.elsewhere.lock().insert(member.addr.clone(), id),
                        }
                    }
                }
            }
        }
        let elsewhere = self.elsewhere.lock();
        let found = match elsewhere.first_key_value() {
            Some((addr, &shardroot_groups::CATALOGUE)) => format!("{addr} is of the catalogue"),
            Some((addr, partition)) => format!("{addr} serves partition {partition}"),
            None => "no given address has answered for partition 0".into(),
        };
        let why = format!(
            "{found}, and no partition was named: name one, with --partition or `Config::partition`"
        );
        match fleet
            .seeds
            .iter()
            .chain(&fleet.seeds_aliases())
            .all(|seed| elsewhere.contains_key(seed))
        {
            _ if self.is_confirmed() => Ok(()),
            true => Err(Error::Invalid(why)),
            false => Err(Error::Unavailable(why)),
        }
    }
}
