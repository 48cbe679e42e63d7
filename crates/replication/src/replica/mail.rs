//! Messages in and out: who is heard, and when a message may leave.

use raft::eraftpb::{Message as RaftMessage, MessageType};
use shardroot_store::Bytes;

use super::Replica;
use super::follower::Append;
use super::reads::Ask;
use crate::driver::News;
use crate::log::Position;
use crate::message::{Body, EntryHead, Envelope, Hello, Report, Round};
use crate::peers::Met;
use crate::{Message, NodeId, Output};

impl Replica {
    pub(super) fn receive(&mut self, message: Message) {
        let (envelope, body) = match message.decode() {
            Ok(decoded) => decoded,
            Err(stranger) => return self.peers.refuse(stranger, self.now),
        };
        if let Body::Hello(hello) = body {
            return self.receive_hello(&envelope, &hello);
        }
        if envelope.to_incarnation != self.incarnation || !self.peers.hear(&envelope, self.now) {
            return self.greet(envelope.from);
        }
        match body {
            Body::Hello(_) => unreachable!("handled above"),
            Body::Vote { round, last } => self.receive_vote(&envelope, round, last),
            _ if self.only_votes() => {}
            Body::Voted { round, granted, blank, unwritten } => {
                self.receive_voted(&envelope, round, granted, blank, unwritten);
            }
            // Any reply tells a deposed leader of the later term.
            Body::Beat(..) if envelope.term < self.raft.term => self.send_echo(envelope.from, 0),
            _ if envelope.term < self.raft.term => {}
            body => {
                if envelope.term > self.raft.term {
                    self.stand_down(envelope.term);
                }
                self.receive_in_term(&envelope, body, message.batches);
            }
        }
    }

    fn receive_in_term(&mut self, envelope: &Envelope, body: Body, batches: Vec<Bytes>) {
        let from = envelope.from;
        match (body, self.leader.is_some()) {
            (Body::Echo(echo, fitness, dating), true) => {
                self.take_followers_ages(from, &dating);
                self.receive_echo(from, &echo, fitness);
            }
            (Body::Accepted { index }, true) => self.receive_ack(from, index, None),
            (Body::Rejected { index, hint }, true) => self.receive_ack(from, index, Some(hint)),
            (Body::Ask { ticket }, true) => {
                self.receive_ask(Ask { node: from, ticket, urgent: true })
            }
            (Body::Beat(beat, dating), false) => {
                self.take_leaders_ages(&dating);
                self.try_disk_for(beat.trial);
                self.warm_up(beat.warm_up);
                self.receive_beat(from, &beat);
            }
            (Body::Append { previous, commit, entries }, false) => {
                self.receive_append(from, Append { previous, commit, heads: entries, batches });
            }
            (Body::Answer(answer), false) => {
                self.learn_commit(answer.commit);
                self.reads.answered(answer);
            }
            (Body::TakeOver, false) => self.election.take_over = Some(self.raft.term),
            _ => {}
        }
    }

    fn receive_hello(&mut self, envelope: &Envelope, hello: &Hello) {
        let (config, from) = (&self.config, envelope.from);
        let ours = (&hello.cluster, hello.partition) == (&config.cluster, config.partition);
        if !ours || envelope.to != self.me() || from == self.me() || from != hello.member.id {
            let Hello { member, partition, cluster, .. } = hello;
            let stranger = format!(
                "{member} of partition {partition} in cluster {cluster:?}, which wants node {}",
                envelope.to
            );
            return self.peers.refuse(stranger, self.now);
        }
        let met = self.peers.meet(envelope, hello, &*self.env.random);
        if self.peers.hear(envelope, self.now) {
            self.removed |= hello.removed;
        }
        if met == Met::New {
            self.forget_progress(from);
            self.peer_restarted(from);
            self.read_list_after(from);
        }
        if hello.wants_reply || met == Met::Unproven {
            self.send_hello(from, Some(hello.challenge), met == Met::Unproven);
        }
    }

