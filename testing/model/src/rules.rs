//! The steps that the system can take.

use crate::state::{Entry, Log, Node, Reign, Set, State, Voters, each, only};
use crate::{Partition, Weakening};

/// One step. A `reign` is a place in [`State::reigns`].
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the variants' docs cover their fields")]
pub enum Step {
    /// A node bids for the next term.
    Campaign { node: usize },
    /// One of two voters bids `with` a learner in the other's place.
    Relieve { node: usize, with: usize },
    /// A request for a vote arrives.
    Vote { reign: usize, node: usize },
    /// It arrives at a node whose disk has hung, and which answers all the same.
    VoteUnwritten { reign: usize, node: usize },
    /// A candidate reads the catalogue's list.
    ReadList { reign: usize },
    /// A node on that list tells it what its log holds.
    Answer { reign: usize, node: usize },
    /// A leader sends a list to the catalogue.
    Offer { reign: usize, voters: Set },
    /// Its last list arrives there.
    List { reign: usize },
    /// A candidate counts its votes.
    Win { reign: usize },
    /// A leader adds an entry.
    Propose { reign: usize, voters: Voters },
    /// A leader's first `len` entries arrive.
    Append { reign: usize, node: usize, len: u8 },
    /// A leader counts acknowledgements.
    Commit { reign: usize },
    /// A leader that has met a node's present start is confirmed, and vouches for it.
    Vouch { reign: usize, node: usize },
    /// A node restarts with its disk as it was.
    Restart { node: usize },
    /// A node restarts with an older log, or none, and has forgotten its later terms.
    Lose { node: usize, log: Log },
    /// A leader sends a node for a repair, and it restarts with an older log, or none.
    Repair { reign: usize, node: usize, log: Log },
}

impl Partition {
    pub(crate) fn weakened(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }

    /// The voters whose word a node with `log` needs.
    pub(crate) fn voters(&self, log: &Log) -> Voters {
        let voters = log.voters();
        if self.weakened(Weakening::NewVotersOnly) {
            Voters::settled(voters.incoming)
        } else {
            voters
        }
    }

    pub(crate) fn may_campaign(&self, node: usize, log: &Log) -> bool {
        let voters = log.voters();
        let is_open = self.weakened(Weakening::SwappedVotersCampaign);
        let votes = if is_open { voters.all() } else { voters.candidates() } & only(node) != 0;
        log.end() > 0 && (votes || self.weakened(Weakening::LearnersCampaign))
    }

    /// What a candidate's log must match for the vote of `node`. A learner is asked only by those
    /// that have not heard of its demotion. It cannot lead itself, so it asks no more of them than
    /// the entry that demoted it: what came later was saved without it. After a swap, that is the
    /// last entry before the seal.
    fn bar(&self, node: usize, log: &Log) -> (u8, usize) {
        if log.voters().candidates() & only(node) != 0
            || self.weakened(Weakening::LearnersAskTooMuch)
        {
            return log.rank();
        }
        let voted = log.0.iter().rposition(|entry| entry.voters.incoming & only(node) != 0);
        let Some(at) = voted else { return (0, 0) };
        let is_unsealed = |it: &&Entry| it.voters.is_swap() && !it.voters.is_sealed;
        let unsealed = log.0[at + 1..].iter().take_while(is_unsealed).count();
        log.prefix((at + 1 + unsealed.max(1)) as u8).rank()
    }

    /// Whether a leader listens to `node`.
    fn counts(&self, state: &State, reign: &Reign, node: usize) -> bool {
        state.nodes[node].trusted
            || reign.vouched[node] > 0
            || self.weakened(Weakening::CountUntrustedAcks)
    }

    /// The nodes that would confirm a leader now. Terms only rise within one start, so replies
    /// that come one by one confirm no more than those at the time of the first.
    pub(crate) fn confirmers(&self, state: &State, reign: &Reign) -> Set {
        let confirms =
            |&node: &usize| state.nodes[node].term <= reign.term && self.counts(state, reign, node);
        each(self.up()).filter(confirms).map(only).sum()
    }

    pub(crate) fn up(&self) -> Set {
        (only(self.start.nodes.len()) - 1) & !self.down
    }

