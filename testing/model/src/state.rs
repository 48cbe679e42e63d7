//! What the model remembers.

use arrayvec::ArrayVec;

/// The most nodes in a model.
pub const NODES: usize = 5;

/// A set of nodes, one bit each.
pub type Set = u8;

/// The set that holds only `node`.
pub fn only(node: usize) -> Set {
    1 << node
}

/// The nodes in `set`.
pub fn each(set: Set) -> impl Iterator<Item = usize> {
    (0..NODES).filter(move |&node| set & only(node) != 0)
}

/// Who votes. A node obeys the last one in its log, committed or not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Voters {
    /// The voters.
    pub incoming: Set,
    /// The voters before a change that is under way. Otherwise the same as `incoming`.
    pub outgoing: Set,
    /// The first entry of a [swap](Self::is_swap) was committed, and this is a later one.
    pub is_sealed: bool,
    /// Whether one of two voters may go on with a learner.
    pub relief: Relief,
}

/// What a log says of reliefs. It changes by one step in each entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Relief {
    /// No voter has begun one.
    #[default]
    Barred,
    /// This log allows none, but the other voter's may.
    Watched,
    /// Either voter may begin one.
    Allowed,
}

impl Voters {
    /// `set`, with no change under way.
    pub fn settled(set: Set) -> Self {
        Self { incoming: set, outgoing: set, ..Self::default() }
    }

    /// Whether one node is taking the place of another, so that four vote.
    pub fn is_swap(self) -> bool {
        self.incoming & !self.outgoing != 0 && self.outgoing & !self.incoming != 0
    }

    /// Those that may bid.
    pub fn candidates(self) -> Set {
        if self.is_sealed { self.incoming } else { self.all() }
    }

    /// The voters of both halves.
    pub fn all(self) -> Set {
        self.incoming | self.outgoing
    }

    /// Whether `set` holds a majority of both halves.
    pub fn is_quorum(self, set: Set) -> bool {
        let majority = |half: Set| (half & set).count_ones() * 2 > half.count_ones();
        majority(self.incoming) && majority(self.outgoing)
    }
}

/// An entry of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Entry {
    /// The term that it was made in.
    pub term: u8,
    /// Who votes from here on.
    pub voters: Voters,
}

/// A log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Log(pub ArrayVec<Entry, 11>);

impl Log {
    /// The last entry's term and the length: a greater value is a more complete log.
    pub fn rank(&self) -> (u8, usize) {
        (self.0.last().map_or(0, |entry| entry.term), self.0.len())
    }

    /// Who votes. Nobody, on an empty disk.
    pub fn voters(&self) -> Voters {
        self.0.last().map(|entry| entry.voters).unwrap_or_default()
    }

    /// The first `len` entries.
    pub fn prefix(&self, len: u8) -> Log {
        Log(self.0[..len as usize].iter().copied().collect())
    }

    /// Adds entries of the first term.
    pub fn extend(&mut self, voters: [Voters; 2]) {
        self.0.extend(voters.map(|voters| Entry { term: 1, voters }));
    }

    /// Whether it starts with all of `other`.
    pub fn holds(&self, other: &Log) -> bool {
        self.0.starts_with(&other.0)
    }

    /// How many of its entries it shows to be committed: a change of voters waits for all before it,
    /// unless it is a relief.
    pub fn before_last_change(&self) -> u8 {
        let is_change = |[old, new]: [Voters; 2]| old != new && new.outgoing & !old.all() == 0;
        let change =
            self.0.windows(2).rposition(|pair| is_change([pair[0].voters, pair[1].voters]));
        change.map_or(0, |at| at as u8 + 1)
    }

    /// How many entries it has.
    pub fn end(&self) -> u8 {
        self.0.len() as u8
    }
}

/// One node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Node {
    /// The highest term that it remembers.
    pub term: u8,
    /// The term on its disk, if that has hung and is behind.
    pub written: Option<u8>,
    /// Whether its vote in that term is spent.
    pub voted: bool,
    /// Whether it has caught up since it last started.
    pub trusted: bool,
    /// Its log.
    pub log: Log,
    /// The [rank](Log::rank) of what was committed when it last began to catch up.
    pub witnessed: (u8, u8),
}

/// One node's bid for a term, and its time as leader if it wins.
///
/// It also stands for the network. Whatever a candidate or leader ever sent can be read from here
/// at any later time, any number of times or never. Replies land at once, and acting on them is a
/// step of its own that can come any time later, which is the same as delaying them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Reign {
    /// The term.
    pub term: u8,
    /// The candidate or leader.
    pub node: u8,
    /// Its log.
    pub log: Log,
    /// Whether it won.
    pub won: bool,
    /// Whether it has committed an entry, if reliefs are modelled.
    pub is_established: bool,
    /// False once the node has restarted or seen a higher term. Only its messages are left.
    pub live: bool,
    /// Who voted for it.
    pub votes: Set,
    /// Those of them that were trusted when they did.
    pub trusted_votes: Set,
    /// Those of them that held nothing.
    pub blank_votes: Set,
    /// Those of them that were on an old copy, if an operator is to say so.
    pub old_votes: Set,
    /// Those of them that had not written the term.
    pub unwritten_votes: Set,
    /// The nodes that have not restarted since the bid began. It asks only those starts.
    pub asked: Set,
    /// How many entries each node has acknowledged.
    pub matched: [u8; NODES],
    /// The nodes that have acknowledged its whole log, since it last vouched for them or had them repaired.
    pub level: Set,
    /// How many entries it knows to be committed.
    pub committed: u8,
    /// For each node's present start, how many entries it must hold to be trusted; 0 if not told.
    pub vouched: [u8; NODES],
    /// How many entries it knew to be committed when it told each that.
    pub vouched_at: [u8; NODES],
    /// The last list of voters that it has sent to the catalogue.
    pub offered: Set,
    /// Whether the catalogue has taken that.
    pub is_listed: bool,
    /// Once a candidate has read the list: those on it that neither vote by its log nor have answered.
    pub unheard: Option<Set>,
    /// Those of them that have not restarted since.
    pub canvassed: Set,
    /// In a relief, until it is won: who is to vote.
    pub charter: Option<Voters>,
}

