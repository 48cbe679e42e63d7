//! A replica's status, and its reason to wait.

use super::Replica;
use super::doubt::Objection;
use crate::membership::{Health, Seat};
use crate::message::{Beat, Verdict};
use crate::peers::Peer;
use crate::{Member, MemberStatus, NodeId, Output, Refusal, Role, Status, how_to_confirm};

const FORCE: &str = "`cluster force-recover` goes on without them, and may lose saved commits";

impl Replica {
    /// How it stands, as of the last input or poll.
    pub fn status(&self) -> Status {
        Status {
            role: self.role(),
            term: self.raft.term,
            leader: self.leading_member(),
            trusted: self.trusted,
            damaged: self.damage.needs_repair(),
            waiting: self.waiting(),
            stall: self.stall().map(Into::into),
            members: self.membership.seats.iter().map(|seat| self.member_status(seat)).collect(),
            changing: self.leader.is_some() && !self.are_members_settled(),
            unlisted: self.unlisted(),
            membership_index: self.membership_index,
            last_index: self.raft.raft_log.last_index(),
            last_term: self.last().term,
            last_head: self.raft.store().last_head().unwrap_or_else(|| self.store.head()),
            saved_index: self.log().bounds().saved_index,
            gear: self.gear(),
        }
    }

    pub(super) fn are_members_settled(&self) -> bool {
        !self.membership.is_joint() && self.membership_index <= self.raft.raft_log.committed
    }

    fn member_status(&self, seat: &Seat) -> MemberStatus {
        let (id, leading) = (seat.id(), self.leader.is_some());
        MemberStatus {
            member: seat.member.clone(),
            voter: seat.voter,
            leaving: seat.leaving,
            healthy: leading.then(|| self.health(id) == Health::Good),
            lag: leading.then(|| self.raft.raft_log.committed.saturating_sub(self.matched(id))),
        }
    }

    pub(super) fn announce(&mut self) {
        let same = self.announced.as_ref().is_some_and(|last| {
            (last.role, last.term, last.trusted) == (self.role(), self.raft.term, self.trusted)
                && last.leader.as_ref().map(|leader| leader.id) == self.known_leader()
                && last.membership_index == self.membership_index
                && last.waiting == self.waiting()
                && last.stall.as_deref() == self.stall()
        });
        if !same {
            let status = self.status();
            self.outbox.push(Output::Changed(status.clone()));
            self.announced = Some(status);
        }
    }

    fn role(&self) -> Role {
        let in_step = |beat: Beat| matches!(beat.verdict, Verdict::Pending | Verdict::Follow);
        let following = self.follower.beat.is_none_or(in_step) && self.is_in_epoch();
        match &self.leader {
            _ if self.removed => Role::Removed,
            Some(leader) if leader.serving => Role::Leader,
            None if self.trusted && following && self.known_leader().is_some() => Role::Follower,
            _ => Role::Recovering,
        }
    }

    pub(super) fn has_a_role(&self) -> bool {
        matches!(self.role(), Role::Leader | Role::Follower)
    }

