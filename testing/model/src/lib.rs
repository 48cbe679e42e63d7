//! A model of the rules that replication adds to Raft, checked over every order of events.
//!
//! It has votes, delayed and repeated messages, restarts with the same, an old or an empty disk,
//! repairs, changes of voters from one voter on, machines that were replaced, the catalogue, and reliefs.
//! `docs/internals/replication.md` states the rules. Each [`Weakening`] drops one, to show
//! that the rule is needed and that the checks can fail.

mod relief;
mod rules;
mod state;

use stateright::{Checker, HasDiscoveries, Model, Property};

pub use rules::Step;
pub use state::{Relief, Set, State, Voters, only};

/// How much may happen in one history.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Bounds {
    /// Bids for leadership.
    #[arg(long, default_value_t = 2)]
    pub campaigns: u8,
    /// Restarts, each with the same, an old or an empty disk.
    #[arg(long, default_value_t = 2)]
    pub restarts: u8,
    /// Promotions and demotions.
    #[arg(long, default_value_t = 1)]
    pub changes: u8,
    /// A leader takes commits while its log is shorter than this.
    #[arg(long, default_value_t = 2)]
    pub commit_below: u8,
    /// A restart may also end a repair, which drops any part of the log.
    #[arg(long)]
    pub repairs: bool,
    /// A node may vote before it has written the term, and forget that when it restarts.
    #[arg(long)]
    pub hangs: bool,
    /// A doubtful election asks the catalogue of voters, and not an operator.
    #[arg(long)]
    pub catalogue: bool,
    /// One of two voters may go on with a learner in the other's place.
    #[arg(long, requires = "catalogue")]
    pub reliefs: bool,
    /// A quorum elects whose disks an operator says are not old copies.
    #[arg(long)]
    pub confirms: bool,
    /// Three settled voters need no such word in a doubtful election, as in the catalogue itself.
    #[arg(long, conflicts_with = "catalogue")]
    pub own_witness: bool,
}

/// A rule to drop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Weakening {
    /// Plain Raft: a node that starts believes its disk.
    TrustTheDisk,
    /// A leader counts a node that nobody has vouched for.
    CountUntrustedAcks,
    /// Any majority elects, trusted or not.
    CountUntrustedVotes,
    /// A vote that is not on its voter's disk counts as a trusted one.
    TrustUnwrittenVotes,
    /// Such a vote counts though no other voter but the candidate has written the term.
    OneDiskRecordsATerm,
    /// A leader vouches for a node with that node as part of its majority.
    VouchOnAMajority,
    /// A node is trusted as soon as it is vouched for.
    TrustBeforeCatchingUp,
    /// As in Raft, a voter repeats its vote for the same node in the same term.
    VoteAgainInATerm,
    /// A node votes in an election that began before it started.
    VoteInAnEarlierElection,
    /// During a change, only the new voters are asked.
    NewVotersOnly,
    /// A learner may lead if every voter agrees.
    LearnersCampaign,
    /// A node that is being swapped out bids after the seal too.
    SwappedVotersCampaign,
    /// A demoted node refuses its vote to any log less complete than its own.
    LearnersAskTooMuch,
    /// A node whose log names only itself as a voter bids, though it has heard of a later term.
    SoleVotersAlwaysBid,
    /// A node is repaired before a quorum holds its log without it.
    RepairAtOnce,
    /// An election ignores what a repaired voter knew to be committed.
    IgnoreWitnesses,
    /// A node takes entries without first recording how far its leader had committed.
    ReplayUnwitnessed,
    /// A sole voter that has restarted asks nobody.
    SoleVotersAskNobody,
    /// Nor does a candidate that needs the vote of an empty disk.
    BlankVotesAskNobody,
    /// Such a candidate asks only if it is untrusted.
    TrustedCandidatesAskNobody,
    /// A leader promotes a node that the catalogue does not list.
    PromoteUnlisted,
    /// A leader takes a node off the list before its demotion is saved.
    UnlistEarly,
    /// The catalogue takes the list of an earlier term's leader.
    UnfencedLists,
    /// Any answer from a listed node will do, whatever its log holds.
    AnyAnswerWillDo,
    /// A voter that has restarted begins a relief.
    RelieveUntrusted,
    /// One begins though its log does not allow that.
    RelieveUnannounced,
    /// One wins before the catalogue has its list.
    RelieveUnlisted,
    /// The catalogue takes the list of one node's relief in place of the other's.
    RivalReliefs,
    /// One entry allows reliefs, or ends the watch for them.
    SuddenReliefs,
    /// A leader vouches for a voter that may have forgotten a relief.
    VouchUnwarily,
    /// An election with such a voter asks nobody.
    ElectUnwarily,
    /// It takes the answer of a learner that has voted in its term, or a later one.
    AnyTermWillDo,
    /// A relieved voter is sent the entry that says so, before that is committed.
    FeedTheRelieved,
    /// An operator confirms a disk that is an old copy.
    ConfirmOldDisks,
    /// Not a rule but the assumption: a second disk is lost before the first has caught up.
    TwoDisksLost,
}

