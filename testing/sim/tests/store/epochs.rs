//! A restore or a forced recovery gives old `seq`s to new commits. Nothing that was said of the old
//! ones may count for the new.

use std::time::Duration;

use shardroot_sim::Rig;
use shardroot_store::format::note;
use shardroot_store::{Cause, Commit, CommitError, Identity, LogEntry, Options, Store};

use crate::node::Node;
use crate::{put_in, roomy_options};

const MOMENT: Duration = Duration::from_millis(300);

#[test]
fn a_seq_that_the_old_epoch_returned_releases_no_root_of_the_new() {
    for has_waited in [false, true] {
        let rig = Rig::new(2, roomy_options(4, 0));
        let options = Options { create: true, ..rig.options.clone() };
        let (store, log) = Store::open_replica(rig.machine.process().env(), options, drop).unwrap();
        let note = Some(note::join(store.info().epoch + 1, vec![1]));
        log.append(vec![LogEntry { index: 1, term: 1, note, ..LogEntry::default() }]);
        rig.world.run_for(MOMENT);
        log.release(2);
        if has_waited {
            rig.world.run_for(MOMENT);
        }
        log.commit(1);
        log.lead(1);
        for index in 2..5 {
            store.forward(put_in([0]), drop);
            rig.world.run_for(MOMENT);
            log.commit(index);
        }
        rig.world.run_for(MOMENT);
        assert_eq!((store.head().seq, log.returned()), (3, 0));
    }
}

#[test]
fn a_commit_whose_since_is_from_a_lost_future_is_not_taken_for_new_once_it_is_forgotten() {
    let mut node = Node::new(roomy_options(4, 1 << 20));
    let add = |name: String, since| {
        let id = Some(Identity { since: Some(since), ..Identity::new(name, 1) });
        Commit { id, ..Commit::new().add(0, "count", 1) }
    };
    node.store.commit(add("restored".into(), 1_000_000)).unwrap();
    for group in 0..40 {
        let since = node.store.head().seq;
        (0..1000).for_each(|at| node.store.submit(add(format!("{group}-{at}"), since), drop));
        node.store.commit(Commit::new()).unwrap();
    }
    node.store.close().unwrap();
    node.reopen();
    let retry = node.store.commit(add("restored".into(), 1_000_000));
    let is_safe = match &retry {
        Ok(receipt) => receipt.seq == 1,
        Err(error) => matches!(error, CommitError::Unknown(Cause::Forgotten, _)),
    };
    assert!(is_safe, "{retry:?}");
}
