//! Messages out: greeting peers, sealing, and when a message may leave.

use raft::eraftpb::{Message as RaftMessage, MessageType};
use shardroot_store::Bytes;

use super::Node;
use super::epoch::era;
use crate::driver::News;
use crate::log::Position;
use crate::message::{Body, EntryHead, Envelope, Hello, Report, Round};
use crate::peers::Met;
use crate::{Member, Message, NodeId, Output};

fn too_old(member: &Member) -> String {
    format!("{member}, which runs an earlier release than its partition: upgrade it")
}

impl Node {
    /// Takes note of a hello, unless it is a stranger's.
    pub fn meet(&mut self, envelope: &Envelope, hello: &Hello) -> Option<Met> {
        let (config, from) = (&self.config, envelope.from);
        let ours = (&hello.cluster, hello.partition) == (&config.cluster, config.partition);
        if !ours || envelope.to != self.me() || from == self.me() || from != hello.member.id {
            let Hello { member, partition, cluster, .. } = hello;
            let stranger = format!(
                "{member} of partition {partition} in cluster {cluster:?}, which wants node {}",
                envelope.to
            );
            self.peers.refuse(stranger, self.now);
            return None;
        }
        if envelope.highest() < self.members.levels.floor {
            self.peers.refuse(too_old(&hello.member), self.now);
            return None;
        }
        config.process.note_sides(hello.sides.clone());
        let met = self.peers.meet(envelope, hello, &*self.env.random, self.now);
        if self.peers.hear(envelope, self.now) {
            self.hear_tidings(envelope);
            let removed_in = hello.removed.then(|| era(hello.report.last.term));
            self.removed_in = self.removed_in.max(removed_in);
        }
        Some(met)
    }

    /// Whether the start of `id` that is known is below the floor, which has risen since it was met.
    pub fn is_too_old(&self, id: NodeId) -> bool {
        let highest = self.peers.get(id).and_then(|peer| peer.highest);
        highest.is_some_and(|highest| highest < self.members.levels.floor)
    }

    /// Sends a hello, at most about once a heartbeat.
    pub fn greet(&mut self, to: NodeId) {
        let (now, gap) = (self.now, self.heartbeat() * 3 / 4);
        let Some(peer) = self.peers.get_mut(to) else { return };
        if peer.greeted.is_none_or(|greeted| now >= greeted + gap) {
            peer.greeted = Some(now);
            self.send_hello(to, None, true);
        }
    }

    /// Greets a leader whose last hello was from before its recovery, and so lacked that one's lineage.
    pub fn ask_for_sides(&mut self, &Envelope { from, term, .. }: &Envelope) {
        if self.peers.get(from).is_some_and(|peer| era(peer.report.last.term) < era(term)) {
            self.greet(from);
        }
    }

    pub fn send_hello(&mut self, to: NodeId, response: Option<u64>, wants_reply: bool) {
        let Some(peer) = self.peers.get(to) else { return };
        let hello = Hello {
            cluster: self.config.cluster.clone(),
            partition: self.config.partition,
            member: self.config.me.clone(),
            challenge: peer.challenge,
            response,
            wants_reply,
            report: Report {
                last: self.last(),
                blank: self.is_blank(),
                committed: self.committed(),
                store: self.store.info(),
                witnessed: self.promise.durable().witnessed,
            },
            removed: self.are_members_committed() && self.members.removed.contains(&to),
            bar: self.bar().max(self.promise.witnessed()),
            has_a_bad_disk: self.disk.is_faulty(),
            sides: self.config.process.sides(),
        };
        self.send(to, Body::Hello(hello));
    }

    pub fn send(&mut self, to: NodeId, body: Body) {
        self.send_with(to, self.raft.term, body, Vec::new());
    }

    /// Seals a message for the incarnation of `to` that is known now.
    fn send_with(&mut self, to: NodeId, term: u64, body: Body, batches: Vec<Bytes>) {
        let Some(peer) = self.peers.get(to) else { return };
        let is_hello = matches!(body, Body::Hello(_));
        if !is_hello && self.is_too_old(to) {
            return;
        }
        let Some(to_incarnation) = peer.incarnation.or(is_hello.then_some(0)) else { return };
        // A bad disk must not hold up an election that needs every voter. Its vote may be forgotten,
        // so it counts only there, where the others' disks record the term.
        let is_unwritten_vote = matches!(body, Body::Voted { unwritten: true, .. });
        let trusted = self.trusted && !is_unwritten_vote;
        let (from, from_incarnation) = (self.me(), self.incarnation);
        let tidings = matches!(body, Body::Hello(_) | Body::Beat(..) | Body::Echo(..))
            .then(|| self.tidings_for(to));
        let stature = is_hello.then(|| self.stature()).flatten();
        let envelope = Envelope {
            from,
            from_incarnation,
            to,
            to_incarnation,
            term,
            trusted,
            tidings,
            stature,
            speaks: is_hello.then_some(self.config.process.highest),
        };
        let address = peer.member.address.clone();
        let message = Message::encode(envelope, &body, batches);
        let output = Output::Send { to, address, message };
        self.outbox.hold(if is_hello || is_unwritten_vote { 0 } else { self.raft.term }, output);
    }

    pub fn send_raft_messages(&mut self) {
        for message in std::mem::take(&mut self.raft.msgs) {
            let (to, term) = (message.to, message.term);
            if let Some((body, batches)) = self.translate(message) {
                self.send_with(to, term, body, batches);
            }
        }
    }

    fn translate(&self, message: RaftMessage) -> Option<(Body, Vec<Bytes>)> {
        let RaftMessage { index, commit, reject, .. } = message;
        let position = Position { term: message.log_term, index };
        let voted = |round| Body::Voted {
            round,
            granted: !reject,
            blank: self.is_blank(),
            unwritten: self.disk.has_a_hung_promise(self.now) || self.only_votes(),
        };
        let body = match message.msg_type {
            MessageType::MsgAppend => {
                let entries = message.entries.into_iter();
                let (entries, batches) = entries
                    .map(|entry| (EntryHead { term: entry.term, note: entry.context }, entry.data))
                    .unzip();
                return Some((Body::Append { previous: position, commit, entries }, batches));
            }
            MessageType::MsgAppendResponse if reject => {
                Body::Rejected { index, hint: Position { index: message.reject_hint, ..position } }
            }
            // Raft accepts at once. The follower tells the leader when the entries are durable.
            MessageType::MsgAppendResponse => return None,
            MessageType::MsgRequestPreVote => Body::Vote { round: Round::Poll, last: position },
            MessageType::MsgRequestVote if message.context == raft::CAMPAIGN_TRANSFER => {
                Body::Vote { round: Round::TakeOver, last: position }
            }
            MessageType::MsgRequestVote => Body::Vote { round: Round::Vote, last: position },
            MessageType::MsgRequestPreVoteResponse => voted(Round::Poll),
            MessageType::MsgRequestVoteResponse => voted(Round::Vote),
            _ => return None,
        };
        Some((body, Vec::new()))
    }

    /// Lets out the messages whose term is on the disk. If it is not, and `may_promise`, writes it.
    pub fn release_messages(&mut self, may_promise: bool) {
        self.send_raft_messages();
        if may_promise {
            let inbox = self.inbox.clone();
            self.promise.enter_era(era(self.last().term));
            self.promise.raise(self.raft.term, &self.env, move |it| inbox.post(News::Promised(it)));
        }
        self.outbox.let_out(self.promise.durable().term);
    }
}
