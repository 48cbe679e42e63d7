//! The roots at which the recent [lines](super::Lines) ended.
//!
//! A machine that is put back together with its memory stays in its line, so a line does not prove
//! that a store passed through a root. A landmark does, also once history has gone: a root is a hash
//! of all commits before it. A reader can have a writer end its line, and so leave one.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::lines::KEPT;
use super::{Lineage, Overview};
use crate::{Head, Seq};

/// One root, in short.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Landmark {
    /// Its `seq`.
    pub seq: Seq,
    hash: [u8; 8],
}

/// The landmarks that a store has passed since format 5.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Landmarks {
    /// The `seq` of the last.
    seq: Seq,
    /// Oldest first.
    hashes: Arc<Vec<[u8; 8]>>,
}

impl From<Head> for Landmark {
    fn from(Head { seq, root }: Head) -> Self {
        Self { seq, hash: *root.0.first_chunk().expect("a root has 32 bytes") }
    }
}

impl Landmarks {
    pub(super) fn push(&mut self, Landmark { seq, hash }: Landmark) {
        let hashes = Arc::make_mut(&mut self.hashes);
        hashes.drain(..hashes.len().saturating_sub(KEPT - 1));
        hashes.push(hash);
        self.seq = seq;
    }

    /// The latest one.
    pub fn last(&self) -> Option<Landmark> {
        self.hashes.last().map(|&hash| Landmark { seq: self.seq, hash })
    }
}

impl Overview {
    /// How the store stands to a root at which a line of it, or of a copy, ended.
    pub fn lineage_by(&self, landmark: Landmark) -> Lineage {
        let (head, hashes) = (self.position.head, &self.landmarks.hashes);
        if landmark == head.into() || hashes.contains(&landmark.hash) {
            Lineage::Follows
        } else if head.seq < landmark.seq || hashes.len() == KEPT {
            Lineage::Unknown
        } else {
            Lineage::Parted
        }
    }
}
