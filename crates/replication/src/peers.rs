//! Which start of each peer is the present one.
//!
//! Each start of a node draws a random incarnation: a counter would repeat on an old disk. So
//! incarnations have no order, and a delayed message could pass for a new start. A node therefore
//! adopts an incarnation only when it answers a challenge drawn after the last one was adopted,
//! which proves that it ran later. Every other message must name both present incarnations.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::message::{Envelope, Hello, Report};
use crate::{Member, NodeId};

pub(crate) struct Peer {
    pub member: Member,
    pub incarnation: Option<u64>,
    pub challenge: u64,
    /// When its present incarnation was last heard.
    pub heard: Option<Duration>,
    /// When it was last sent a hello that it had not asked for.
    pub greeted: Option<Duration>,
    /// When it last asked for part of this node's image.
    pub fetched: Option<Duration>,
    pub trusted: bool,
    pub report: Report,
    /// These came with the report: see [`Hello`].
    pub votes_alone: bool,
    pub is_disproved: bool,
    /// Its present incarnation has acknowledged an entry that this node made as leader.
    pub has_followed: bool,
}

impl Peer {
    /// Whether it has said that it holds anything of the partition.
    pub fn holds_a_log(&self) -> bool {
        self.incarnation.is_some() && !self.report.blank
    }
}

#[derive(Default)]
pub(crate) struct Peers {
    known: BTreeMap<NodeId, Peer>,
    /// The last node that was refused, and when.
    stranger: Option<(String, Duration)>,
}

/// What a hello showed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Met {
    /// It comes from the incarnation that was known.
    Again,
    /// It comes from a later one.
    New,
    /// It may be old.
    Unproven,
}

impl Peers {
    pub fn get(&self, id: NodeId) -> Option<&Peer> {
        self.known.get(&id)
    }

    pub fn get_mut(&mut self, id: NodeId) -> Option<&mut Peer> {
        self.known.get_mut(&id)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Peer> {
        self.known.values()
    }

    /// Makes `member` known, if it is not.
    pub fn add(&mut self, member: &Member, random: &dyn Fn() -> u64) -> &mut Peer {
        self.known.entry(member.id).or_insert_with(|| Peer {
            member: member.clone(),
            incarnation: None,
            challenge: random(),
            heard: None,
            greeted: None,
            fetched: None,
            trusted: false,
            report: Report::default(),
            votes_alone: false,
            is_disproved: false,
            has_followed: false,
        })
    }

    pub fn meet(&mut self, envelope: &Envelope, hello: &Hello, random: &dyn Fn() -> u64) -> Met {
        let peer = self.add(&hello.member, random);
        let met = if peer.incarnation == Some(envelope.from_incarnation) {
            Met::Again
        } else if hello.response == Some(peer.challenge) {
            peer.incarnation = Some(envelope.from_incarnation);
            peer.challenge = random();
            (peer.trusted, peer.has_followed, peer.fetched) = (false, false, None);
            Met::New
        } else {
            return Met::Unproven;
        };
        (peer.report, peer.votes_alone) = (hello.report, hello.votes_alone);
        peer.is_disproved = hello.is_disproved;
        met
    }

    /// Takes note of a message, and says whether it comes from the present incarnation.
    pub fn hear(&mut self, envelope: &Envelope, now: Duration) -> bool {
        let present = |peer: &&mut Peer| peer.incarnation == Some(envelope.from_incarnation);
        let Some(peer) = self.known.get_mut(&envelope.from).filter(present) else { return false };
        peer.heard = Some(now);
        peer.trusted = (peer.trusted || envelope.trusted) && !peer.is_disproved;
        true
    }

    /// Takes note of a node that is no peer. Only the first gets a warning.
    pub fn refuse(&mut self, stranger: String, now: Duration) {
        match &self.stranger {
            None => tracing::warn!("refused {stranger}"),
            Some((last, _)) if *last != stranger => tracing::debug!("refused {stranger}"),
            Some(_) => {}
        }
        self.stranger = Some((stranger, now));
    }

    /// The last node that was refused, if that was in the last `span`.
    pub fn refused_within(&self, span: Duration, now: Duration) -> Option<&str> {
        let (stranger, at) = self.stranger.as_ref()?;
        (now < *at + span).then_some(stranger)
    }

    /// The peer, if it was heard in the last `span`.
    pub fn heard_within(&self, id: NodeId, span: Duration, now: Duration) -> Option<&Peer> {
        self.get(id).filter(|peer| peer.heard.is_some_and(|heard| now < heard + span))
    }
}