    fn stall(&self) -> Option<&'static str> {
        if !self.has_a_role() {
            None
        } else if self.has_a_hung_read() {
            Some("a read of its disk has not returned for seconds")
        } else if self.leader.is_some() && self.end_before_a_hang().is_some() {
            Some("a write to its disk has not returned for seconds")
        } else if self.are_commits_stalled() {
            Some(
                "its followers answer, but take no entries: check their disks, and the network's MTU",
            )
        } else if self.are_reads_overdue() {
            Some("it takes too long to save what its partition has committed, so its reads fail")
        } else {
            None
        }
    }

    pub(super) fn leading_member(&self) -> Option<Member> {
        self.peers.get(self.known_leader()?).map(|peer| peer.member.clone())
    }

    /// Another node, if it has been heard lately.
    pub(super) fn reachable(&self, id: NodeId) -> Option<&Peer> {
        self.peers.heard_within(id, self.config.timing.election, self.now)
    }

    /// Whether the voters that answer and are trusted could choose a leader by themselves.
    pub(super) fn has_trusted_quorum(&self) -> bool {
        self.membership.is_quorum(|id| match self.reachable(id) {
            Some(peer) => peer.trusted,
            None => id == self.me() && self.trusted,
        })
    }

    pub(super) fn unavailable(&self) -> Refusal {
        Refusal::Unavailable(self.waiting().unwrap_or_else(|| match self.leader {
            Some(_) => format!("not done in time: {}", self.unhealthy(self.me())),
            None => "this node is too far behind its leader to answer in time".into(),
        }))
    }

    fn waiting(&self) -> Option<String> {
        let reason = match (self.role(), &self.failure, self.leading_member()) {
            (Role::Leader | Role::Follower, ..) => return None,
            (Role::Removed, ..) => {
                "this node has been replaced: stop it and delete its directory".into()
            }
            (_, Some(failure), _) if self.only_votes() => {
                format!("its disk takes no writes ({failure}): mend it, or replace this node")
            }
            (_, Some(failure), _) => format!("restarting after a failure: {failure}"),
            (_, _, Some(leader)) if leader.id == self.me() => self.waiting_to_serve(),
            (_, _, Some(leader)) => self.waiting_on(&leader),
            (_, _, None) => self.waiting_for_a_leader(),
        };
        Some(match self.peers.refused_within(4 * self.config.timing.election, self.now) {
            Some(stranger) => format!("{reason}. It refuses {stranger}"),
            None => reason,
        })
    }

    fn waiting_to_serve(&self) -> String {
        let first_index = self.leader.as_ref().map_or(0, |leader| leader.first_index);
        let seats = self.membership.seats.iter().filter(|it| it.votes() && it.id() != self.me());
        let behind = seats.filter(|seat| self.matched(seat.id()) < first_index);
        let behind: Vec<_> = behind.map(|seat| seat.member.to_string()).collect();
        if self.membership.forming && self.inquiry.answer.is_some() {
            return format!("the partition is new and must be listed, but {}", self.why_no_list());
        } else if self.raft.raft_log.committed >= first_index || behind.is_empty() {
            return "leadership is changing hands".into();
        }
        format!("it has been elected, and waits for {} to catch up", behind.join(" or "))
    }

    fn waiting_on(&self, leader: &Member) -> String {
        match self.follower.beat {
            Some(Beat { verdict: Verdict::Diverged, .. }) => format!(
                "this node holds saved commits that {leader} lacks, as after a forced recovery: \
                 copy out what you need, then empty its directory"
            ),
            Some(Beat { verdict: Verdict::Behind | Verdict::Repair, .. }) => {
                format!("fetching an image from {leader}")
            }
            Some(Beat { vouch: Some(_), .. }) => format!("catching up with {leader}"),
            _ => format!("waiting for every other voter to confirm that {leader} still leads"),
        }
    }

    fn waiting_for_a_leader(&self) -> String {
        let others = || {
            let seats = self.electorate().seats.iter();
            seats.filter(|seat| seat.votes() && seat.id() != self.me()).map(|seat| &seat.member)
        };
        let named = |keep: &dyn Fn(&&Member) -> bool| -> Vec<String> {
            others().filter(keep).map(Member::to_string).collect()
        };
        let is_blank = |member: &&Member| self.is_seen_blank(member.id);
        let is_away = |member: &&Member| self.reachable(member.id).is_none() && !is_blank(member);
        let (missing, blank) = (named(&is_away).join(" and "), named(&is_blank));
        let is_only_fetching = others().filter(is_away).all(|member| self.is_fetching(member.id));
        let ends = others().filter_map(|member| Some(self.reachable(member.id)?.report.last));
        let longest = ends.fold(self.last(), Ord::max);
        if let Some(stand_in) = &self.damage.stand_in {
            format!(
                "{}. This node waits for a leader to fetch a copy from. If no other node has ever \
                 voted, none will come: restore a backup",
                stand_in.why
            )
        } else if self.electorate().is_empty() {
            "this node is empty, and waits to be filled by its partition or for `cluster init`"
                .into()
        } else if self.is_left_behind() {
            format!(
                "a forced recovery has begun without this node's log. Start its survivors; if there \
                 are none, {FORCE}"
            )
        } else if self.is_sole_no_more() {
            format!(
                "this node has only the start of its partition's log. Start its peers; if they are gone for good, {FORCE}"
            )
        } else if let Some(objection) = self.objection(false) {
            self.waiting_in_doubt(&objection, "this node has restarted as the only voter")
        } else if let Some(fails) = self.end_before_a_hang().and(self.failing_work()) {
            format!("its disk {fails}, so it takes no entries. Start the other nodes")
        } else if self.has_a_hung_promise() || self.end_before_a_hang().is_some() {
            "a write to its disk has not returned for seconds. If no leader comes, restart its machine"
                .into()
        } else if self.membership.is_empty() && !missing.is_empty() {
            format!("creating the partition needs every member: start {missing}")
        } else if self.membership.is_empty() || self.has_trusted_quorum() {
            "electing a leader".into()
        } else if self.now < self.started + self.config.timing.election {
            "looking for its peers".into()
        } else if !missing.is_empty() && is_only_fetching {
            format!("waiting for {missing} to fetch a copy from this node")
        } else if !missing.is_empty() {
            format!(
                "waiting for {missing}: too few of the voters that answer have caught up since they \
                 started, so commits may exist only there. Start them; if they are gone for good, {FORCE}"
            )
        } else if blank.len() > 1 && !self.membership.forming {
            format!(
                "the disks of {} are empty or damaged, so commits may have been lost with them. Put \
                 their directories back; if they are gone for good, {FORCE}",
                blank.join(" and ")
            )
        } else if let Some(holder) =
            self.holder_of_lost_commits().filter(|holder| !self.membership.votes(holder.id))
        {
            format!(
                "{holder} holds saved commits that this voter has lost. If no leader comes, \
                 `cluster force-recover` goes on from the most complete log that it can reach"
            )
        } else if let Some(witness) = self.witness_against(longest) {
            format!(
                "{witness} knows of saved commits that the voters have lost. Start any node that may \
                 hold them, or put its directory back; if they are gone for good, {FORCE}"
            )
        } else if let Some(objection) = self.objection(!blank.is_empty()) {
            let cause = format!("the disk of {} is empty or damaged", blank.join(" and "));
            // One that holds its own demotion cannot lead, and asks for no more than that entry.
            let outbids =
                |it: &Peer| it.report.last.min(it.bar.unwrap_or(it.report.last)) > self.last();
            let has_more = |it: &&Member| self.reachable(it.id).is_some_and(outbids);
            match others().find(has_more) {
                Some(voter) => {
                    format!("waiting for {voter}, which has more of the log, to be elected")
                }
                None => self.waiting_in_doubt(&objection, &cause),
            }
        } else {
            "electing a leader".into()
        }
    }

    fn waiting_in_doubt(&self, objection: &Objection<'_>, cause: &str) -> String {
        let obstacle = match objection {
            Objection::Starting => return "looking for its peers".into(),
            Objection::Rival(rival) => {
                return format!(
                    "{rival} holds saved commits that this node lacks, so this node's disk may be an \
                     old one. Start its peers; if they are gone for good, {FORCE}"
                );
            }
            Objection::Outdated => {
                return format!(
                    "the catalogue knows of saved entries that this node lacks, so this node's disk \
                     may be an old one. Start its peers; if they are gone for good, {FORCE}"
                );
            }
            Objection::Unheard(voter) => {
                format!("the catalogue lists {voter}, which does not answer: start it")
            }
            Objection::NoList => self.why_no_list(),
        };
        format!("{cause}, and {obstacle}. {}", how_to_confirm(&self.config.me.address))
    }
}
