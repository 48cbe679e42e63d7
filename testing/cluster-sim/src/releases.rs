//! Nodes of two releases, the map that brings them the cluster's level, and what must hold of both.

use shardroot_replication::{Process as Memory, Role};
use shardroot_store::{Level, Levels};

use crate::{Cluster, Node, ms};

/// How far the cluster's upgrade has come.
#[derive(Default)]
pub struct Upgrade {
    /// The highest that any node has saved.
    pub saved: Levels,
    /// The term of the node that first had those.
    saved_in: u64,
    /// An operator has taken a node back without leave.
    pub has_strayed: bool,
}

impl Node {
    /// Gives it the memory of a process that has just begun.
    pub(crate) fn forget(&mut self, name: u64, level: Level) {
        self.config.process = match self.release {
            Release::Last => Memory::of_last_release(name),
            Release::Upgraded => Memory::new(name, Level::LOWEST),
            Release::This => Memory::new(name, level),
        };
    }
}

/// What a node's next start runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Release {
    /// The one before this.
    Last,
    /// This one, with a map from before the level rose.
    Upgraded,
    /// This one.
    This,
}

impl Cluster {
    /// Has every node run the last release from its next start.
    pub fn begin_on_last_release(&mut self) {
        self.level = Level::LOWEST;
        self.nodes.iter_mut().for_each(|node| node.release = Release::Last);
        self.gossip_level();
    }

    /// Restarts `node` on this release.
    pub fn upgrade(&mut self, node: usize) {
        self.nodes[node].release = Release::Upgraded;
        self.kill(node);
        self.start(node);
    }

    /// Kills `node`, and leaves it with the last release and an empty disk.
    pub fn take_back(&mut self, node: usize) {
        self.nodes[node].release = Release::Last;
        self.empty_disk(node);
    }

    /// The level rises once the floor is saved, and reaches one node at a time.
    fn gossip_level(&mut self) {
        if self.rng.bool() {
            self.level = self.upgrade.saved.floor;
        }
        let node = &self.nodes[self.rng.usize(..self.nodes.len())];
        if node.release != Release::Last {
            node.config.process.note_level(self.level);
        }
        let delay = ms(self.rng.u64(..400));
        self.agenda.after(delay, Self::gossip_level);
    }

    /// Checks `node`, which has just been polled.
    pub(crate) fn check_levels(&mut self, node: usize) {
        let polled = &self.nodes[node];
        let Some((status, store)) = polled.announced.as_ref().zip(polled.store()) else { return };
        let (logged, saved, leads) = (status.levels, store.levels(), status.role == Role::Leader);
        if polled.release == Release::Last {
            assert_eq!(logged, Levels::LOWEST, "old node {node} was sent what it cannot read");
        }
        let is_first = saved.floor > self.upgrade.saved.floor;
        if is_first && !self.upgrade.has_strayed {
            let mut members = status.members.iter().map(|it| it.member.id as usize - 1);
            let old = members.find(|&it| self.nodes[it].release == Release::Last);
            assert_eq!(old, None, "the floor has risen beside an old member");
        }
        assert!(logged.level <= self.level, "node {node} is ahead of the cluster's level");
        // A deposed leader may not know yet. It can save nothing.
        if leads && status.term > self.upgrade.saved_in {
            assert!(saved >= self.upgrade.saved, "node {node} leads, and the levels have fallen");
        }
        if saved > self.upgrade.saved {
            (self.upgrade.saved, self.upgrade.saved_in) = (saved, status.term);
        }
    }
}