/// One partition, to be explored from `start`.
#[derive(Clone, Debug)]
pub struct Partition {
    /// The first state.
    pub start: State,
    /// Nodes that take no step.
    pub down: Set,
    /// Nodes that were replaced. Only a log that still names them as voters calls on them.
    pub former: Set,
    /// How much may happen.
    pub bounds: Bounds,
    /// The rule to drop, if any.
    pub weakening: Option<Weakening>,
}

/// What an exploration found.
#[derive(Debug)]
pub struct Report {
    /// Distinct states visited.
    pub states: usize,
    /// A property that failed, and the steps that lead there.
    pub failure: Option<(&'static str, Vec<Step>)>,
    /// Whether any history saved a new entry.
    pub saves: bool,
}

const SAVES: &str = "a new entry is saved";

impl Partition {
    /// A healthy partition of `nodes`, of which the first `voters` vote.
    pub fn new(nodes: usize, voters: usize, bounds: Bounds) -> Self {
        let relief = if bounds.reliefs && voters == 2 { Relief::Allowed } else { Relief::Barred };
        let start = State::healthy(nodes, Voters { relief, ..Voters::settled(only(voters) - 1) });
        Self { start, down: 0, former: 0, bounds, weakening: None }
    }

    /// A partition whose first machines have been [replaced](State::succeeded), and still run.
    pub fn succeeded(bounds: Bounds) -> Self {
        Self { start: State::succeeded(), former: only(1) | only(2), ..Self::new(4, 3, bounds) }
    }

    /// Visits every state within the bounds, or stops at the first failure.
    pub fn explore(self, threads: usize) -> Report {
        let checker = self.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
        let checker = checker.spawn_dfs().join();
        let mut found = checker.discoveries();
        let saves = found.remove(SAVES).is_some();
        let failure = found.into_iter().next().map(|(name, path)| (name, path.into_actions()));
        Report { states: checker.unique_state_count(), failure, saves }
    }

    fn one_leader_a_term(&self, state: &State) -> bool {
        state.reigns.iter().filter(|reign| reign.won).is_sorted_by(|a, b| a.term < b.term)
    }

    /// Only a leader that holds everything saved can be confirmed, so reads are never stale.
    fn confirmed_leaders_are_complete(&self, state: &State) -> bool {
        state.reigns.iter().filter(|reign| reign.live && reign.won).all(|reign| {
            reign.log.holds(&state.saved)
                || !self.voters(&reign.log).is_quorum(self.confirmers(state, reign))
        })
    }

    /// Nor does it lack anything that a node has witnessed.
    fn witnesses_are_right(&self, state: &State) -> bool {
        state.nodes.iter().all(|node| node.witnessed <= (state.saved.rank().0, state.saved.end()))
    }

    /// With every node running, some node would get the vote of all its voters, and of all that are listed.
    fn someone_can_win(&self, state: &State) -> bool {
        state.nodes.iter().enumerate().any(|(id, node)| {
            let agrees = |at| self.would_vote(state, at, &node.log);
            let listed = if self.bounds.catalogue { state.listed.0 } else { 0 };
            self.may_campaign(id, &node.log)
                && state::each(self.voters(&node.log).all() | listed).all(agrees)
        })
    }
}

impl Model for Partition {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![self.start.clone()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        self.steps(state, steps);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        self.take(state, step)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("saved entries never change", |_, state: &State| !state.diverged),
            Property::always("one leader a term", Self::one_leader_a_term),
            Property::always(
                "a confirmed leader is complete",
                Self::confirmed_leaders_are_complete,
            ),
            Property::always("what is witnessed is saved", Self::witnesses_are_right),
            Property::always("someone can win", Self::someone_can_win),
            Property::sometimes(SAVES, |model: &Self, state: &State| {
                state.saved != model.start.saved
            }),
        ]
    }
}