    /// Every step worth trying. [`take`](Self::take) turns down those that the rules forbid.
    pub(crate) fn steps(&self, state: &State, steps: &mut Vec<Step>) {
        for node in each(self.up()) {
            if state.reigns.len() <= self.bounds.campaigns as usize {
                steps.push(Step::Campaign { node });
                if self.may_relieve(state, node) {
                    self.relief_steps(state, node, steps);
                }
            }
            if state.restarts < self.bounds.restarts {
                steps.push(Step::Restart { node });
                if self.may_lose(state, node) {
                    steps.extend(older_logs(state, node).map(|log| Step::Lose { node, log }));
                }
            }
        }
        for (at, reign) in state.reigns.iter().enumerate() {
            let strangers = self.former & !reign.log.voters().all();
            let others = || each(self.up() & !only(reign.node as usize) & !strangers);
            if reign.won {
                for len in 1..=reign.log.end() {
                    steps.extend(others().map(|node| Step::Append { reign: at, node, len }));
                }
            } else {
                let late = self.weakened(Weakening::VoteInAnEarlierElection);
                let asked = others().filter(|&node| late || reign.asked & only(node) != 0);
                for node in asked {
                    steps.push(Step::Vote { reign: at, node });
                    steps.extend(
                        self.bounds.hangs.then_some(Step::VoteUnwritten { reign: at, node }),
                    );
                }
            }
            if self.bounds.catalogue {
                self.catalogue_steps(state, at, steps);
            }
            if reign.live && reign.won {
                steps.push(Step::Commit { reign: at });
                steps.extend(others().map(|node| Step::Vouch { reign: at, node }));
                for node in others().filter(|&node| self.may_repair(state, reign, node)) {
                    let logs = older_logs(state, node);
                    steps.extend(logs.map(|log| Step::Repair { reign: at, node, log }));
                }
                let proposals = self.proposals(state, reign);
                steps.extend(
                    proposals.into_iter().map(|voters| Step::Propose { reign: at, voters }),
                );
            } else if reign.live {
                steps.push(Step::Win { reign: at });
            }
        }
    }

    fn catalogue_steps(&self, state: &State, at: usize, steps: &mut Vec<Step>) {
        let reign = &state.reigns[at];
        steps.extend((reign.offered != 0).then_some(Step::List { reign: at }));
        if reign.charter.is_some() {
            return;
        }
        if reign.live && !reign.won {
            steps.extend(reign.unheard.is_none().then_some(Step::ReadList { reign: at }));
            let canvassed = each(reign.canvassed & self.up());
            steps.extend(canvassed.map(|node| Step::Answer { reign: at, node }));
        } else if reign.live && reign.committed == reign.log.end() {
            let lists = self.changes(state, reign).into_iter().chain([reign.log.voters()]);
            steps.extend(lists.map(|voters| Step::Offer { reign: at, voters: voters.all() }));
        } else if reign.live && self.weakened(Weakening::UnlistEarly) {
            steps.push(Step::Offer { reign: at, voters: reign.log.voters().incoming });
        }
    }

    /// Whether `node` may come back with an older log, or none. One disk is lost at a time, and never
    /// that of the only voter.
    fn may_lose(&self, state: &State, node: usize) -> bool {
        (state.lost & !only(node) == 0 || self.weakened(Weakening::TwoDisksLost))
            && state.saved.voters().all() != only(node)
    }

    /// Whether a quorum without `node` has acknowledged the whole of a leader's log. A repair is not a
    /// lost disk, so one of them may have lost it since, as long as the leader has not heard of that.
    fn may_repair(&self, state: &State, reign: &Reign, node: usize) -> bool {
        let holders = reign.level | only(reign.node as usize);
        let is_spare = self.voters(&reign.log).is_quorum(holders & !only(node));
        self.bounds.repairs
            && state.restarts < self.bounds.restarts
            && state.nodes[node].term == reign.term
            && reign.committed == reign.log.end()
            && self.counts(state, reign, node)
            && (is_spare || self.weakened(Weakening::RepairAtOnce))
    }

    /// Whether `log` reaches all that `node` has witnessed.
    fn satisfies(&self, node: &Node, log: &Log) -> bool {
        node.witnessed <= (log.rank().0, log.end()) || self.weakened(Weakening::IgnoreWitnesses)
    }

