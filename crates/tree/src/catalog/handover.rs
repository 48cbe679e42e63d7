//! The clients of one copy of a range, on their way to the store that takes the range over.
//!
//! They are in the table of clients under names that begin with the copy's number. So a retry that
//! follows its range gets the `seq` and root that it first got.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardroot_types::Outcome;

use super::receipts::Entry;
use super::{Client, Clients, Trace};
use crate::format::Digest;
use crate::{Receipt, Scope, Seq};

/// A piece has up to this many receipts, clients and traces, and so a few hundred kilobytes.
const PIECE: usize = 2048;
/// A retired store leaves its latest clients to another. More would push out that one's own.
const BEQUEATHED: usize = 8192;

/// How a commit that saved nothing ended: its client's name in the copy, its number, and its digest.
pub type Unsaved = (Bytes, u64, Outcome, Digest);

/// A piece of what one store remembers of a copy's clients, for a commit of another to carry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handover {
    copy: u32,
    /// All that the store has of the copy's clients goes.
    forgets: bool,
    clients: Vec<Handed>,
    traces: Vec<Trace>,
    /// These go from memory to memory, and no record has them.
    #[serde(skip)]
    pub unsaved: Vec<Unsaved>,
}

/// A [`Client`], with some of its receipts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Handed {
    name: Bytes,
    first: u64,
    highest: u64,
    floor: u64,
    /// The number of the receipt before these, which an earlier piece had.
    follows: Option<u64>,
    receipts: Vec<Entry>,
}

impl Handover {
    /// One that makes a store forget the clients of `copy`, which it must never serve again.
    pub fn forgetting(copy: u32) -> Self {
        Self { copy, forgets: true, ..Self::default() }
    }

    /// The copy whose clients it changes.
    pub fn copy(&self) -> u32 {
        self.copy
    }

    /// The highest `seq` that its receipts name, or 0.
    pub fn last_seq(&self) -> Seq {
        let lasts = self.clients.iter().filter_map(|client| client.receipts.last());
        lasts.map(|(_, receipt, _)| receipt.root_seq).max().unwrap_or(0)
    }

    /// Adds `verdicts`, each with the `seq` that it was decided at, to the `pieces` for `copy`. They hold at `seq`.
    pub fn add_unsaved(pieces: &mut Vec<Self>, copy: u32, verdicts: Vec<(Seq, Unsaved)>, seq: Seq) {
        // Those decided at `seq` go again in each round until it rises, as it does with the seal.
        let due = verdicts.partition_point(|it| it.0 < seq) + PIECE;
        for (at, (_, verdict)) in verdicts.into_iter().take(due).enumerate() {
            if pieces.len() == at / PIECE {
                pieces.push(Self { copy, ..Self::default() });
            }
            pieces[at / PIECE].unsaved.push(verdict);
        }
    }

    /// The bytes that it takes in a record.
    pub fn bytes(&self) -> usize {
        postcard::experimental::serialized_size(self).expect("it always serializes")
    }
}

impl Clients {
    /// What makes the clients of copy `to` in another store those of copy `from` here, given that it
    /// has taken in all that this gave at the start of `seqs`. This table holds at their end.
    ///
    /// From and to [`Scope::STAYS`], it gives the clients that no move takes along. The other store only
    /// looks up their receipts, under [other names](Scope::inherited_name).
    pub fn hand_over(&self, from: u32, to: u32, seqs: Range<Seq>) -> Vec<Handover> {
        let (blank, after) = (|| Handover { copy: to, ..Handover::default() }, seqs.start);
        let traces = self.traces.added(from, seqs).into_iter().flat_map(|page| page.chunks(PIECE));
        let mut pieces =
            Vec::from_iter(traces.map(|it| Handover { traces: it.to_vec(), ..blank() }));
        let mut room = 0;
        let clients =
            if from == Scope::STAYS { self.bequest() } else { self.of_copy(from).collect() };
        for (name, client) in clients.into_iter().filter(|(_, client)| client.last_seq > after) {
            for handed in client.in_pieces(name, if client.arrived > after { 0 } else { after }) {
                let size = handed.receipts.len().max(1);
                if size > room {
                    pieces.push(blank());
                    room = PIECE;
                }
                room -= size;
                pieces.last_mut().expect("it has room").clients.push(handed);
            }
        }
        pieces
    }

    /// Whether `receipt`, which is one of `client`'s, came from another copy.
    pub fn was_handed_over(&self, client: &[u8], receipt: &Receipt) -> bool {
        self.get(client).is_some_and(|client| receipt.root_seq < client.arrived)
    }

