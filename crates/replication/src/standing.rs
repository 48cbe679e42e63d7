//! A replica's status, and its reason to wait.

use crate::election::doubt::{Objection, has_a_suspect_voter, is_seen_blank};
use crate::election::{Doubt, holder_of_lost_commits, is_sole_no_more, witness_against};
use crate::fetchers::is_fetching;
use crate::follower::Follower;
use crate::inquiry::Inquiry;
use crate::leader::Leader;
use crate::membership::{Health, Seat};
use crate::message::{Beat, Verdict};
use crate::node::Node;
use crate::node::epoch::era;
use crate::peers::Peer;
use crate::reads::Reads;
use crate::{
    FIRST_GEAR, Member, MemberStatus, NodeId, Refusal, Role, Status, TOP_GEAR, how_to_confirm,
    how_to_leave_old_disks,
};

const FORCE: &str = "`cluster force-recover` goes on without them, and may lose saved commits";
const VOUCH: &str = "if they will not start, and no running node is on an old copy of its disk, \
    `cluster confirm --all --addr ANY` goes on and loses nothing. Otherwise, and ";
const CHOOSE: &str = "Choose the one to go on from, with `cluster force-recover --keep NODE`";
const RESCUE: &str = "stop it, copy out what you need with `dump --dir DIR --durable --in-flight \
    keep`, then empty its directory";

/// A look at the parts of a replica, which changes none.
pub(crate) struct Standing<'a> {
    pub node: &'a Node,
    pub leader: Option<&'a Leader>,
    pub follower: &'a Follower,
    pub reads: &'a Reads,
    pub inquiry: &'a Inquiry,
    pub doubt: Doubt<'a>,
}

