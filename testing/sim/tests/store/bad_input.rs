//! Bad requests and wrong directories get a clear error at once, and change nothing.

use std::path::PathBuf;

use shardroot_sim::{Rig, SimDisk};
use shardroot_store::format::Name;
use shardroot_store::{Cause, Commit, CommitError, Error, Expect, Options, Scan, Store, limits};

use crate::{put_in, roomy_options};

fn contents(disk: &SimDisk) -> Vec<(PathBuf, Option<Vec<u8>>)> {
    let files = disk.files().into_iter().filter(|path| *path != Name::Reserve.path());
    files.map(|path| (path.clone(), disk.read(path))).collect()
}

fn used_store() -> Rig {
    let mut rig = Rig::opened(1, roomy_options(8, 0));
    rig.save(5);
    rig.settle();
    rig
}

#[test]
fn a_commit_beyond_a_limit_is_invalid_by_name() {
    let rig = used_store();
    let value = shardroot_store::Bytes::from(vec![1; limits::VALUE_BYTES + 1]);
    let most = value.slice(1..);
    let cases = [
        (put_in([0, 8]), "shard 8 is out of range"),
        (put_in([0]).when(9, "key", Expect::Absent), "shard 9 is out of range"),
        (put_in([0]).delete(1, value.slice(..=limits::KEY_BYTES)), "key too large"),
        (put_in([0]).append(1, value.slice(..limits::KEY_BYTES), ""), "key too large"),
        (put_in([0]).put(1, "key", value.clone()), "value too large"),
        ((0..5).fold(Commit::new(), |it, at| it.put(at, "key", most.clone())), "commit too large"),
        (put_in(std::iter::repeat_n(0, limits::COMMIT_OPS + 1)), "commit too large"),
        (put_in([0]).delete_range(1, "z", "a"), "start after its end"),
        (put_in([0]).id(value.slice(..999), 1), "client name too large"),
    ];
    let ((), calls) = rig.process.trace(|| {
        for (commit, words) in cases {
            let outcome = rig.store().commit(commit);
            let is_clear =
                matches!(&outcome, Err(CommitError::Invalid(why)) if why.contains(words));
            assert!(is_clear, "{outcome:?} does not say {words:?}");
        }
        assert!(matches!(rig.store().get(8, b"key"), Err(Error::Invalid(_))));
        assert!(matches!(rig.store().scan(Scan::all(u32::MAX)), Err(Error::Invalid(_))));
    });
    assert_eq!(calls, []);
    rig.audit();
}

#[test]
fn a_commit_at_every_limit_is_saved_even_with_little_memory() {
    let mut rig = Rig::opened(1, Options { memory: 1 << 20, ..roomy_options(8, 4096) });
    let value = shardroot_store::Bytes::from(vec![1; limits::VALUE_BYTES]);
    let key = value.slice(..limits::KEY_BYTES);
    let large = (0..3).fold(Commit::new(), |it, shard| it.put(shard, key.clone(), value.clone()));
    rig.commit(large).unwrap().unwrap();
    rig.commit(put_in((1..limits::COMMIT_OPS as u32).map(|at| at % 6))).unwrap().unwrap();
    rig.power_loss(shardroot_sim::Survival::Nothing);
    rig.recover();
}

#[test]
fn a_second_writer_is_turned_away() {
    let mut rig = used_store();
    let before = contents(&rig.disk());
    let second = Store::open_in(rig.machine.process().env(), rig.options.clone());
    assert!(matches!(second, Err(Error::Locked(_))));
    assert!(before == contents(&rig.disk()));
    rig.save(1);
}

#[test]
fn a_wrong_shard_count_names_both_counts_and_repairs_nothing() {
    let mut rig = used_store();
    rig.burst(10);
    rig.kill();
    let before = contents(&rig.disk());
    rig.options.shards = Some(16);
    let message = rig.open().unwrap_err().to_string();
    assert!(message.contains('8') && message.contains("16"), "{message}");
    assert!(before == contents(&rig.disk()));
    rig.options.shards = None;
    rig.recover();
}

#[test]
fn an_impossible_shard_count_makes_no_store() {
    for shards in [0, limits::SHARDS + 1] {
        let mut rig = Rig::new(1, roomy_options(8, 0));
        rig.options.shards = Some(shards);
        assert!(matches!(rig.open(), Err(Error::Invalid(_))));
        assert_eq!(contents(&rig.disk()), []);
    }
}

#[test]
fn a_carry_cap_below_a_full_batch_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    let options = Options { carry_cap: 64 << 10, shards: Some(1), ..Options::creating() };
    let opened = Store::open(dir.path(), options.clone());
    assert!(matches!(opened, Err(Error::Invalid(why)) if why.contains("carry_cap")));
    assert_eq!(dir.path().read_dir().unwrap().count(), 0);
    Store::open(dir.path(), Options { carry_limit: 0, ..options }).unwrap();
}

#[test]
fn a_missing_or_empty_directory_is_no_store_and_stays_as_it_was() {
    let parent = tempfile::tempdir().unwrap();
    for dir in [parent.path().join("unmounted"), parent.path().into()] {
        assert!(matches!(Store::open(&dir, Options::default()), Err(Error::NoStore(_))));
        assert_eq!(parent.path().read_dir().unwrap().count(), 0);
    }
}

#[test]
fn an_unknown_format_version_is_named_and_left_alone() {
    let mut rig = used_store();
    rig.close().unwrap();
    let manifest = rig.disk().names().into_iter().find(|name| matches!(name, Name::Manifest(_)));
    let path = manifest.unwrap().path();
    let mut bytes = rig.disk().read(&path).unwrap();
    bytes.truncate(bytes.len() - blake3::OUT_LEN);
    bytes["shardroot".len()] = 99;
    bytes.extend(blake3::hash(&bytes).as_bytes());
    rig.disk().write(&path, &bytes);
    let before = contents(&rig.disk());
    assert!(matches!(rig.open(), Err(Error::Version { file, found: 99 }) if file == path));
    assert!(before == contents(&rig.disk()));
}

#[test]
fn a_full_queue_refuses_and_what_it_refused_never_appears() {
    let mut rig = used_store();
    let value = shardroot_store::Bytes::from(vec![1; 1 << 20]);
    let commit = |number| match put_in([0]).put(1, "large", value.clone()) {
        commit if number % 2 == 0 => commit.id("client", number),
        commit => commit,
    };
    let tickets: Vec<_> = (0..100).map(|number| rig.submit(commit(number))).collect();
    rig.drain();
    for &ticket in &tickets[90..] {
        let outcome = rig.ledger().outcome(ticket).cloned();
        assert!(matches!(outcome, Some(Err(CommitError::Refused(Cause::Overloaded, _)))));
        let again = rig.ledger().resend(ticket);
        again.into_iter().for_each(|commit| rig.send(ticket, commit, |_| ()));
    }
    rig.await_health();
    rig.audit();
}
