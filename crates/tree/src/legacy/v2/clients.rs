//! The table of clients.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::Deserialize;
use shardroot_types::Ahead;

use crate::format::Digest;
use crate::legacy::{Absent, Upgrade, Versioned, v1};
use crate::{Root, Seq, catalog};

/// A commit's `seq`, its batch's root, and that batch's last `seq`.
pub type Receipt = (Seq, Root, Seq);

/// One client's saved commits.
#[derive(Deserialize)]
pub struct Client {
    pub(crate) transient: bool,
    pub(crate) first: u64,
    pub(crate) highest: u64,
    pub(crate) last_seq: Seq,
    pub(crate) floor: u64,
    pub(crate) receipts: Vec<(u64, Receipt, Digest)>,
}

/// A page of clients.
impl Versioned for BTreeMap<Bytes, Arc<catalog::Client>> {
    type V1 = BTreeMap<Bytes, v1::Client>;
    type V2 = BTreeMap<Bytes, Client>;
}

impl Upgrade<Arc<catalog::Client>> for Client {
    fn upgrade(self) -> Arc<catalog::Client> {
        let Self { transient, first, highest, last_seq, floor, receipts } = self;
        let entry = |(number, (seq, root, root_seq), digest)| {
            (number, crate::Receipt { seq, root, root_seq, ahead: Ahead::Unknown }, digest)
        };
        let receipts = Vec::from_iter(receipts.into_iter().map(entry)).into();
        Arc::new(catalog::Client {
            transient,
            first,
            highest,
            last_seq,
            arrived: 0,
            floor,
            receipts,
        })
    }
}

/// What is known of the clients that were dropped and left no trace.
#[derive(Deserialize)]
pub struct Forgotten {
    last_seq: Seq,
    named: bool,
}

impl Upgrade<catalog::Forgotten> for Forgotten {
    fn upgrade(self) -> catalog::Forgotten {
        catalog::Forgotten { last_seq: self.last_seq, named: self.named }
    }
}

/// One dropped name.
#[derive(Deserialize)]
pub struct Trace {
    #[serde(with = "postcard::fixint::le")]
    hash: u64,
    highest: u64,
}

/// A page of traces.
impl Versioned for catalog::TracePage {
    type V1 = Absent;
    type V2 = Vec<Trace>;
}

impl Upgrade<catalog::TracePage> for Vec<Trace> {
    fn upgrade(self) -> catalog::TracePage {
        catalog::TracePage { copy: None, traces: Upgrade::<Vec<_>>::upgrade(self).into() }
    }
}

impl Upgrade<catalog::Trace> for Trace {
    fn upgrade(self) -> catalog::Trace {
        catalog::Trace { hash: self.hash, highest: self.highest }
    }
}
