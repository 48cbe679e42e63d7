//! What a follower tells its leader of how it fares.

use std::time::Duration;

use shardroot_store::{DiskHealth, Headroom};

use crate::message::Fitness;
use crate::node::Node;

#[derive(Default)]
pub(super) struct Vitals {
    received: u64,
    /// This node's own room, and when it was measured.
    room: Option<(Duration, Headroom)>,
}

impl Vitals {
    pub fn set_received(&mut self, bytes: u64) {
        self.received = bytes;
    }

    pub fn fitness(&mut self, node: &Node) -> Fitness {
        Fitness {
            received: self.received,
            room: self.room(node),
            overfull: node.log().overfull(),
            has_a_bad_disk: node.has_a_bad_disk(),
            lacks_only_memory: matches!(
                node.disk.failing_work(),
                Some(DiskHealth::FailsFlushes | DiskHealth::FailsCheckpoints)
            ),
            tried: node.disk.tried_round(node.raft.term),
            warmed: node.warmth.warmed_round(node.raft.term),
        }
    }

    /// Reads make echoes far more often than a disk needs measuring.
    fn room(&mut self, node: &Node) -> Headroom {
        let recent = self.room.filter(|&(at, _)| node.now < at + node.heartbeat() / 2);
        let measured = recent.unwrap_or_else(|| (node.now, node.log().headroom()));
        self.room = Some(measured);
        measured.1
    }
}
