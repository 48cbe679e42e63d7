//! A file of manifest pages stays while any page in it is current, and its dead ones with it.

use shardroot_store::{Commit, Options, Store};

#[test]
fn pages_that_never_change_keep_no_pile_of_dead_ones() {
    let dir = tempfile::tempdir().unwrap();
    let size = || -> u64 {
        let files = dir.path().join("manifests").read_dir().unwrap();
        files.map(|file| file.unwrap().metadata().unwrap().len()).sum()
    };
    // Each close is a checkpoint. It writes the client's large page again, beside a page of shards.
    let mut numbers = 1..;
    let mut live = |shard: u32, commits: usize| {
        let store = Store::open(dir.path(), Options::creating()).unwrap();
        let commit = |number| Commit::new().id("api", number).put(shard, "k", "v");
        let sent: Vec<_> =
            numbers.by_ref().take(commits).map(|it| store.commit_async(commit(it))).collect();
        sent.into_iter().for_each(|sent| _ = pollster::block_on(sent).unwrap());
        store.close().unwrap();
    };
    live(0, 20_000);
    let one = size();
    for page in 1..30 {
        live(page * 64, 1);
    }
    assert!(size() < 8 * one, "{} bytes, where one checkpoint has {one}", size());

    let store = Store::open(dir.path(), Options::default()).unwrap();
    assert!((0..30).all(|page| store.get(page * 64, "k").unwrap().is_some()));
}
