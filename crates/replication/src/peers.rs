//! Which start of each peer is the present one.
//!
//! Each start of a node draws a random incarnation: a counter would repeat on an old disk. So
//! incarnations have no order, and a delayed message could pass for a new start. A node therefore
//! adopts an incarnation only when it answers a challenge drawn after the last one was adopted,
//! which proves that it ran later. Every other message must name both present incarnations.

use std::collections::BTreeMap;
use std::time::Duration;

use shardroot_store::Level;

use crate::log::Position;
use crate::message::{Envelope, Hello, Report};
use crate::node::outgrown::Stature;
use crate::{Member, NodeId};

pub(crate) struct Peer {
    pub member: Member,
    pub incarnation: Option<u64>,
    /// When that was adopted.
    pub met: Duration,
    pub challenge: u64,
    /// When its present incarnation was last heard.
    pub heard: Option<Duration>,
    /// When it was last sent a hello that it had not asked for.
    pub greeted: Option<Duration>,
    /// When it last asked for part of this node's image.
    pub fetched: Option<Duration>,
    /// A time at which its store was closed for a fetch, and it had seen no later term than this node.
    pub closed: Option<Duration>,
    pub trusted: bool,
    pub report: Report,
    /// As of its last hello.
    pub has_a_bad_disk: bool,
    pub stature: Option<Stature>,
    /// Its [bar](Hello::bar), from a hello that it sent after it was last [canvassed](Peers::canvass).
    pub bar: Option<Position>,
    /// When it last refused its seat, as a blank node.
    pub unseated: Option<Duration>,
    /// What its present start can speak.
    pub highest: Option<Level>,
    /// The last reading of its clock, for [leases](crate::node::lease).
    pub clock: Option<Duration>,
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
            met: Duration::MAX,
            challenge: random(),
            heard: None,
            greeted: None,
            fetched: None,
            closed: None,
            trusted: false,
            report: Report::default(),
            has_a_bad_disk: false,
            stature: None,
            bar: None,
            unseated: None,
            highest: None,
            clock: None,
        })
    }

    pub fn meet(
        &mut self,
        envelope: &Envelope,
        hello: &Hello,
        random: &dyn Fn() -> u64,
        now: Duration,
    ) -> Met {
        let peer = self.add(&hello.member, random);
        let met = if peer.incarnation == Some(envelope.from_incarnation) {
            Met::Again
        } else if hello.response == Some(peer.challenge) {
            (peer.incarnation, peer.met) = (Some(envelope.from_incarnation), now);
            peer.challenge = random();
            (peer.trusted, peer.bar, peer.fetched, peer.unseated) = (false, None, None, None);
            (peer.highest, peer.clock) = (Some(envelope.highest()), None);
            Met::New
        } else {
            return Met::Unproven;
        };
        (peer.report, peer.stature) = (hello.report, envelope.stature);
        peer.has_a_bad_disk = hello.has_a_bad_disk;
        if hello.response == Some(peer.challenge) {
            peer.bar = Some(hello.bar);
        }
        met
    }

    /// Forgets the bar of `member`. A new challenge tells its next answer from a delayed one.
    pub fn canvass(&mut self, member: &Member, random: &dyn Fn() -> u64) {
        let peer = self.add(member, random);
        (peer.challenge, peer.bar) = (random(), None);
    }

    pub fn note_unseated(&mut self, id: NodeId, now: Duration) {
        self.get_mut(id).into_iter().for_each(|peer| peer.unseated = Some(now));
    }

    /// Takes note of a message, and says whether it comes from the present incarnation.
    pub fn hear(&mut self, envelope: &Envelope, now: Duration) -> bool {
        let present = |peer: &&mut Peer| peer.incarnation == Some(envelope.from_incarnation);
        let Some(peer) = self.known.get_mut(&envelope.from).filter(present) else { return false };
        peer.heard = Some(now);
        peer.trusted |= envelope.trusted;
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
