//! A relief: one of two voters goes on with a learner in the other's place.

use crate::state::{Log, Reign, Relief, State, Voters, each, only};
use crate::{Partition, Step, Weakening};

impl Partition {
    /// Whether `node` may bid with a learner.
    pub(crate) fn may_relieve(&self, state: &State, node: usize) -> bool {
        let (voters, own) = (state.nodes[node].log.voters(), only(node));
        let is_one_of_two = voters.incoming == voters.outgoing
            && voters.incoming.count_ones() == 2
            && voters.incoming & own != 0;
        self.bounds.reliefs
            && is_one_of_two
            && (voters.relief == Relief::Allowed || self.weakened(Weakening::RelieveUnannounced))
            && (state.nodes[node].trusted || self.weakened(Weakening::RelieveUntrusted))
    }

    pub(crate) fn relief_steps(&self, state: &State, node: usize, steps: &mut Vec<Step>) {
        let learners = self.up() & !state.nodes[node].log.voters().all() & !self.former;
        steps.extend(each(learners).map(|with| Step::Relieve { node, with }));
    }

    /// Its list names every member, since it may try another learner and this list may come later.
    pub(crate) fn relieve(&self, state: &mut State, node: usize, with: usize) {
        let (term, log) = (state.nodes[node].term + 1, state.nodes[node].log.clone());
        state.hear(node, term);
        state.nodes[node].voted = true;
        let (asked, offered) = (only(node) | only(with), only(state.nodes.len()) - 1);
        let charter = Some(Voters { relief: Relief::Allowed, ..Voters::settled(asked) });
        let (votes, node) = (only(node), node as u8);
        let bid = Reign { term, node, log, asked, offered, votes, charter, ..Reign::default() };
        state.reigns.push(Reign { live: true, trusted_votes: votes, ..bid });
        state.reigns.sort_by_key(|reign| (reign.term, reign.node));
    }

    /// A relief's list ranks above every leader's of the term that its log ends in. It takes the place
    /// of no other node's relief.
    pub(crate) fn list_relief(&self, state: &mut State, at: usize) -> Option<()> {
        let reign = &mut state.reigns[at];
        let (term, len) = (reign.log.rank().0, reign.log.end());
        let is_later = (term, len) >= (state.listed.1, state.reliever.map_or(0, |it| it.1));
        let is_rival = state.reliever.is_some_and(|(node, _)| node != reign.node);
        (is_later && (!is_rival || self.weakened(Weakening::RivalReliefs))).then_some(())?;
        (state.listed, state.reliever) = ((reign.offered, term), Some((reign.node, len)));
        reign.is_listed = reign.live;
        Some(())
    }

    /// It needs the catalogue and the learner's vote, written.
    pub(crate) fn is_relief_won(&self, reign: &Reign, charter: Voters) -> bool {
        (reign.is_listed || self.weakened(Weakening::RelieveUnlisted))
            && reign.votes & !reign.unwritten_votes == charter.all()
    }

    /// Whether the other voter may have been through a relief, and have forgotten it.
    pub(crate) fn is_wary(&self, reign: &Reign) -> bool {
        reign.log.voters().relief != Relief::Barred
    }

    /// Whether a leader sends `node` its log as far as `sent`. A relieved voter cannot lead once it has
    /// that entry, so the one in its place must have it first.
    ///
    /// One that is taken back gets both reliefs' entries at once here. In the code a message could end
    /// between them, and a disk that is lost just then leaves the partition to an operator.
    pub(crate) fn may_feed(&self, reign: &Reign, node: usize, sent: &Log) -> bool {
        let votes = |log: &Log| log.voters().all() & only(node) != 0;
        !self.is_wary(reign)
            || reign.is_established
            || (votes(&reign.log)
                && (votes(sent)
                    || reign.log.0[..sent.0.len()]
                        .iter()
                        .all(|it| it.voters.all() & only(node) == 0)))
            || self.weakened(Weakening::FeedTheRelieved)
    }

    /// The same `voters`, with each state of reliefs that may follow theirs.
    pub(crate) fn with_reliefs(&self, voters: Voters) -> impl Iterator<Item = Voters> {
        let is_next = move |relief: &Relief| {
            let steps = (*relief as u8).abs_diff(voters.relief as u8);
            steps == 0
                || (self.bounds.reliefs && (steps == 1 || self.weakened(Weakening::SuddenReliefs)))
        };
        let all = [Relief::Barred, Relief::Watched, Relief::Allowed].into_iter();
        all.filter(is_next).map(move |relief| Voters { relief, ..voters })
    }
}