impl Standing<'_> {
    pub fn status(&self) -> Status {
        Status {
            role: self.role(),
            stands_by: self.stands_by(),
            region: self.node.members.standbys.as_ref().map(|it| it.regions.active.clone()),
            term: self.node.raft.term,
            leader: self.leading_member(),
            trusted: self.node.trusted,
            damaged: self.node.damage.needs_repair(),
            waiting: self.waiting(),
            stall: self.stall().map(Into::into),
            members: self.node.members.seats.iter().map(|seat| self.member_status(seat)).collect(),
            changing: self.leader.is_some() && !self.node.are_members_settled(),
            unlisted: self.inquiry.unlisted(self.node),
            awaited_off: self.leader.map(|it| it.awaited_off(self.node)).unwrap_or_default(),
            awaits_copy: self.node.members.guards.awaits_copy,
            levels: self.node.members.levels,
            membership_index: self.node.members.index(),
            last_index: self.node.raft.raft_log.last_index(),
            last_term: self.node.last().term,
            kept_in_era: self.node.promise.durable().era,
            is_replaced: self.node.is_removed_by_its_side(),
            last_head: self.node.last_head(),
            saved_head: self.node.saved_head(),
            taken_over_at: self.node.members.taken_over_at,
            saved_index: self.node.log().bounds().saved_index,
            gear: self.gear(),
        }
    }

    fn member_status(&self, seat: &Seat) -> MemberStatus {
        let (id, leading) = (seat.id(), self.leader.is_some());
        MemberStatus {
            member: seat.member.clone(),
            voter: seat.voter,
            standby: self.node.members.is_standby(id),
            leaving: seat.leaving,
            healthy: self.leader.map(|it| it.followers().health(self.node, id) == Health::Good),
            lag: leading
                .then(|| self.node.raft.raft_log.committed.saturating_sub(self.node.matched(id))),
        }
    }

    /// Whether nothing that a driver acts on has changed since `last`.
    pub fn is_as(&self, last: &Status) -> bool {
        (last.role, last.term, last.trusted)
            == (self.role(), self.node.raft.term, self.node.trusted)
            && last.leader.as_ref().map(|leader| leader.id) == self.known_leader()
            && last.membership_index == self.node.members.index()
            && last.stands_by == self.stands_by()
            && last.waiting == self.waiting()
            && last.stall.as_deref() == self.stall()
    }

    fn is_in_step(&self) -> bool {
        let in_step = |beat: Beat| matches!(beat.verdict, Verdict::Pending | Verdict::Follow);
        self.follower.beat().is_none_or(in_step) && self.node.is_in_epoch()
    }

    fn stands_by(&self) -> bool {
        let node = self.node;
        let was_current =
            || node.trusted && !node.is_removed() && self.reads.freshness.as_of().is_some();
        node.members.only_stands_by(node.me())
            && (self.has_a_role() || (self.is_in_step() && was_current()))
    }

    fn role(&self) -> Role {
        let following = self.is_in_step();
        match self.leader {
            _ if self.node.is_removed() => Role::Removed,
            Some(leader) if leader.is_serving() => Role::Leader,
            None if self.node.trusted && following && self.known_leader().is_some() => {
                Role::Follower
            }
            _ => Role::Recovering,
        }
    }

    pub fn has_a_role(&self) -> bool {
        matches!(self.role(), Role::Leader | Role::Follower)
    }

    /// Whether it takes commits, or is trusted and has a leader.
    pub fn is_serving(&self) -> bool {
        self.leader.map_or(self.node.trusted && self.known_leader().is_some(), Leader::is_serving)
    }

    /// Only a leader sees how long commits wait, so a follower feeds a peer in first gear. With no
    /// leader there are no commits to slow, and they may be waiting for this peer.
    pub fn gear(&self) -> u32 {
        let gear = if self.known_leader().is_some() { FIRST_GEAR } else { TOP_GEAR };
        self.leader.map_or(gear, |leader| leader.followers().gear())
    }

    fn stall(&self) -> Option<&'static str> {
        if !self.has_a_role() {
            None
        } else if self.node.disk.has_a_hung_read() {
            Some("a read of its disk has not returned for seconds")
        } else if self.leader.is_some() && self.node.end_before_a_hang().is_some() {
            Some("a write to its disk has not returned for seconds")
        } else if self.leader.is_some_and(|it| it.followers().are_commits_stalled(self.node)) {
            Some(
                "its followers answer, but take no entries: check their disks, and the network's MTU",
            )
        } else if !self.reads.are_overdue(self.node) {
            None
        } else if self.reads.await_saving() {
            Some("it takes too long to save what its partition has committed, so its reads fail")
        } else {
            Some("no leader confirms its reads, so they fail: see what its leader waits for")
        }
    }

    fn known_leader(&self) -> Option<NodeId> {
        self.follower.known_leader(self.node)
    }

    pub fn leading_member(&self) -> Option<Member> {
        self.node.peers.get(self.known_leader()?).map(|peer| peer.member.clone())
    }

    pub fn unavailable(&self) -> Refusal {
        Refusal::Unavailable(self.waiting().unwrap_or_else(|| match self.leader {
            Some(leader) => {
                let why = leader.followers().unhealthy(self.node, self.node.me());
                format!("not done in time: {why}")
            }
            None => "this node is too far behind its leader to answer in time".into(),
        }))
    }

    fn waiting(&self) -> Option<String> {
        let reason = match (self.role(), &self.node.failure, self.leading_member()) {
            (Role::Leader | Role::Follower, ..) => return None,
            (Role::Removed, ..) if self.node.may_hold_lost_commits() => format!(
                "this node has been replaced after a forced recovery, and may hold saved commits \
                 that its partition lacks: {RESCUE}"
            ),
            (Role::Removed, ..) => {
                "this node has been replaced: stop it and delete its directory".into()
            }
            (_, Some(failure), _) if self.node.only_votes() => {
                format!("its disk takes no writes ({failure}): mend it, or replace this node")
            }
            (_, Some(failure), _) => format!("restarting after a failure: {failure}"),
            (_, _, Some(leader)) if leader.id == self.node.me() => self.waiting_to_serve(),
            (_, _, Some(leader)) => self.waiting_on(&leader),
            (_, _, None) => self.waiting_for_a_leader(),
        };
        Some(
            match self
                .node
                .peers
                .refused_within(4 * self.node.config.timing.election, self.node.now)
            {
                Some(stranger) => format!("{reason}. It refuses {stranger}"),
                None => reason,
            },
        )
    }

    fn waiting_to_serve(&self) -> String {
        let (node, first_index) = (self.node, self.leader.map_or(0, Leader::first_index));
        let seats = node.members.seats.iter().filter(|it| it.votes() && it.id() != node.me());
        let behind = seats.filter(|seat| node.matched(seat.id()) < first_index);
        let behind: Vec<_> = behind.map(|seat| seat.member.to_string()).collect();
        if let Some(missed) = self.leader.and_then(|it| it.missed(node)) {
            return how_to_leave_old_disks(node.config.partition, missed.seq);
        } else if node.members.forming && self.inquiry.answer().is_some() {
            return format!(
                "the partition is new and must be listed, but {}",
                self.inquiry.why_no_list(self.node)
            );
        } else if node.members.guards.awaits_leases {
            let unlisted = self.inquiry.unlisted(node).map(|why| format!(", but {why}"));
            return format!(
                "after a forced recovery it lists its voters, and waits {:?} for the \
                 missing nodes to stop{}. If they are off, `cluster force-recover --off` ends that",
                node.members.lease_wait(),
                unlisted.unwrap_or_default()
            );
        } else if !node.has_lease() && self.inquiry.answer().is_some() {
            return format!(
                "a member that is away may have been forced to recover, and {}. Start either",
                self.inquiry.why_no_list(node)
            );
        } else if node.raft.raft_log.committed >= first_index || behind.is_empty() {
            return "leadership is changing hands".into();
        }
        format!("it has been elected, and waits for {} to catch up", behind.join(" or "))
    }

    fn waiting_on(&self, leader: &Member) -> String {
        match self.follower.beat() {
            Some(Beat { verdict: Verdict::Diverged, .. })
                if self.node.has_catalogue()
                    && era(self.node.last().term) == era(self.node.raft.term) =>
            {
                format!(
                    "this node holds saved commits that {leader} lacks, and no recovery was forced, so \
                     that node's disk may be an old one. Keep this directory. To go on from it, stop \
                     the nodes that are on old disks, and start them on newer ones or run `cluster \
                     force-recover`"
                )
            }
            Some(Beat { verdict: Verdict::Diverged, .. }) => format!(
                "this node holds saved commits that {leader} lacks, as after a forced recovery: \
                 {RESCUE}"
            ),
            _ if let Some(stand_in) = &self.node.damage.stand_in
                && self.node.may_hold_lost_commits() =>
            {
                format!(
                    "{}. It is not repaired, since it may hold saved commits that a forced recovery \
                     went on without: {RESCUE}",
                    stand_in.why
                )
            }
            Some(Beat { verdict: Verdict::Behind | Verdict::Repair, .. }) => {
                format!("fetching an image from {leader}")
            }
            Some(Beat { vouch: Some(_), .. }) => format!("catching up with {leader}"),
            _ => format!("waiting for every other voter to confirm that {leader} still leads"),
        }
    }

    fn waiting_for_a_leader(&self) -> String {
        let node = self.node;
        let others = || {
            let seats = node.members.electorate().seats.iter();
            seats.filter(|seat| seat.votes() && seat.id() != node.me()).map(|seat| &seat.member)
        };
        let named = |keep: &dyn Fn(&&Member) -> bool| -> Vec<String> {
            others().filter(keep).map(Member::to_string).collect()
        };
        let is_blank = |member: &&Member| is_seen_blank(node, member.id);
        let is_away = |member: &&Member| node.reachable(member.id).is_none() && !is_blank(member);
        let (missing, blank) = (named(&is_away).join(" and "), named(&is_blank));
        let is_only_fetching = others().filter(is_away).all(|member| is_fetching(node, member.id));
        let ends = others().filter_map(|member| Some(node.reachable(member.id)?.report.last));
        let longest = ends.fold(node.last(), Ord::max);
        if let Some(stand_in) = &node.damage.stand_in {
            format!(
                "{}. This node waits for a leader to fetch a copy from. If no other node has ever \
                 voted, none will come: restore a backup",
                stand_in.why
            )
        } else if node.members.electorate().is_empty() {
            "this node is empty, and waits to be filled by its partition or for `cluster init`"
                .into()
        } else if node.is_left_behind() && node.config.process.sides().are_disputed() {
            format!(
                "a forced recovery has left this partition with two histories, and either may have \
                 gone on last. {CHOOSE}"
            )
        } else if node.is_left_behind() {
            format!(
                "a forced recovery has begun without this node's log, which may hold saved commits \
                 that its survivors lack. Start those; if there are none, {FORCE}"
            )
        } else if node.members.only_stands_by(node.me()) {
            "this standby hears no leader".into()
        } else if is_sole_no_more(node) {
            format!(
                "this node has only the start of its partition's log. Start its peers; if they are gone for good, {FORCE}"
            )
        } else if let Some(objection) = self.doubt.objection(false) {
            self.waiting_in_doubt(&objection, "this node has restarted as the only voter")
        } else if let Some(fails) = node.end_before_a_hang().and(node.disk.failing_work()) {
            format!("its disk {fails}, so it takes no entries. Start the other nodes")
        } else if node.disk.has_a_hung_promise(node.now) || node.end_before_a_hang().is_some() {
            "a write to its disk has not returned for seconds. If no leader comes, restart its machine"
                .into()
        } else if node.members.is_empty() && !missing.is_empty() {
            format!("creating the partition needs every member: start {missing}")
        } else if let Some(missed) = node.milestone_beyond(longest)
            && ((missing.is_empty() && blank.len() < 2) || node.has_trusted_quorum())
        {
            how_to_leave_old_disks(node.config.partition, missed.seq)
        } else if node.members.is_empty() || node.has_trusted_quorum() {
            "electing a leader".into()
        } else if node.now < node.started + node.config.timing.election {
            "looking for its peers".into()
        } else if !missing.is_empty() && is_only_fetching {
            format!("waiting for {missing} to fetch a copy from this node")
        } else if !missing.is_empty() {
            let vouch = if node.has_a_quorum_of_disks() { VOUCH } else { "" };
            format!(
                "waiting for {missing}: too few of the voters that answer have caught up since they \
                 started, so commits may exist only there. Start them; {vouch}if they are gone for good, {FORCE}"
            )
        } else if blank.len() > 1 && !node.members.forming {
            format!(
                "the disks of {} are empty or damaged, so commits may have been lost with them. Put \
                 their directories back; if they are gone for good, {FORCE}",
                blank.join(" and ")
            )
        } else if let Some(holder) =
            holder_of_lost_commits(node).filter(|holder| !node.members.votes(holder.id))
        {
            format!(
                "{holder} holds saved commits that this voter has lost. If no leader comes, \
                 `cluster force-recover` goes on from the most complete log that it can reach"
            )
        } else if let Some(witness) = witness_against(node, longest) {
            format!(
                "{witness} knows of saved commits that the voters have lost. Start any node that may \
                 hold them, or put its directory back; if they are gone for good, {FORCE}"
            )
        } else if let Some(objection) = self.doubt.objection(has_a_suspect_voter(node)) {
            let cause = match blank.is_empty() {
                true => "one of its two voters has restarted".into(),
                false => format!("the disk of {} is empty or damaged", blank.join(" and ")),
            };
            // One that holds its own demotion cannot lead, and asks for no more than that entry.
            let outbids =
                |it: &Peer| it.report.last.min(it.bar.unwrap_or(it.report.last)) > node.last();
            let has_more = |it: &&Member| node.reachable(it.id).is_some_and(outbids);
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
            Objection::NoList => self.inquiry.why_no_list(self.node),
        };
        format!("{cause}, and {obstacle}. {}", self.way_out_of_doubt())
    }

    fn way_out_of_doubt(&self) -> String {
        let (node, address) = (self.node, &self.node.config.me.address);
        if let Some(Peer { member, .. }) = node.other_side() {
            format!(
                "A forced recovery has parted it from {member}, which may have saved commits since. \
                 {CHOOSE}"
            )
        } else if node.votes_alone() && era(node.last().term) > 0 {
            let risk = "So it does if other nodes have gone on without this one's forced recovery";
            format!("{}. {risk}", how_to_confirm(address))
        } else {
            how_to_confirm(address)
        }
    }
}
