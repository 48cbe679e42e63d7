//! What replicas say to one another. No byte from the network reaches the Raft library's parser.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardroot_store::{Bytes, Headroom, Info, Level, Seq, ShardId};

use crate::log::Position;
use crate::node::lease::Tidings;
use crate::node::outgrown::Stature;
use crate::{Member, NodeId, Sides};

/// The first byte of every message.
const VERSION: u8 = 2;

/// A message between two replicas.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Message {
    /// Everything but the batches.
    pub head: Bytes,
    /// The batches of the entries that it carries, shared with the store and never copied.
    pub batches: Vec<Bytes>,
}

/// The kinds of message that travel apart, and so may pass one another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Traffic {
    /// Heartbeats, votes and the like, which must never queue behind data.
    Calls,
    /// A leader's entries.
    Entries,
    /// Answers to calls.
    Replies,
    /// Answers to entries.
    Acks,
}

/// Who a message is from and for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub from: NodeId,
    pub from_incarnation: u64,
    pub to: NodeId,
    pub to_incarnation: u64,
    /// The sender's term; in a pre-vote and its grant, the term bid for.
    pub term: u64,
    /// Whether the sender was trusted when it sent this.
    pub trusted: bool,
    /// This and the rest are encoded after the body.
    #[serde(skip)]
    pub tidings: Option<Tidings>,
    #[serde(skip)]
    pub stature: Option<Stature>,
    /// In a hello, the highest level that the sender speaks.
    #[serde(skip)]
    pub speaks: Option<Level>,
}

impl Envelope {
    /// The highest level that the sender of this hello speaks.
    pub fn highest(&self) -> Level {
        self.speaks.unwrap_or(Level::LOWEST)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    Hello(Hello),
    Beat(Beat, Dating),
    Echo(Echo, Fitness, Dating),
    /// Entries that follow `previous`. With none, it asks whether the follower has `previous`.
    Append {
        previous: Position,
        commit: u64,
        entries: Vec<EntryHead>,
    },
    /// The follower durably holds the leader's log up to `index`.
    Accepted {
        index: u64,
    },
    /// The follower lacks the entry at `index`. The logs can match at `hint` at best.
    Rejected {
        index: u64,
        hint: Position,
    },
    /// Asks the leader how far a read must see.
    Ask {
        ticket: u64,
        /// No caller waits for it. This is [encoded last](Message::encode).
        #[serde(skip)]
        is_own: bool,
    },
    Answer(Answer),
    Vote {
        round: Round,
        last: Position,
    },
    Voted {
        round: Round,
        granted: bool,
        blank: bool,
        /// The write of its term has hung or failed, so a restart may forget this vote.
        unwritten: bool,
    },
    /// The leader asks this follower to take over at once.
    TakeOver,
    /// The sender's reading of the partition's clock. There is none before level 5.
    Time {
        time: shardroot_store::Time,
        leads: bool,
    },
    /// Times the way to another voter. This and the rest need a floor of level 5.
    Probe {
        /// When it was to be sent, on the sender's clock.
        due: Duration,
        /// The sender leads, and its followers are to probe each other.
        is_examined: bool,
    },
    Probed {
        due: Duration,
        findings: Findings,
    },
    /// A caller has told this follower that it cannot reach the leader.
    Complaint {
        /// So many have lately, unless it runs release 0.6.0. This is [encoded last](Message::encode).
        #[serde(skip)]
        callers: Option<u32>,
    },
}

/// What a follower could offer as a leader.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Findings {
    /// The total [harm](crate::probes::Harm) on its way to the other follower.
    pub harm: Duration,
    /// The part of it that [stalls](crate::probes::STALL) did.
    pub stalls: Duration,
    /// The same for the packets that are lost there.
    pub loss: Duration,
    /// It probes that way, and no probe is overdue.
    pub is_on_time: bool,
    /// See [`Cores::crowding`](crate::Cores::crowding).
    pub crowding: u8,
    /// See [`Cores::power`](crate::Cores::power). It is 0 if the node has lately been sick.
    pub power: u32,
    /// Leadership belongs in its zone, and it has not lately been sick.
    pub is_home: bool,
}

