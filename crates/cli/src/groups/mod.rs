//! What the commands do for a group.

pub mod dump;
pub mod load;
pub mod traffic;
pub mod watch;

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;

use shardroot_store::{Bytes, Group, ShardId};

/// `--group G [--lane L]`, beside a target.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct GroupArgs {
    /// Work on this group, wherever the cluster has it
    #[arg(long, value_name = "G", conflicts_with_all = ["dir", "partition"], help_heading = "Target")]
    group: Option<OsString>,
    /// The group's lane [default: the one with no name]
    #[arg(long, value_name = "L", requires = "group", help_heading = "Target")]
    lane: Option<OsString>,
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
        let lane = group.as_mut().map(|group| group.lane(self.lane().unwrap_or_default()));
        (group, lane.or(shard).expect("a group or a shard is required"))
    }
}
