//! What the commands do for a group.

pub mod dump;
pub mod load;
mod load_keys;
mod load_rules;
mod load_timers;
mod saved;
pub mod traffic;
pub mod watch;

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;

use shardroot_store::{Bytes, Group, ShardId};

/// `--group G [--lane L]`, beside a target.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct GroupArgs {
    /// Work on this group, wherever the cluster has it
    #[arg(long, value_name = "G", conflicts_with = "partition", help_heading = "Target")]
    group: Option<OsString>,
    /// The group's lane [default: the one with no name]
    #[arg(long, value_name = "L", requires = "group", help_heading = "Target")]
    lane: Option<OsString>,
}

/// `--sealed`
#[derive(Clone, Copy, clap::Args)]
pub struct Sealed {
    /// In a directory, also show complete copies of groups that it does not serve. They may be out of date
    // It gains no speed. Off, because such a copy would pass for the present one. Turn it on to read
    // all of a pool's directories with no gap during a move: journal/groups/group-retention.md.
    #[arg(long, conflicts_with = "addr")]
    pub sealed: bool,
}

impl GroupArgs {
    /// The group, with no lanes yet.
    pub fn group(&self) -> Option<Group> {
        self.group.clone().map(|name| Group::new(name.into_vec()))
    }

    /// The lane, if one was given.
    pub fn lane(&self) -> Option<Bytes> {
        self.lane.clone().map(|name| name.into_vec().into())
    }

    /// The group, and what stands where a request names a shard. Clap has seen to one of the two.
    pub fn or_shard(&self, shard: Option<ShardId>) -> (Option<Group>, ShardId) {
        let mut group = self.group();
        let lane = group.as_mut().map(|group| group.number_of(self.lane().unwrap_or_default()));
        (group, lane.or(shard).expect("a group or a shard is required"))
    }
}
