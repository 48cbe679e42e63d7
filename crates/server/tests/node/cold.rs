//! Reads that need the disk.

use futures_util::future::try_join_all;
use shardroot_client::{Commit, Read, Scan};
use shardroot_wire::{pb, repeated};

use crate::forbid::forbid;
use crate::support::Rig;

const KEYS: u32 = 6000;

fn key(n: u32) -> String {
    format!("c/{:03}/{n:05}", n % 100)
}

/// More at once than a ring has room for, and some that are too large for one.
async fn read_a_cold_store() {
    let mut rig = Rig::start().await;
    let put = |commit: Commit, n| {
        let repeats = if n % 2000 == 0 { 100_000 } else { 100 };
        commit.put(n % 4, key(n), n.to_le_bytes().repeat(repeats))
    };
    rig.store.commit((0..KEYS).fold(Commit::new(), put)).unwrap();
    rig.store.compact(None).unwrap();
    rig.stop().await;
    rig.resume().await;

    let read = |n: u32| match n % 50 {
        7 => Read::Scan(Scan::prefix(n % 4, key(n)[..6].to_owned()).reverse().limit(20)),
        8 => Read::Scan(Scan::prefix(n % 4, key(n)[..4].to_owned())),
        _ => Read::Get { shard: n % 4, key: key(n).into() },
    };
    let (client, reads) = (rig.client(), Vec::from_iter((0..KEYS + 50).step_by(4).map(read)));
    let alone = [read(1), read(7), read(2001)];
    let request = pb::ReadRequest { header: None, reads: repeated(alone.to_vec()) };
    let response = rig.rpc().read(request).await.unwrap().into_inner();
    let found = try_join_all(reads.iter().map(|read| client.read(vec![read.clone()]))).await;

    assert!(rig.store.storage_stats().block_reads > 100);
    assert_eq!(response, rig.store.read(&alone).unwrap().into());
    for (read, found) in reads.into_iter().zip(found.unwrap()) {
        assert!(found == rig.store.read(std::slice::from_ref(&read)).unwrap(), "{read:?}");
    }
}

#[test]
fn cold_reads_are_right_whether_or_not_io_uring_is_allowed() {
    for is_allowed in [true, false] {
        let node = move || {
            if !is_allowed {
                forbid(libc::SYS_io_uring_setup, None, libc::EPERM);
            }
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.unwrap().block_on(read_a_cold_store());
        };
        std::thread::spawn(node).join().unwrap();
    }
}
