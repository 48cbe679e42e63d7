use std::cell::Cell;
use std::task::Waker;
use std::vec::IntoIter;

use futures_util::stream::{self, Chain, Iter, Pending};
use shardroot_types::Origin;

use super::*;

/// One partition with no keys, in this epoch. A stream gives what is true when it is opened.
struct Quiet<'a>(&'a Cell<u64>);

type Answered = Result<Answer, ()>;

impl Source for Quiet<'_> {
    type Error = ();
    type Answers = Chain<Iter<IntoIter<Answered>>, Pending<Answered>>;

    fn ask(&self, question: Question) -> Self::Answers {
        let site = Site { partition: 0, origin: Origin { id: 1, epoch: self.0.get() } };
        let answers = match question {
            Question::Partitions { .. } => vec![Answer::Partitions(vec![0])],
            Question::Find { positions, .. } => {
                let deeds = vec![Deed { positions, tenure: 1, copy: 1, revived: 0 }];
                let chunk = || Answer::Entries(Vec::new());
                vec![Answer::Deeds { site, seq: 5, deeds }, chunk(), chunk(), Answer::Dumped]
            }
            // The first epoch ends as soon as the feed has caught up.
            Question::Follow { .. } if self.0.replace(2) == 1 => {
                vec![Answer::Head(5), Answer::Recovered]
            }
            Question::Follow { .. } => vec![Answer::Head(5)],
            Question::Outcome { .. } => unreachable!("nothing moves"),
        };
        stream::iter(Vec::from_iter(answers.into_iter().map(Ok))).chain(stream::pending())
    }
}

#[test]
fn a_feed_has_not_caught_up_from_a_reset_until_its_snapshot_is_whole_again() {
    let epoch = Cell::new(1);
    let mut feed = Feed::new(Quiet(&epoch), PoolCursor::new(None, None, true).unwrap());
    let mut states = Vec::new();
    while let Poll::Ready(events) = feed.poll_next(&mut Context::from_waker(Waker::noop())) {
        let is_partial = feed.is_dumping() || !events.unwrap().is_empty();
        assert!(!(is_partial && feed.has_caught_up()));
        states.push(feed.has_caught_up());
    }
    states.dedup();
    assert_eq!(states, [false, true, false, true]);
}
