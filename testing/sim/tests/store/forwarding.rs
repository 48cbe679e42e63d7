//! What a server relies on to wake few threads: commits that come together stay together.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardroot_sim::Rig;
use shardroot_store::{LogEntry, Options, Outcome, Recipient, Store, Stream};

use crate::{put_in, roomy_options};

const MOMENT: Duration = Duration::from_millis(30);

/// Keeps each outcome's tag and `root_seq`, and how many it had at each flush.
#[derive(Default)]
struct Kept {
    outcomes: Mutex<Vec<(u64, Option<u64>)>>,
    flushes: Mutex<Vec<usize>>,
    shed: Vec<u64>,
}

impl Recipient for Kept {
    fn take(&self, tag: u64, outcome: Outcome) {
        self.outcomes.lock().push((tag, outcome.ok().map(|receipt| receipt.root_seq)));
    }

    fn flush(&self) {
        self.flushes.lock().push(self.outcomes.lock().len());
    }

    fn sheds(&self, tag: u64) -> bool {
        self.shed.contains(&tag)
    }
}

/// Forwards a put to each of `shards`, with tags from `first` on.
fn forward(stream: &Stream, first: u64, shards: &[u32], kept: &Arc<Kept>) {
    stream.forward(first..first + shards.len() as u64, kept.clone(), |tag, commit| {
        *commit = put_in([shards[(tag - first) as usize]]);
        true
    });
}

#[test]
fn forwarded_commits_share_a_batch_and_a_flush_and_an_invalid_one_is_answered_at_once() {
    let rig = Rig::opened(1, roomy_options(4, 0));
    let kept = Arc::new(Kept::default());
    forward(&rig.store().stream(), 7, &[0, 1, 99, 2], &kept);
    rig.world.run_for(MOMENT);
    assert_eq!(*kept.outcomes.lock(), [(9, None), (7, Some(3)), (8, Some(3)), (10, Some(3))]);
    assert_eq!(*kept.flushes.lock(), [1, 4]);
}

#[test]
fn a_commit_that_is_shed_never_runs_and_a_saved_one_still_gets_its_receipt() {
    let rig = Rig::opened(1, roomy_options(4, 0));
    let kept = Arc::new(Kept { shed: vec![1, 2], ..Kept::default() });
    let (stream, fence) = (rig.store().stream(), rig.store().fence());
    for (tag, number) in (0..).zip([1, 1, 2, 2, 3]) {
        stream.forward([tag], kept.clone(), |_, commit| {
            *commit = put_in([0]).id("api", number);
            commit.id.as_mut().unwrap().born = Some(fence);
            true
        });
        rig.world.run_for(MOMENT);
    }
    assert_eq!(
        *kept.outcomes.lock(),
        [(0, Some(1)), (1, Some(1)), (2, None), (3, None), (4, Some(2))]
    );
}

#[test]
fn a_leader_answers_within_the_word_that_commits_and_a_stuck_batch_holds_back_no_release() {
    let rig = Rig::new(2, roomy_options(4, 0));
    let options = Options { create: true, ..rig.options.clone() };
    let (store, log) = Store::open_replica(rig.machine.process().env(), options, drop).unwrap();
    log.append(vec![LogEntry { index: 1, term: 1, ..LogEntry::default() }]);
    log.commit(1);
    log.lead(1);
    let (stream, kept) = (store.stream(), Arc::new(Kept::default()));
    for tag in [0, 1] {
        forward(&stream, tag, &[0], &kept);
        rig.world.run_for(MOMENT);
    }
    assert_eq!(log.bounds().durable_index, 3);

    log.commit(2);
    assert_eq!(*kept.outcomes.lock(), [(0, Some(1))], "no job has run since");
    assert_eq!(log.returned(), 0);
    store.delivery().returned(1);
    rig.world.run_for(Duration::from_millis(200));
    assert_eq!((log.returned(), log.bounds().saved_index), (1, 2));
}
