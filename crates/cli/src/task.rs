//! What a command changes, which is the same when it is run again.
//!
//! A command that is interrupted can leave a commit on its way. Each names its task before its first
//! commit, so that no such commit lands behind those of a later command with that task.

use shardroot_client::Client;
use shardroot_store::{Group, ShardId};

use crate::writer::Writer;

#[derive(Clone, Copy)]
pub enum Task<'a> {
    /// `put` and `delete`. In a group, the shard is a lane's number.
    Key(Option<&'a Group>, ShardId, &'a [u8]),
    /// `erase` and `load`, of a group or else of a plain partition.
    AllKeys(Option<&'a Group>),
    /// `retention set` and `retention remove`, of one pattern.
    Rule(Option<&'a Group>, &'a [u8]),
    /// `apply`, by the first line of its input. A coarser task would have every short `apply`
    /// interrupt all that run.
    Input(&'a [u8]),
}

impl Task<'_> {
    pub fn begin(self, client: &Client) {
        let (kind, group, shard, rest) = match self {
            Self::Key(group, shard, key) => (b'k', group, shard, key),
            Self::AllKeys(group) => (b'a', group, 0, &[][..]),
            Self::Rule(group, pattern) => (b'r', group, 0, pattern),
            Self::Input(line) => (b'i', None, 0, line.trim_ascii()),
        };
        // Two tasks with the same bytes only cost each other a retry.
        let names = group.into_iter().flat_map(|it| [&it.name].into_iter().chain(&it.lanes));
        let mut task = [&[kind][..], &shard.to_le_bytes(), rest].concat();
        task.extend(names.flatten());
        client.take_over(&task);
    }

    /// A directory has one writer, whose commits end with it.
    pub fn begin_in(self, writer: &Writer) {
        if let Writer::Client { client, .. } = writer {
            self.begin(client);
        }
    }
}