    /// Whether `log` is complete enough for the vote of `node`.
    pub(crate) fn would_vote(&self, state: &State, node: usize, log: &Log) -> bool {
        let voter = &state.nodes[node];
        self.bar(node, &voter.log) <= log.rank() && self.satisfies(voter, log)
    }

    /// The voters that a leader's next entry may name. A new one must be listed first.
    fn proposals(&self, state: &State, reign: &Reign) -> Vec<Voters> {
        let (now, mut proposals) = (reign.log.voters(), self.changes(state, reign));
        if self.bounds.catalogue && !self.weakened(Weakening::PromoteUnlisted) {
            let allowed = now.all() | if reign.is_listed { reign.offered } else { 0 };
            proposals.retain(|next| next.all() & !allowed == 0);
        }
        proposals.extend((reign.log.end() < self.bounds.commit_below).then_some(now));
        proposals
    }

    /// Voters change by one node at a time, to two or three, or one of three is swapped. They do so
    /// only once everything before is committed.
    fn changes(&self, state: &State, reign: &Reign) -> Vec<Voters> {
        let now = reign.log.voters();
        let mut proposals = Vec::new();
        if reign.committed < reign.log.end() {
            return proposals;
        }
        if now.is_swap() && !now.is_sealed {
            proposals.push(Voters { is_sealed: true, ..now });
        } else if now.incoming != now.outgoing {
            proposals.push(Voters { relief: now.relief, ..Voters::settled(now.incoming) });
        } else if state.changes < self.bounds.changes {
            let is_step = |set: &Set| match (set ^ now.incoming).count_ones() {
                1 => (2..=3).contains(&set.count_ones()),
                2 => set.count_ones() == 3 && now.incoming.count_ones() == 3,
                _ => false,
            };
            let next = (0..only(state.nodes.len())).filter(is_step);
            let next = next.filter(|set| set & self.former & !now.incoming == 0);
            proposals.extend(next.map(|incoming| Voters { incoming, ..now }));
            proposals.push(now);
        }
        proposals.into_iter().flat_map(|it| self.with_reliefs(it)).filter(|it| *it != now).collect()
    }