/// What a follower can take.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Fitness {
    /// It changes while a large message is on its way to the follower.
    pub received: u64,
    /// What its disk can still take.
    pub room: Headroom,
    /// Its disk hangs or fails, or some of its data is damaged.
    pub has_a_bad_disk: bool,
    /// Its disk fails only its flushes or checkpoints, so it may stop taking entries.
    pub lacks_only_memory: bool,
    /// What it says of its disk rests on the [trial](Beat::trial) for this round, unless it is 0.
    pub tried: u64,
    /// It has [warmed up](Beat::warm_up) for this round, unless it is 0.
    pub warmed: u64,
    /// The shards whose damaged logs have used up their memory.
    pub overfull: BTreeSet<ShardId>,
}

/// One side's part in agreeing how old commits are.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Dating {
    /// The sender may have saved commits late, and would take them for newer than they are.
    pub wants_ages: bool,
    /// How old the sender's commits are.
    pub ages: Option<Bytes>,
}

/// Introduces a node. It alone is accepted from an incarnation that is not yet known.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Hello {
    pub cluster: String,
    pub partition: u32,
    pub member: Member,
    /// To be repeated in the reply, which proves that its sender was running after this was sent.
    pub challenge: u64,
    pub response: Option<u64>,
    pub wants_reply: bool,
    pub report: Report,
    /// The receiver is no longer a member.
    pub removed: bool,
    /// How far a log must reach to hold all that the sender may have helped to save.
    pub bar: Position,
    /// Its disk hangs or fails. This and the rest are encoded last, after [`Envelope::speaks`].
    #[serde(skip)]
    pub has_a_bad_disk: bool,
    /// The histories that the sender has heard of.
    #[serde(skip)]
    pub sides: Sides,
}

/// What a node holds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    pub last: Position,
    /// It holds nothing of the partition.
    pub blank: bool,
    /// The last entry that it knows to be committed, and the store and epoch in which it was.
    pub committed: Position,
    pub store: Info,
    /// An entry that it knows to be committed, though a fetch may have taken it out of its log.
    pub witnessed: Position,
}

/// A leader's heartbeat.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Beat {
    pub round: u64,
    pub commit: Position,
    /// The last `seq` that was returned to a caller.
    pub returned: Seq,
    /// The follower is trusted once it holds the leader's log up to this index.
    pub vouch: Option<u64>,
    pub verdict: Verdict,
    /// The last round for which every disk is to be tried, or 0.
    pub trial: u64,
    /// The last round for which the follower is to warm its store up, or 0.
    pub warm_up: u64,
    /// The answer to an ask that came in an echo.
    pub answer: Option<Answer>,
}

/// What a leader makes of a follower's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Verdict {
    /// Nothing yet: the follower is not heard, or does not count.
    #[default]
    Pending,
    /// It can follow the log.
    Follow,
    /// The entries that it needs are gone, so it must fetch an image.
    Behind,
    /// It is damaged, and the partition can spare it while it fetches an image.
    Repair,
    /// It has saved entries that the leader lacks.
    Diverged,
}

/// A follower's reply to a [`Beat`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Echo {
    pub round: u64,
    pub store: Info,
    pub committed: Position,
    pub last: Position,
    /// The last `seq` that it knows was returned, by any leader.
    pub returned: Seq,
    pub damaged: bool,
    /// The ticket of an ask on its observers' behalf.
    pub ask: Option<u64>,
}

/// A confirmed leader's reply to the ask with `ticket`, and to all before it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Answer {
    pub ticket: u64,
    pub commit: u64,
    /// Nothing later than this `seq` had been returned. `None` while the leader holds commits of an
    /// earlier one and cannot tell whether those were.
    pub returned: Option<Seq>,
}

/// An entry without its batch.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct EntryHead {
    pub term: u64,
    pub note: Bytes,
}

/// A round of an election.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Round {
    /// Asks whether a vote would be given, and changes nothing.
    Poll,
    /// Asks for the vote.
    Vote,
    /// Asks for the vote at the leader's own wish.
    TakeOver,
}

impl Traffic {
    const ALL: [Self; 4] = [Self::Calls, Self::Entries, Self::Replies, Self::Acks];

    /// The traffic that it answers, whose connection it should take back.
    pub fn answers(self) -> Option<Self> {
        match self {
            Self::Calls | Self::Entries => None,
            Self::Replies => Some(Self::Calls),
            Self::Acks => Some(Self::Entries),
        }
    }
}

