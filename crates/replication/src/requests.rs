//! An operator's requests. Each is looked at again on every poll, until it is done or too late.

use std::task::Poll;
use std::time::Duration;

use crate::node::Node;
use crate::{Refusal, Reply, Request};

/// How long a request may take.
const TIME_LIMIT: Duration = Duration::from_secs(10);

/// After this long, a stop goes ahead with followers that are still cold.
const LONGEST_WARM_UP: Duration = Duration::from_secs(20);

pub(crate) type Progress = Result<Poll<()>, Refusal>;

pub(crate) fn done_if(done: bool) -> Progress {
    Ok(if done { Poll::Ready(()) } else { Poll::Pending })
}

/// The requests that wait, in the order that they came.
#[derive(Default)]
pub(crate) struct Requests(Vec<Pending>);

pub(crate) struct Pending {
    pub request: Request,
    pub reply: Reply<()>,
    pub errand: Errand,
}

/// What an operator answers for, while their request waits.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Word {
    None,
    /// This log names the true voters.
    Voters,
    /// That, and no voter that ran at this time is on an old disk.
    Disks(Duration),
}

/// How far a request has got.
pub(crate) struct Errand {
    pub asked: Duration,
    /// On a leader, the first round of heartbeats after that.
    pub round: u64,
    /// It has been acted on, and waits for the effect.
    pub begun: bool,
}

impl Errand {
    /// Refuses, once the members have had the time to show that they are healthy.
    pub fn refuse_soon(&self, node: &Node, why: String) -> Progress {
        let waited = node.now >= self.asked + node.config.timing.election;
        if waited { Err(Refusal::Unsafe(why)) } else { done_if(false) }
    }
}

impl Pending {
    pub fn is_late(&self, now: Duration) -> bool {
        let is_warm_up = matches!(self.request, Request::WarmUp(_));
        now >= self.errand.asked + if is_warm_up { LONGEST_WARM_UP } else { TIME_LIMIT }
    }
}

impl Requests {
    pub fn push(&mut self, pending: Pending) {
        self.0.push(pending);
    }

    pub fn take(&mut self) -> Vec<Pending> {
        std::mem::take(&mut self.0)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// An operator who is creating the partition answers for its voters too.
    pub fn word(&self) -> Word {
        let begun = self.0.iter().filter(|pending| pending.errand.begun);
        begun.fold(Word::None, |word, pending| match pending.request {
            Request::ConfirmDisks => Word::Disks(pending.errand.asked),
            Request::Confirm | Request::Create(_) if word == Word::None => Word::Voters,
            _ => word,
        })
    }

    pub fn is_asked_to_force(&self) -> bool {
        self.0.iter().any(|pending| {
            matches!(pending.request, Request::ForceRecover { .. } | Request::TakeOver { .. })
        })
    }

    pub fn refuse_all(&mut self, refusal: &Refusal) {
        self.0.drain(..).for_each(|pending| (pending.reply)(Err(refusal.clone())));
    }
}