    /// The state after `step`, or `None` if the rules forbid it.
    pub(crate) fn take(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Campaign { node } => self.campaign(&mut state, node)?,
            Step::Relieve { node, with } => self.relieve(&mut state, node, with),
            Step::Vote { reign, node } => self.vote(&mut state, reign, node, true)?,
            Step::VoteUnwritten { reign, node } => {
                let Node { term, written, .. } = state.nodes[node];
                (state.reigns[reign].term > term).then_some(())?;
                self.vote(&mut state, reign, node, false)?;
                state.nodes[node].written = written.or(Some(term));
            }
            Step::ReadList { reign } => {
                let reign = &mut state.reigns[reign];
                reign.canvassed = state.listed.0 & !self.voters(&reign.log).all();
                reign.unheard = Some(reign.canvassed);
            }
            Step::Answer { reign, node } => {
                let agrees = self.would_vote(&state, node, &state.reigns[reign].log);
                (agrees || self.weakened(Weakening::AnyAnswerWillDo)).then_some(())?;
                let is_ahead = state.nodes[node].term >= state.reigns[reign].term
                    && self.is_wary(&state.reigns[reign])
                    && !self.weakened(Weakening::AnyTermWillDo);
                (!is_ahead).then_some(())?;
                state.reigns[reign].canvassed &= !only(node);
                *state.reigns[reign].unheard.as_mut()? &= !only(node);
            }
            Step::Offer { reign, voters } => {
                let reign = &mut state.reigns[reign];
                reign.is_listed &= std::mem::replace(&mut reign.offered, voters) == voters;
            }
            Step::List { reign } if state.reigns[reign].charter.is_some() => {
                self.list_relief(&mut state, reign)?
            }
            Step::List { reign } => {
                let reign = &mut state.reigns[reign];
                let is_fenced = (reign.term, false) < (state.listed.1, state.reliever.is_some());
                (!is_fenced || self.weakened(Weakening::UnfencedLists)).then_some(())?;
                (state.listed, reign.is_listed) = ((reign.offered, reign.term), reign.live);
                state.reliever = None;
            }
            Step::Win { reign } => self.win(&mut state, reign)?,
            Step::Propose { reign, voters } => propose(&mut state, reign, voters),
            Step::Append { reign, node, len } => self.append(&mut state, reign, node, len)?,
            Step::Commit { reign } => self.commit(&mut state, reign)?,
            Step::Vouch { reign, node } => self.vouch(&mut state, reign, node)?,
            Step::Restart { node } => self.restart(&mut state, node),
            Step::Lose { node, log } => {
                state.old_copies &= !only(node);
                state.old_copies |= if log.end() > 0 { only(node) } else { 0 };
                state.nodes[node] = Node { term: log.rank().0, log, ..Node::default() };
                state.lost |= only(node);
                self.restart(&mut state, node);
            }
            Step::Repair { reign, node, log } => {
                state.reigns[reign].level &= !only(node);
                let committed = &state.reigns[reign].log;
                state.nodes[node].witnessed = (committed.rank().0, committed.end());
                state.nodes[node].log = log;
                self.restart(&mut state, node);
            }
        }
        (state != *before).then_some(state)
    }

    fn restart(&self, state: &mut State, node: usize) {
        state.restarts += 1;
        state.restart(node);
        state.nodes[node].trusted = self.weakened(Weakening::TrustTheDisk);
    }

    fn campaign(&self, state: &mut State, node: usize) -> Option<()> {
        let (term, log) = (state.nodes[node].term + 1, state.nodes[node].log.clone());
        // A node that is being filled again passes through the logs in which it voted alone.
        let is_sole_no_more = log.voters().all() == only(node)
            && state.nodes[node].term > log.rank().0
            && !self.weakened(Weakening::SoleVotersAlwaysBid);
        (self.may_campaign(node, &log) && !is_sole_no_more).then_some(())?;
        state.hear(node, term);
        state.nodes[node].voted = true;
        let asked = log.voters().all();
        let mut reign =
            Reign { term, node: node as u8, log, asked, live: true, ..Reign::default() };
        record_vote(&mut reign, node, state.nodes[node].trusted);
        reign.old_votes = self.known_old(state, node);
        state.reigns.push(reign);
        state.reigns.sort_by_key(|reign| (reign.term, reign.node));
        Some(())
    }

    fn vote(&self, state: &mut State, at: usize, node: usize, is_written: bool) -> Option<()> {
        let Reign { term, node: candidate, .. } = state.reigns[at];
        (term >= state.nodes[node].term).then_some(())?;
        state.hear(node, term);
        let again = self.weakened(Weakening::VoteAgainInATerm)
            && state.reigns.iter().any(|old| old.won && (old.term, old.node) == (term, candidate));
        let is_complete = self.would_vote(state, node, &state.reigns[at].log);
        let old = self.known_old(state, node);
        let (voter, reign) = (&mut state.nodes[node], &mut state.reigns[at]);
        if (!voter.voted || again) && is_complete {
            voter.voted = true;
            if reign.live {
                let is_kept = is_written || self.weakened(Weakening::TrustUnwrittenVotes);
                record_vote(reign, node, voter.trusted && is_kept);
                reign.unwritten_votes |= if is_written { 0 } else { only(node) };
                reign.old_votes |= old;
                let is_blank = voter.log.end() == 0 && voter.witnessed == (0, 0);
                reign.blank_votes |= if is_blank { only(node) } else { 0 };
            }
        }
        Some(())
    }

    /// The set of `node`, if an operator would say that it is on an old copy of its disk.
    fn known_old(&self, state: &State, node: usize) -> Set {
        if self.bounds.confirms { state.old_copies & only(node) } else { 0 }
    }

    /// Whether a win by the votes of all would rest on a log that may be too old to know who votes.
    fn is_doubtful(&self, reign: &Reign) -> bool {
        let own = only(reign.node as usize);
        let is_excused = self.weakened(Weakening::BlankVotesAskNobody)
            || (reign.trusted_votes & own != 0
                && self.weakened(Weakening::TrustedCandidatesAskNobody));
        match self.voters(&reign.log).all().count_ones() {
            _ if self.is_wary(reign) && !self.weakened(Weakening::ElectUnwarily) => true,
            // Nothing is committed without a node that is one of two voters, or the only one.
            ..=2 if reign.trusted_votes & own != 0 => false,
            1 => !self.weakened(Weakening::SoleVotersAskNobody),
            _ => reign.blank_votes != 0 && !is_excused,
        }
    }

    /// Whether all that the catalogue lists have answered. With no catalogue, whether an operator could
    /// confirm that no log in this election is an old copy, or a replaced machine's.
    fn is_cleared(&self, state: &State, reign: &Reign) -> bool {
        let voters = reign.log.voters();
        if self.bounds.own_witness
            && voters.incoming == voters.outgoing
            && voters.all().count_ones() == 3
        {
            return true;
        }
        match self.bounds.catalogue {
            true => reign.unheard == Some(0),
            false => reign.votes & !reign.blank_votes & (state.old_copies | self.former) == 0,
        }
    }

    /// A candidate needs a quorum of trusted votes, or the vote of every voter, at most one of
    /// them blank. A vote that is not written counts only beside two that are, and with no change under way.
    fn win(&self, state: &mut State, at: usize) -> Option<()> {
        let reign = &state.reigns[at];
        let is_satisfied = self.satisfies(&state.nodes[reign.node as usize], &reign.log);
        let is_complete =
            is_satisfied && (!self.is_doubtful(reign) || self.is_cleared(state, reign));
        let reign = &mut state.reigns[at];
        let voters = reign.charter.unwrap_or(self.voters(&reign.log));
        let is_recorded = reign.unwritten_votes == 0
            || ((reign.votes & !reign.unwritten_votes).count_ones() >= 2
                && voters.incoming == voters.outgoing)
            || self.weakened(Weakening::OneDiskRecordsATerm);
        let unanimous =
            voters.all() & !reign.votes == 0 && reign.blank_votes.count_ones() <= 1 && is_recorded;
        // An operator says which disks are not old copies.
        let excluded = match self.weakened(Weakening::ConfirmOldDisks) {
            true => 0,
            false => reign.old_votes | self.former,
        };
        let sound = reign.votes & !(reign.blank_votes | reign.unwritten_votes | excluded);
        let is_confirmed = self.bounds.confirms && voters.is_quorum(sound) && is_satisfied;
        let counted = if self.weakened(Weakening::CountUntrustedVotes) {
            reign.votes
        } else {
            reign.trusted_votes
        };
        let is_won = match reign.charter {
            Some(charter) => self.is_relief_won(reign, charter),
            None => (unanimous && is_complete) || voters.is_quorum(counted) || is_confirmed,
        };
        is_won.then_some(())?;
        let vouched = if unanimous {
            Set::MAX
        } else if is_confirmed {
            sound
        } else {
            0
        };
        for node in each(vouched & reign.asked & !reign.trusted_votes) {
            reign.vouch(node, reign.log.end() + 1);
        }
        (reign.votes, reign.trusted_votes, reign.blank_votes) = (0, 0, 0);
        (reign.won, reign.asked, reign.unwritten_votes, reign.old_votes) = (true, 0, 0, 0);
        let (node, charter, changes) = (reign.node as usize, reign.charter.take(), state.changes);
        if charter.is_some() {
            (reign.offered, reign.is_listed) = (0, false);
        }
        let voters = charter.unwrap_or(reign.log.voters());
        state.trust(node);
        propose(state, at, voters);
        state.changes = changes;
        Some(())
    }

    fn append(&self, state: &mut State, at: usize, node: usize, len: u8) -> Option<()> {
        let reign = &state.reigns[at];
        let (term, sent, target) = (reign.term, reign.log.prefix(len), reign.vouched[node]);
        (term >= state.nodes[node].term && self.counts(state, reign, node)).then_some(())?;
        self.may_feed(reign, node, &sent).then_some(())?;
        let committed = reign.log.prefix(reign.vouched_at[node]);
        state.hear(node, term);
        // A candidate that hears its own term's leader gives up too.
        state.depose(node);
        let follower = &mut state.nodes[node];
        if follower.log.rank() < committed.rank() && !self.weakened(Weakening::ReplayUnwitnessed) {
            follower.witnessed = follower.witnessed.max((committed.rank().0, committed.end()));
        }
        if !state.nodes[node].log.holds(&sent) {
            state.nodes[node].log = sent;
        }
        let reign = &mut state.reigns[at];
        if reign.live && len > reign.committed {
            reign.matched[node] = reign.matched[node].max(len);
        }
        if reign.live && len == reign.log.end() && self.bounds.repairs {
            reign.level |= only(node);
        }
        if target > 0 && (len >= target || self.weakened(Weakening::TrustBeforeCatchingUp)) {
            state.trust(node);
        }
        Some(())
    }

    fn commit(&self, state: &mut State, at: usize) -> Option<()> {
        let reign = &mut state.reigns[at];
        let holders = |len: u8| -> Set {
            let others = each(Set::MAX).filter(|&node| reign.matched[node] >= len);
            others.map(only).sum::<Set>() | only(reign.node as usize)
        };
        let len = (reign.committed + 1..=reign.log.end())
            .rfind(|&len| self.voters(&reign.log).is_quorum(holders(len)))?;
        let committed = reign.log.prefix(len);
        (committed.rank().0 == reign.term).then_some(())?;
        (reign.committed, reign.is_established) = (len, self.bounds.reliefs);
        reign
            .matched
            .iter_mut()
            .filter(|matched| **matched <= len)
            .for_each(|matched| *matched = 0);
        if committed.holds(&state.saved) {
            state.saved = committed;
        } else if !state.saved.holds(&committed) {
            state.diverged = true;
        }
        Some(())
    }

    /// A leader vouches for a node once every other voter has confirmed it.
    fn vouch(&self, state: &mut State, at: usize, node: usize) -> Option<()> {
        let reign = &state.reigns[at];
        (!state.nodes[node].trusted && reign.vouched[node] == 0).then_some(())?;
        let (voters, confirmers) = (self.voters(&reign.log), self.confirmers(state, reign));
        let is_settled = voters.incoming & voters.outgoing & only(node) != 0;
        (!(is_settled && self.is_wary(reign)) || self.weakened(Weakening::VouchUnwarily))
            .then_some(())?;
        let confirmed = if self.weakened(Weakening::VouchOnAMajority) {
            voters.is_quorum(confirmers | only(node))
        } else {
            voters.all() & !only(node) & !confirmers == 0
        };
        confirmed.then_some(())?;
        let (term, len) = (reign.term, reign.log.end());
        state.reigns[at].vouch(node, len);
        state.reigns[at].level &= !only(node);
        if self.bounds.confirms {
            // Only that rule needs these two: a leader forgets what an earlier start acknowledged, and
            // a candidate that echoes its own term's leader gives up.
            state.reigns[at].matched[node] = 0;
            let leader = only(state.reigns[at].node as usize);
            each(voters.all() & confirmers & !only(node) & !leader).for_each(|it| state.depose(it));
        }
        each(voters.all() & confirmers & !only(node)).for_each(|voter| state.hear(voter, term));
        Some(())
    }
}

fn record_vote(reign: &mut Reign, node: usize, trusted: bool) {
    reign.votes |= only(node);
    reign.trusted_votes |= if trusted { only(node) } else { 0 };
}

fn propose(state: &mut State, at: usize, voters: Voters) {
    let reign = &mut state.reigns[at];
    let before = reign.log.voters();
    let is_settling = before.incoming != before.outgoing;
    state.changes += u8::from(!is_settling && voters != before);
    reign.level = 0;
    reign.log.0.push(Entry { term: reign.term, voters });
    state.nodes[reign.node as usize].log = reign.log.clone();
}

/// Every log that `node` may once have had: the start of any leader's log, no later than its own.
fn older_logs(state: &State, node: usize) -> impl Iterator<Item = Log> {
    let leaders = state.reigns.iter().filter(|reign| reign.won);
    let starts = leaders.flat_map(|reign| {
        let own = (1..=reign.log.end()).map(|len| reign.log.prefix(len));
        own.filter(|log| log.rank().0 == reign.term)
    });
    starts.filter(move |log| log.rank() <= state.nodes[node].log.rank()).chain([Log::default()])
}