impl Body {
    /// Fills in what is encoded last, if its sender has. A hello gives [`Envelope::speaks`] there.
    fn decode_last(&mut self, bytes: &[u8]) -> Option<Level> {
        match self {
            Body::Hello(hello) => {
                let ((speaks, has_a_bad_disk), rest) = postcard::take_from_bytes(bytes).ok()?;
                (hello.has_a_bad_disk, hello.sides) = (has_a_bad_disk, Sides::decode(rest));
                return Some(speaks);
            }
            Body::Ask { is_own, .. } => *is_own = postcard::from_bytes(bytes).ok()?,
            Body::Complaint { callers } => *callers = postcard::from_bytes(bytes).ok()?,
            _ => {}
        }
        None
    }

    fn traffic(&self) -> Traffic {
        match self {
            Body::Append { .. } => Traffic::Entries,
            Body::Accepted { .. } | Body::Rejected { .. } => Traffic::Acks,
            // A complaint takes the leader's own link back: what keeps callers out may keep peers out too.
            Body::Echo(..)
            | Body::Answer(_)
            | Body::Voted { .. }
            | Body::Probed { .. }
            | Body::Complaint { .. } => Traffic::Replies,
            Body::Hello(_)
            | Body::Beat(..)
            | Body::Time { .. }
            | Body::Ask { .. }
            | Body::Vote { .. }
            | Body::Probe { .. }
            | Body::TakeOver => Traffic::Calls,
        }
    }
}

impl Message {
    /// Which way it should travel.
    pub fn traffic(&self) -> Traffic {
        let is_ours = |traffic: &Traffic| self.head.get(1) == Some(&(*traffic as u8));
        Traffic::ALL.into_iter().find(is_ours).unwrap_or(Traffic::Calls)
    }

    /// What a body has gained since its first release comes last, where an older node ignores it.
    pub(crate) fn encode(envelope: Envelope, body: &Body, batches: Vec<Bytes>) -> Self {
        let prefix = vec![VERSION, body.traffic() as u8];
        let whole = (envelope, body, envelope.tidings, envelope.stature);
        let head = postcard::to_extend(&whole, prefix)
            .and_then(|head| match (envelope.speaks, body) {
                (Some(level), Body::Hello(hello)) => {
                    postcard::to_extend(&(level, hello.has_a_bad_disk, &hello.sides), head)
                }
                (_, Body::Ask { is_own, .. }) => postcard::to_extend(is_own, head),
                (_, Body::Complaint { callers }) => postcard::to_extend(callers, head),
                _ => Ok(head),
            })
            .expect("messages always serialize");
        Self { head: head.into(), batches }
    }

    /// The error says what the sender is.
    pub(crate) fn decode(&self) -> Result<(Envelope, Body), String> {
        match &self.head[..] {
            [VERSION, _, rest @ ..] => postcard::take_from_bytes::<(_, Body, _, _)>(rest)
                .map(|((envelope, mut body, tidings, stature), rest)| {
                    let speaks = body.decode_last(rest);
                    (Envelope { tidings, stature, speaks, ..envelope }, body)
                })
                .map_err(|error| format!("a peer whose message cannot be read ({error})")),
            [version, ..] => Err(format!("a peer of protocol version {version}, not {VERSION}")),
            [] => Err("a peer whose message is empty".into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a peer makes of `body`, if it lacks so many of its last bytes.
    fn passed(body: &Body, cut: usize) -> Body {
        let envelope: Envelope = postcard::from_bytes(&[0; 6]).unwrap();
        let mut message = Message::encode(envelope, body, Vec::new());
        message.head.truncate(message.head.len() - cut);
        message.decode().unwrap().1
    }

    #[test]
    fn what_is_encoded_last_may_be_missing() {
        let (ask, complaint) =
            (Body::Ask { ticket: 7, is_own: true }, Body::Complaint { callers: Some(9) });
        assert!(matches!(passed(&ask, 0), Body::Ask { ticket: 7, is_own: true }));
        assert!(matches!(passed(&ask, 1), Body::Ask { ticket: 7, is_own: false }));
        assert!(matches!(passed(&complaint, 0), Body::Complaint { callers: Some(9) }));
        assert!(matches!(passed(&complaint, 2), Body::Complaint { callers: None }));
    }
}
