//! Going on with a learner, when one of two voters is lost.
//!
//! Nothing is committed without either of two voters. So one that has not restarted holds all that is
//! saved, and can put a learner in the other's place with no loss: a *relief*. The danger comes later, if
//! its disk goes back to before that. It would then elect with the other, and neither would know.
//!
//! So it first has the catalogue list the learner. And while a log allows reliefs, a voter that has
//! restarted counts again only through a [doubtful](super::Doubt) election, which asks those listed.

use crate::NodeId;
use crate::election::{holder_of_lost_commits, witness_against};
use crate::fetchers::is_fetching;
use crate::log::Position;
use crate::membership::{Membership, Relief};
use crate::node::{Charter, Node};
use crate::peers::Peer;

/// The other voter, if there are two and this node may relieve it.
fn other_voter(node: &Node) -> Option<NodeId> {
    let members = &node.members;
    let is_allowed = members.relief == Relief::Allowed && !members.is_joint();
    let mut others = members.voters().filter(|&id| id != node.me());
    let other = others.next().filter(|_| others.next().is_none())?;
    (is_allowed && node.trusted && members.votes(node.me())).then_some(other)
}

/// The learner that answers, and has the most of the log.
fn best_learner(node: &Node) -> Option<&Peer> {
    let learners = node.members.near_seats().filter(|seat| !seat.votes() && !seat.leaving);
    let answering = learners.filter_map(|seat| node.reachable(seat.id()));
    // One from before a forced recovery may have entries that this log lacks, and would take none.
    let is_fit =
        |peer: &&Peer| !node.lacks(peer.report.committed) && !node.may_be_apart(peer.report.last);
    answering.filter(is_fit).filter(|peer| !peer.has_a_bad_disk).max_by_key(|peer| peer.report.last)
}

/// The learner that a node with no leader should bid with. If the other voter `lags`, that need not be silent.
pub(crate) fn partner(node: &Node, lags: bool) -> Option<NodeId> {
    // A restart takes less, and a learner must first catch up.
    let wait = node.config.timing.demotion / 2;
    let other = other_voter(node)?;
    let is_lost = lags || node.peers.heard_within(other, wait, node.now).is_none();
    let is_fit = !node.has_a_bad_disk()
        && !node.is_removed()
        && !node.is_left_behind()
        && holder_of_lost_commits(node).is_none()
        && witness_against(node, node.last()).is_none();
    let is_better = |learner: &&Peer| {
        // The voter may be starting with it. One that fetches is on its way back, and so would the learner have to.
        let is_in_history =
            learner.report.last.index + 1 >= node.raft.raft_log.first_index().max(2);
        node.now >= learner.met + node.config.timing.election
            && (is_in_history || !is_fetching(node, other))
    };
    best_learner(node).filter(|_| is_lost && is_fit).filter(is_better).map(|peer| peer.member.id)
}

/// On a leader: whether a learner has more of the log than the other voter. So it is when the
/// voter that it relieved comes back before the learner has caught up, or that voter's disk hangs.
pub(crate) fn has_a_better_partner(node: &Node) -> bool {
    let held = |id| node.matched(id).max(node.peers.get(id).map_or(0, |it| it.report.last.index));
    let partners = other_voter(node).zip(best_learner(node));
    !node.has_a_bad_disk()
        && partners.is_some_and(|(voter, learner)| held(learner.member.id) > held(voter))
}

/// The charter of a relief by `partner`.
pub(crate) fn charter(node: &Node, partner: NodeId) -> Charter {
    let relieved = other_voter(node).expect("it may bid");
    tracing::warn!(relieved, partner, "going on with a learner in a voter's place");
    // The place of its entry is known once it has won.
    let membership: Membership =
        node.members.forced(&[node.me(), partner].into(), Position::default());
    Charter { membership, term: node.raft.term, relieved: Some(relieved) }
}
