//! What the committed store was given. The program that writes it shares this file.

use std::fs;
use std::path::Path;

use shardroot_store::{Commit, Op, Seq};

pub const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format/version-1");
/// The last is never written.
pub const SHARDS: u32 = 5;
pub const BACKUPS: [Seq; 2] = [8, 14];
pub const LAST: Seq = 16;

/// Between them, the commits have every kind of operation.
pub fn commit(seq: Seq) -> Commit {
    let (shard, next) = (seq as u32 % 4, (seq as u32 + 1) % 4);
    let commit = Commit::new()
        .id("api-7", seq)
        .append(shard, "m/", "hello ".repeat(seq as usize * 3))
        .put(next, format!("k/{}", seq % 5), vec![0xff, seq as u8])
        .add(0, "count", 2);
    match seq % 6 {
        3 => commit.delete(shard, format!("k/{}", (seq - 1) % 5)),
        4 => commit.delete_range(next, "k/0", "k/3"),
        5 => {
            commit.op(Op::DeleteRange { shard, start: "m/".into(), end: None, before_seq: Some(4) })
        }
        _ => commit,
    }
}

pub fn copy_dir(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        match entry.path().is_dir() {
            true => copy_dir(&entry.path(), &to.join(entry.file_name())),
            false => _ = fs::copy(entry.path(), to.join(entry.file_name())).unwrap(),
        }
    }
}