    /// Calls on the members whose present start is unknown. A leader also calls on those that do
    /// not answer, and a node with no leader on all, so that it can say whom it waits for.
    pub(super) fn greet_the_silent(&mut self) {
        let silent = |id: &NodeId| match self.known_leader() {
            None => true,
            Some(leader) if leader == self.me() => {
                self.peers.heard_within(*id, 2 * self.heartbeat(), self.now).is_none()
            }
            // A log that is being filled names former members, and a spare would take its old seat.
            Some(_) if !self.trusted => false,
            Some(_) => self.peers.get(*id).is_none_or(|peer| peer.incarnation.is_none()),
        };
        let members = self.electorate().seats.iter().map(|seat| seat.id());
        let members = members.chain(self.canvassed().map(|peer| peer.member.id));
        let due: Vec<NodeId> = members.filter(|&id| id != self.me()).filter(silent).collect();
        if !self.removed {
            due.into_iter().for_each(|id| self.greet(id));
        }
    }

    /// Sends a hello, at most about once a heartbeat.
    pub(super) fn greet(&mut self, to: NodeId) {
        let (now, gap) = (self.now, self.heartbeat() * 3 / 4);
        let Some(peer) = self.peers.get_mut(to) else { return };
        if peer.greeted.is_none_or(|greeted| now >= greeted + gap) {
            peer.greeted = Some(now);
            self.send_hello(to, None, true);
        }
    }

    fn send_hello(&mut self, to: NodeId, response: Option<u64>, wants_reply: bool) {
        let Some(peer) = self.peers.get(to) else { return };
        let committed = self.membership_index <= self.raft.raft_log.committed;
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
            removed: committed && self.membership.removed.contains(&to),
            bar: self.bar().max(self.promise.witnessed()),
        };
        self.send(to, Body::Hello(hello));
    }

    pub(super) fn send(&mut self, to: NodeId, body: Body) {
        self.send_with(to, self.raft.term, body, Vec::new());
    }

    /// Seals a message for the incarnation of `to` that is known now.
    fn send_with(&mut self, to: NodeId, term: u64, body: Body, batches: Vec<Bytes>) {
        let Some(peer) = self.peers.get(to) else { return };
        let is_hello = matches!(body, Body::Hello(_));
        let Some(to_incarnation) = peer.incarnation.or(is_hello.then_some(0)) else { return };
        // A bad disk must not hold up an election that needs every voter. Its vote may be forgotten,
        // so it counts only there, where the others' disks record the term.
        let is_unwritten_vote = matches!(body, Body::Voted { unwritten: true, .. });
        let trusted = self.trusted && !is_unwritten_vote;
        let (from, from_incarnation) = (self.me(), self.incarnation);
        let envelope = Envelope { from, from_incarnation, to, to_incarnation, term, trusted };
        let address = peer.member.address.clone();
        let message = Message::encode(envelope, &body, batches);
        let output = Output::Send { to, address, message };
        self.outbox.hold(if is_hello || is_unwritten_vote { 0 } else { self.raft.term }, output);
    }

    pub(super) fn send_raft_messages(&mut self) {
        for message in std::mem::take(&mut self.raft.msgs) {
            let (to, term) = (message.to, message.term);
            if let Some((body, batches)) = self.translate(message) {
                self.send_with(to, term, body, batches);
            }
        }
    }

    fn translate(&mut self, message: RaftMessage) -> Option<(Body, Vec<Bytes>)> {
        let RaftMessage { index, commit, reject, .. } = message;
        let position = Position { term: message.log_term, index };
        let voted = |round| Body::Voted {
            round,
            granted: !reject,
            blank: self.is_blank(),
            unwritten: self.has_a_hung_promise() || self.only_votes(),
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
            MessageType::MsgAppendResponse => {
                self.follower.accept(index);
                return None;
            }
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

    /// Lets out the messages whose term is on the disk, and writes the term if it is not.
    pub(super) fn release_messages(&mut self) {
        self.send_raft_messages();
        if self.may_promise() {
            let inbox = self.inbox.clone();
            self.promise.raise(self.raft.term, &self.env, move |it| inbox.post(News::Promised(it)));
        }
        self.outbox.let_out(self.promise.durable().term);
    }

    /// A message for Raft from `from`, in the present term.
    pub(super) fn raft_message(&self, msg_type: MessageType, from: NodeId) -> RaftMessage {
        RaftMessage {
            msg_type,
            from,
            to: self.me(),
            term: self.raft.term,
            ..RaftMessage::default()
        }
    }
}