    /// Takes in a piece that the batch which ends at `seq` carried.
    pub(super) fn take_over(&mut self, piece: &Handover, seq: Seq) {
        let copy = piece.copy;
        if piece.forgets {
            self.traces.forget(copy);
        }
        self.traces.add_at(seq, Some(copy), piece.traces.clone());
        if piece.forgets || !piece.traces.is_empty() {
            // The source dropped these after it had handed them over, and they had gone on.
            let is_outdated = |name, it: &Client| {
                it.highest.checked_add(1).is_some_and(|next| self.traces.covers(name, next))
            };
            let gone =
                self.of_copy(copy).filter(|&(name, it)| piece.forgets || is_outdated(name, it));
            for name in Vec::from_iter(gone.map(|(name, _)| name.clone())) {
                self.remove(&name);
            }
        }
        for Handed { name, first, highest, floor, follows, receipts } in &piece.clients {
            let is_inherited = copy == Scope::STAYS;
            let name =
                if is_inherited { Scope::inherited_name(name) } else { Scope::name(copy, name) };
            let earlier = self.remove(&name).filter(|_| follows.is_some());
            let mut client = earlier.map(Arc::unwrap_or_clone).unwrap_or_else(|| {
                // If this store has dropped the earlier receipts, a trace speaks for those.
                Client::new(is_inherited, follows.map_or(*first, |last| last.saturating_add(1)))
            });
            (client.highest, client.last_seq, client.arrived) = (*highest, seq, seq);
            let known = client.receipts.len().checked_sub(1).and_then(|at| client.receipts.get(at));
            let known = known.map(|it| it.0);
            for &entry in receipts.iter().filter(|it| Some(it.0) > known) {
                client.receipts.push(entry);
            }
            let floor = client.floor.max(*floor);
            client.receipts.drop_oldest(client.receipts.partition_point(|it| it.0 < floor));
            client.floor = floor;
            self.insert(name, client);
        }
    }

    fn bequest(&self) -> Vec<(&Bytes, &Client)> {
        let staying = self.all().filter(|(name, _)| Scope::split(name).0.is_none());
        let mut clients = Vec::from_iter(staying.map(|(name, client)| (name, &**client)));
        clients.sort_by_key(|(_, client)| Reverse(client.last_seq));
        clients.truncate(BEQUEATHED);
        clients
    }

    pub(super) fn of_copy(&self, copy: u32) -> impl Iterator<Item = (&Bytes, &Client)> {
        let prefix = Scope::name(copy, b"");
        self.pages().iter().flatten().flat_map(move |page| {
            let (prefix, from_there) = (prefix.clone(), page.range(prefix.clone()..));
            let own = from_there.take_while(move |(name, _)| name.starts_with(&prefix));
            own.map(|(name, client)| (name, &**client))
        })
    }
}