impl Reign {
    /// Tells `node` to hold `len` entries.
    pub fn vouch(&mut self, node: usize, len: u8) {
        self.vouched[node] = len;
        self.vouched_at[node] = self.committed.max(self.log.before_last_change());
    }

    fn forget_vouch(&mut self, node: usize) {
        (self.vouched[node], self.vouched_at[node]) = (0, 0);
    }
}

/// The whole system.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// The nodes.
    pub nodes: ArrayVec<Node, NODES>,
    /// Every bid so far, by term and node.
    pub reigns: Vec<Reign>,
    /// The longest log that any leader has committed.
    pub saved: Log,
    /// The nodes that came back with an old or empty disk, and are not trusted yet.
    pub lost: Set,
    /// Those of them whose disk was not empty.
    pub old_copies: Set,
    /// The voters that the catalogue lists, and the term of the leader that said so.
    pub listed: (Set, u8),
    /// If that list is a relief's: its node, and the length of its log.
    pub reliever: Option<(u8, u8)>,
    /// Restarts so far.
    pub restarts: u8,
    /// Changes of voters begun so far.
    pub changes: u8,
    /// Whether two leaders have committed different entries at one index.
    pub diverged: bool,
}

impl State {
    /// `nodes` trusted nodes with one log, led by node 0, of which `voters` vote.
    pub fn healthy(nodes: usize, voters: Voters) -> Self {
        let log = Log([Entry { term: 1, voters }].into_iter().collect());
        let node =
            Node { term: 1, voted: true, trusted: true, log: log.clone(), ..Node::default() };
        let leader = Reign {
            term: 1,
            log: log.clone(),
            won: true,
            live: true,
            committed: 1,
            is_established: voters.relief != Relief::Barred,
            ..Reign::default()
        };
        let nodes = std::iter::repeat_n(node, nodes).collect();
        Self {
            nodes,
            reigns: vec![leader],
            saved: log,
            listed: (voters.all(), 1),
            ..Self::default()
        }
    }

    /// Node 3 leads node 0. Node 1 was replaced while it was dead, and still has its log. Node 2 was
    /// replaced later, and has been emptied.
    pub fn succeeded() -> Self {
        let mut state = Self::healthy(4, Voters::settled(0b0111));
        state.nodes[1].trusted = false;
        state.nodes[2] = Node::default();
        let log = &mut state.saved;
        for incoming in [0b0101, 0b1101, 0b1001] {
            let steps = [Voters { incoming, ..log.voters() }, Voters::settled(incoming)];
            log.extend(steps);
        }
        (state.nodes[0].log, state.nodes[3].log) = (log.clone(), log.clone());
        let leader = &mut state.reigns[0];
        (leader.node, leader.log, leader.committed) = (3, log.clone(), log.end());
        state.listed.0 = log.voters().all();
        state
    }

    /// Ends what `node` was bidding for or leading. Its messages stay in the network.
    pub fn depose(&mut self, node: usize) {
        for reign in self.reigns.iter_mut().filter(|reign| reign.node as usize == node) {
            let Reign { term, node, won, asked, vouched, vouched_at, .. } = *reign;
            let (log, offered, charter) = (reign.log.clone(), reign.offered, reign.charter);
            let is_established = reign.is_established;
            let sent = Reign { log, offered, charter, is_established, ..Reign::default() };
            *reign = Reign { term, node, won, asked, vouched, vouched_at, ..sent };
        }
    }

    /// Tells `node` of `term`, which it writes.
    pub fn hear(&mut self, node: usize, term: u8) {
        self.nodes[node].written = None;
        if term > self.nodes[node].term {
            self.nodes[node].term = term;
            self.nodes[node].voted = false;
            self.depose(node);
        }
    }

    /// Makes `node` trusted. Its disk no longer counts as lost.
    pub fn trust(&mut self, node: usize) {
        self.nodes[node].trusted = true;
        self.nodes[node].voted = true;
        self.lost &= !only(node);
        self.old_copies &= !only(node);
        self.reigns.iter_mut().for_each(|reign| reign.forget_vouch(node));
    }

    /// Starts `node` again, untrusted. Messages for its earlier start no longer reach it.
    pub fn restart(&mut self, node: usize) {
        self.depose(node);
        let Node { term, written, trusted, voted, .. } = &mut self.nodes[node];
        (*term, *trusted, *voted) = (written.take().unwrap_or(*term), false, true);
        for reign in &mut self.reigns {
            reign.forget_vouch(node);
            reign.asked &= !only(node);
            reign.canvassed &= !only(node);
        }
    }
}