impl Client {
    /// With its receipts of commits after `after`. There is at least one piece.
    fn in_pieces(&self, name: &Bytes, after: Seq) -> impl Iterator<Item = Handed> {
        let Self { first, highest, floor, ref receipts, .. } = *self;
        let name = name.slice_ref(Scope::split(name).1);
        let start = receipts.partition_point(|(_, receipt, _)| receipt.seq <= after);
        (start..receipts.len().max(start + 1)).step_by(PIECE).map(move |start| Handed {
            name: name.clone(),
            first,
            highest,
            floor,
            follows: start.checked_sub(1).and_then(|at| receipts.get(at)).map(|it| it.0),
            receipts: (start..start + PIECE).map_while(|at| receipts.get(at)).copied().collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::catalog::Forgotten;
    use crate::format::Digest;
    use crate::format::batch::{ClientCommits, Identified, Summary};
    use crate::{Head, Identity};

    #[derive(Default)]
    struct Table(Clients, Seq);

    #[derive(Debug, PartialEq)]
    enum Known {
        Saved(Seq),
        Unsaved,
        Forgotten,
    }

    impl Table {
        fn apply(&mut self, clients: Vec<ClientCommits>, handovers: Vec<Handover>) {
            self.1 += 1;
            let head = Head { seq: self.1, ..Head::default() };
            let summary = Summary { head, commits: 1, clients, handovers, ..Summary::default() };
            self.0.apply(&summary, &mut Forgotten::default());
        }

        fn save(&mut self, name: Bytes, number: u64) -> Seq {
            let commits = vec![Identified {
                number,
                place: 0,
                digest: Digest::UNKNOWN,
                ahead: <_>::default(),
            }];
            self.apply(
                vec![ClientCommits { commits, ..ClientCommits::used(name, 0, false) }],
                vec![],
            );
            self.1
        }

        /// Others push out every client so far.
        fn crowd(&mut self) {
            (0..140_000).for_each(|_| _ = self.save(self.1.to_string().into(), 1));
        }

        fn take(&mut self, source: &Table, after: Seq) -> Seq {
            source
                .0
                .hand_over(1, 2, after..source.1)
                .into_iter()
                .for_each(|it| self.apply(vec![], vec![it]));
            source.1
        }

        fn knows(&self, name: &str, number: u64) -> Known {
            let id = Identity::new(of(2, name), number);
            match self.0.receipt(&id) {
                Some((receipt, _)) => Known::Saved(receipt.seq),
                None if self.0.would_remember(&id, &Forgotten::default()) => Known::Unsaved,
                None => Known::Forgotten,
            }
        }
    }

    fn of(copy: u32, name: &str) -> Bytes {
        Scope::name(copy, name.as_bytes())
    }

    #[test]
    fn a_long_list_goes_in_pieces_and_a_second_pass_has_only_what_changed() {
        let (mut source, mut target) = (Table::default(), Table::default());
        (1..=5000).for_each(|number| _ = source.save(of(1, "a"), 2 * number));
        source.save(of(11, "b"), 1);
        let first = target.take(&source, 0);
        assert_eq!(target.1, 3);
        let last = source.save(of(1, "a"), 20_000);
        assert!(source.0.hand_over(1, 2, first..last)[0].bytes() < 100);
        (0..2).for_each(|_| _ = target.take(&source, first));
        assert!((1..=5000).all(|number| target.knows("a", 2 * number) == Known::Saved(number)));
        assert_eq!(target.knows("a", 20_000), Known::Saved(last));
        assert!(
            [("a", 3), ("b", 1)].iter().all(|&(name, n)| target.knows(name, n) == Known::Unsaved)
        );
    }

    #[test]
    fn no_saved_commit_passes_for_unsaved_whichever_store_drops_its_client_meanwhile() {
        for (source_drops, comes_back) in [(true, false), (true, true), (false, true)] {
            let (mut source, mut target) = (Table::default(), Table::default());
            source.save(of(1, "a"), 1);
            let first = target.take(&source, 0);
            source.save(of(1, "a"), 2);
            if source_drops { &mut source } else { &mut target }.crowd();
            let last = comes_back.then(|| source.save(of(1, "a"), 3));
            target.take(&source, first);
            assert!((1..=2).all(|number| target.knows("a", number) != Known::Unsaved));
            assert_eq!(target.knows("a", 3), last.map_or(Known::Unsaved, Known::Saved));
            assert_eq!(target.0.highest(&of(2, "a")), last.map(|_| 3));
            assert_eq!(
                target.knows("7", 1),
                Known::Unsaved,
                "a plain client's trace is not its own"
            );

            target.apply(vec![], vec![Handover::forgetting(2)]);
            assert_eq!(target.0.hand_over(2, 3, 0..target.1), []);
        }
    }

    #[test]
    fn many_pieces_of_one_range_take_the_room_of_its_names_once() {
        const NAMES: u32 = 60_000;
        let (mut source, mut target) = (Table::default(), Table::default());
        [&mut source, &mut target].into_iter().for_each(|it| it.0.fit(0));
        (0..NAMES).for_each(|name| _ = source.save(of(1, &name.to_string()), 1));
        for copy in 2..22 {
            source.save(of(1, &format!("new in {copy}")), 1);
            for piece in source.0.hand_over(1, copy, 0..source.1) {
                target.apply(vec![], vec![piece]);
            }
        }
        let count = target.0.traces.count();
        assert!(count < 2 * NAMES as usize, "{count}");
        for (copy, name) in (2..22).flat_map(|it| (0..NAMES).step_by(97).map(move |n| (it, n))) {
            let id = Identity::new(of(copy, &name.to_string()), 1);
            let is_unsaved = target.0.receipt(&id).is_none()
                && target.0.would_remember(&id, &Forgotten::default());
            assert!(!is_unsaved, "{copy} {name}");
        }
    }

    #[test]
    fn a_later_round_has_only_the_new_traces() {
        let mut source = Table::default();
        let mut traces_after = |names: usize| {
            let after = source.1;
            (0..names).for_each(|_| _ = source.save(of(1, &source.1.to_string()), 1));
            source
                .0
                .hand_over(1, 2, after..source.1)
                .iter()
                .map(|it| it.traces.len())
                .sum::<usize>()
        };
        assert_eq!([150_000, 0, 1, 16_384].map(&mut traces_after), [32_770, 0, 0, 16_385]);
    }

    #[test]
    fn receipts_are_shed_in_the_order_that_they_arrived() {
        let (mut source, mut target) = (Table::default(), Table::default());
        (1..=3).for_each(|number| _ = source.save(of(1, "a"), number));
        (0..500_000).for_each(|number| _ = target.save(of(2, "busy"), number));
        target.take(&source, 0);
        (500_000..530_000).for_each(|number| _ = target.save(of(2, "busy"), number));
        assert_eq!(
            [target.knows("busy", 0), target.knows("a", 1)],
            [Known::Forgotten, Known::Saved(1)]
        );
    }
}
