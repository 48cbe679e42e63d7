//! What each client has saved, so that a retry applies once and gets its original receipt.
//!
//! The table is bounded, and forgetting is always safe: a retry that it can no longer judge is
//! answered *unknown*, never run again and never called refused. A new client must not be taken for
//! a dropped one. One that sends `since` proves that itself; the others leave [`Traces`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Pages;
use super::receipts::{Entry, Receipts};
use super::traces::{Trace, Traces};
use crate::format::batch::Summary;
use crate::format::{Digest, checksum};
use crate::{Identity, Receipt, Scope, Seq};

const PAGES: usize = 256;
/// Twice the commits that a store holds in flight, so a client that settles never loses one.
const CLIENT_RECEIPTS: usize = 1 << 18;
const ALL_RECEIPTS: usize = 1 << 19;
/// Clients that do not send `since`, and clients that do. The second kind comes and goes with
/// every process, and must not push out the first.
const CLIENTS: [usize; 2] = [1 << 17, 1 << 15];
/// The least memory budget that has room for all of those. A checkpoint can hold them a second time.
const FULL_BUDGET: u64 = 512 << 20;
/// A smaller one has that many quarters of the receipts, and of the clients that send no `since`.
const QUARTERS: usize = 4;
const _: () = assert!(
    CLIENTS[0] / QUARTERS + CLIENTS[1] <= ALL_RECEIPTS / QUARTERS / 2,
    "each can keep its last receipt"
);

/// All remembered clients.
#[derive(Clone)]
pub struct Clients {
    pages: Pages<BTreeMap<Bytes, Arc<Client>>>,
    receipts: usize,
    /// Indexed by `transient`.
    counts: [usize; 2],
    /// How much of the limits applies. It is not stored: copies may differ, since forgetting is safe.
    pub(crate) quarters: usize,
    /// For each kind, as in `counts`. It is not stored either.
    silent: [Silent; 2],
    /// What is left of the clients that were dropped.
    pub traces: Traces,
}

/// The clients that are the next to be dropped.
#[derive(Clone, Default)]
struct Silent {
    /// The greatest `last_seq` and name among them. One that speaks again is no longer among them.
    through: (Seq, Bytes),
    /// The copies that still have them.
    copies: BTreeSet<Option<u32>>,
}

/// One client's saved commits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Client {
    /// It sends `since`, so it can be forgotten without risk.
    pub transient: bool,
    /// The first and last numbers used since the store came to know the client.
    pub first: u64,
    /// See `first`.
    pub highest: u64,
    /// Its latest commit. A listing in a batch with no commits counts as part of the next commit.
    pub last_seq: Seq,
    /// The commit that last [handed it over](super::Handover), or 0. No receipt counts as older.
    pub arrived: Seq,
    /// Every saved number from here up is in `receipts`.
    pub floor: u64,
    /// The answers that a retry may still need.
    pub receipts: Receipts,
}

/// What is known of the clients that were dropped from the table and left no trace.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Forgotten {
    /// None of them saved anything after this.
    pub(crate) last_seq: Seq,
    /// One of them did not send `since`. That happened only in format 1, which kept no traces.
    pub(crate) named: bool,
}

impl Forgotten {
    fn covers(&self, id: &Identity) -> bool {
        id.since.map_or(self.named, |since| since < self.last_seq)
    }
}

impl Default for Clients {
    fn default() -> Self {
        Self::from_pages(vec![None; PAGES])
    }
}

impl Clients {
    /// The table that `pages` hold, with no traces.
    pub fn from_pages(pages: Pages<BTreeMap<Bytes, Arc<Client>>>) -> Self {
        let (mut receipts, mut counts) = (0, [0; 2]);
        for client in pages.iter().flatten().flat_map(|page| page.values()) {
            receipts += client.receipts.len();
            counts[usize::from(client.transient)] += 1;
        }
        let (silent, traces) = Default::default();
        Self { pages, receipts, counts, quarters: QUARTERS, silent, traces }
    }

    /// From the next batch on, keeps no more than a memory `budget` has room for.
    pub fn fit(&mut self, budget: u64) {
        self.quarters = (budget.min(FULL_BUDGET) * QUARTERS as u64 / FULL_BUDGET).max(1) as usize;
    }

    /// The table's pages.
    pub fn pages(&self) -> &Pages<BTreeMap<Bytes, Arc<Client>>> {
        &self.pages
    }

    /// The highest number that `name` has saved, if it is remembered.
    pub fn highest(&self, name: &[u8]) -> Option<u64> {
        self.get(name).map(|client| client.highest)
    }

    /// The clients that were last listed after commit `seq`.
    pub fn listed_after(&self, seq: Seq) -> impl Iterator<Item = (&Bytes, &Arc<Client>)> {
        self.all().filter(move |(_, client)| client.last_seq > seq)
    }

    /// The receipt and digest of the commit that was saved under `id`, if it is remembered.
    pub fn receipt(&self, id: &Identity) -> Option<(Receipt, Digest)> {
        let receipts = &self.get(&id.client)?.receipts;
        let at = receipts.partition_point(|&(number, ..)| number < id.number);
        let &(number, receipt, digest) = receipts.get(at)?;
        (number == id.number).then_some((receipt, digest))
    }

    /// Whether the lack of a receipt proves that `id` was not saved.
    pub fn would_remember(&self, id: &Identity, forgotten: &Forgotten) -> bool {
        match self.get(&id.client) {
            // The floor cannot rise past the last number, so there it proves nothing.
            Some(client) if id.number >= client.first => {
                id.number >= client.floor && client.floor < u64::MAX
            }
            _ => !forgotten.covers(id) && !self.traces.covers(&id.client, id.number),
        }
    }

    /// Takes in the identities that one batch saved.
    pub fn apply(&mut self, summary: &Summary, forgotten: &mut Forgotten) {
        self.traces.watch_from(summary.head.seq);
        let last_seq = summary.head.seq + Seq::from(summary.commits == 0);
        for saved in &summary.clients {
            let highest = saved.highest();
            let first = saved.commits.first().map_or(highest, |commit| commit.number);
            let settled_below = if saved.commits.is_empty() { 0 } else { saved.settled_below };
            let page = Arc::make_mut(self.pages[page_of(&saved.name)].get_or_insert_default());
            let client = Arc::make_mut(page.entry(saved.name.clone()).or_insert_with(|| {
                self.counts[usize::from(saved.transient)] += 1;
                Arc::new(Client::new(saved.transient, first))
            }));
            // Once a client has left `since` out, it is protected as one that never sends it.
            if client.transient && !saved.transient {
                client.transient = false;
                self.counts = [self.counts[0] + 1, self.counts[1] - 1];
            }
            (client.highest, client.last_seq) = (highest, last_seq);
            for it in &saved.commits {
                // History may be replayed on a backup that has a listing which was never saved.
                client.first = client.first.min(it.number);
                client.receipts.push((it.number, summary.receipt(it), it.digest));
            }
            let settled = client.receipts.partition_point(|&(number, ..)| number < settled_below);
            let dropped = settled.max(client.receipts.len().saturating_sub(CLIENT_RECEIPTS));
            client.drop_receipts(dropped);
            self.receipts = self.receipts + saved.commits.len() - dropped;
        }
        summary.handovers.iter().for_each(|piece| self.take_over(piece, summary.head.seq));
        let [named, receipts] =
            [CLIENTS[0], ALL_RECEIPTS].map(|all| all / QUARTERS * self.quarters);
        for (kind, most) in [named, CLIENTS[1]].into_iter().enumerate() {
            // Until the next commit, no `since` could reach the `last_seq` of a client dropped here.
            let mut goes_on = !self.silent[kind].copies.is_empty();
            while (std::mem::take(&mut goes_on) || self.counts[kind] > most) && summary.commits > 0
            {
                self.shed_clients(kind, most, summary.head.seq, forgotten);
            }
        }
        if self.receipts > receipts {
            self.shed_receipts(receipts);
        }
    }

    /// A crowded kind loses an eighth of its limit, the longest silent first. This drops one copy's part
    /// of those, and the next batches the others'. Every commit waits for it, and a pool has a name
    /// for each client in each copy: journal/commits/many-names.md.
    fn shed_clients(&mut self, kind: usize, most: usize, seq: Seq, forgotten: &mut Forgotten) {
        if self.silent[kind].copies.is_empty() {
            self.silent[kind] = self.longest_silent(kind, self.counts[kind] - most / 8 * 7);
        }
        let Silent { through: (last, last_name), copies } = &mut self.silent[kind];
        let (copy, last, last_name) = (copies.pop_first().flatten(), *last, last_name.clone());
        let is_silent = |&(name, it): &(&Bytes, &Client)| {
            (it.last_seq, name) <= (last, &last_name)
                && usize::from(it.transient) == kind
                && Scope::split(name).0 == copy
        };
        let all: Box<dyn Iterator<Item = _>> = match copy {
            Some(copy) => Box::new(self.of_copy(copy)),
            None => Box::new(self.all().map(|(name, client)| (name, &**client))),
        };
        let mut traces = Vec::new();
        for name in Vec::from_iter(all.filter(is_silent).map(|(name, _)| name.clone())) {
            let client = self.remove(&name).expect("it was just listed");
            if client.transient {
                forgotten.last_seq = forgotten.last_seq.max(client.last_seq);
            } else {
                traces.push(Trace::new(Scope::split(&name).1, client.highest));
            }
        }
        self.traces.add_at(seq, copy, traces);
    }

    /// So many of a `kind`. It reads the whole table, so they must be a good part of that.
    fn longest_silent(&self, kind: usize, count: usize) -> Silent {
        let (mut by_age, mut fetched) = (Vec::with_capacity(self.counts[kind]), Vec::new());
        for page in self.pages.iter().flatten() {
            // Apart from the walk, the processor can fetch many clients at once.
            fetched.extend(page.iter().map(|(name, client)| (name, &**client)));
            let of_kind = fetched.drain(..).filter(|(_, it)| usize::from(it.transient) == kind);
            by_age.extend(of_kind.map(|(name, it)| (it.last_seq, name)));
        }
        let (_, &mut (last, name), _) = by_age.select_nth_unstable(count - 1);
        let copies = Vec::from_iter(by_age[..count].iter().map(|(_, name)| Scope::split(name).0));
        Silent { through: (last, name.clone()), copies: copies.into_iter().collect() }
    }

    /// Frees an eighth of the receipts' limit, the oldest first. Each client keeps its last, so that
    /// busy ones cannot push out a quiet one's.
    fn shed_receipts(&mut self, most: usize) {
        let earlier = |client: &Client| client.receipts.len().saturating_sub(1);
        let mut seqs = Vec::from_iter(self.all().flat_map(|(_, client)| {
            client.receipts.iter().take(earlier(client)).map(|entry| client.arrival(entry))
        }));
        let (_, &mut last, _) = seqs.select_nth_unstable(self.receipts - most / 8 * 7 - 1);
        let shed = |(name, client): (&Bytes, &Arc<Client>)| {
            let old = client.receipts.partition_point(|entry| client.arrival(entry) <= last);
            Some((name.clone(), old.min(earlier(client)))).filter(|&(_, count)| count > 0)
        };
        for (name, count) in Vec::from_iter(self.all().filter_map(shed)) {
            let client = self.page_mut(&name).get_mut(&name).expect("it was just listed");
            Arc::make_mut(client).drop_receipts(count);
            self.receipts -= count;
        }
    }

    pub(super) fn remove(&mut self, name: &[u8]) -> Option<Arc<Client>> {
        let client = self.page_mut(name).remove(name)?;
        self.receipts -= client.receipts.len();
        self.counts[usize::from(client.transient)] -= 1;
        Some(client)
    }

    pub(super) fn insert(&mut self, name: Bytes, client: Client) {
        self.receipts += client.receipts.len();
        self.counts[usize::from(client.transient)] += 1;
        let replaced = self.page_mut(&name).insert(name, Arc::new(client));
        assert!(replaced.is_none(), "a client is counted once");
    }

    pub(super) fn all(&self) -> impl Iterator<Item = (&Bytes, &Arc<Client>)> {
        self.pages.iter().flatten().flat_map(|page| page.iter())
    }

    fn page_mut(&mut self, name: &[u8]) -> &mut BTreeMap<Bytes, Arc<Client>> {
        Arc::make_mut(self.pages[page_of(name)].get_or_insert_default())
    }

    pub(super) fn get(&self, name: &[u8]) -> Option<&Client> {
        self.pages[page_of(name)].as_ref()?.get(name).map(Arc::as_ref)
    }
}

impl Client {
    pub(super) fn new(transient: bool, first: u64) -> Self {
        let receipts = Receipts::default();
        Self { transient, first, highest: first, last_seq: 0, arrived: 0, floor: 0, receipts }
    }

    /// When this store got one of its receipts.
    fn arrival(&self, (_, receipt, _): &Entry) -> Seq {
        receipt.seq.max(self.arrived)
    }

    fn drop_receipts(&mut self, count: usize) {
        if let Some((number, ..)) = count.checked_sub(1).and_then(|at| self.receipts.get(at)) {
            self.floor = number.saturating_add(1);
        }
        self.receipts.drop_oldest(count);
    }
}

fn page_of(name: &[u8]) -> usize {
    checksum(name) as usize % PAGES
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Head;
    use crate::format::batch::{ClientCommits, Identified};

    fn save(clients: &mut Clients, forgotten: &mut Forgotten, seq: Seq, id: &Identity) {
        let saved = ClientCommits {
            name: id.client.clone(),
            transient: id.since.is_some(),
            settled_below: id.settled_below,
            commits: vec![Identified {
                number: id.number,
                place: 0,
                digest: Digest::UNKNOWN,
                ahead: <_>::default(),
            }],
        };
        let head = Head { seq, ..Head::default() };
        clients.apply(
            &Summary { head, commits: 1, clients: vec![saved], ..Summary::default() },
            forgotten,
        );
    }

    #[test]
    fn passing_clients_are_forgotten_safely_and_do_not_push_out_named_ones() {
        let (mut clients, mut forgotten) = (Clients::default(), Forgotten::default());
        let named = Identity::new("api-7", 1);
        let passing =
            |seq: Seq| Identity { since: Some(seq - 1), ..Identity::new(format!("p{seq}"), 1) };
        save(&mut clients, &mut forgotten, 1, &named);
        for seq in 2..100_000 {
            save(&mut clients, &mut forgotten, seq, &passing(seq));
        }
        assert!(clients.counts[1] <= CLIENTS[1]);
        assert_eq!(clients.receipt(&named).map(|(receipt, _)| receipt.seq), Some(1));
        for seq in 2..100_000 {
            let id = passing(seq);
            assert!(
                clients.receipt(&id).is_some() || !clients.would_remember(&id, &forgotten),
                "{seq}"
            );
        }
        assert!(clients.would_remember(&passing(100_000), &forgotten));
        assert!(clients.would_remember(&Identity::new("api-8", 1), &forgotten));
    }

    #[test]
    fn dropped_names_shut_out_neither_new_names_nor_their_own_later_numbers() {
        let (mut clients, mut forgotten) = (Clients::default(), Forgotten::default());
        let id = |name: Seq, number| Identity::new(format!("user-{name}"), number);
        for seq in 1..200_000 {
            assert!(clients.would_remember(&id(seq, 5), &forgotten), "{seq}");
            save(&mut clients, &mut forgotten, seq, &id(seq, 5));
        }
        assert!(clients.counts[0] <= CLIENTS[0] && clients.highest(b"user-1").is_none());
        for seq in 1..200_000 {
            let id = id(seq, 5);
            assert!(clients.receipt(&id).is_some() || !clients.would_remember(&id, &forgotten));
        }
        assert!(!clients.would_remember(&Identity { since: Some(0), ..id(1, 5) }, &forgotten));
        assert!(clients.would_remember(&id(1, 6), &forgotten));
        save(&mut clients, &mut forgotten, 200_000, &id(1, 6));
        assert!(!clients.would_remember(&id(1, 5), &forgotten));
    }

    #[test]
    fn a_crowd_in_many_copies_is_dropped_a_little_at_a_time_and_only_while_it_is_silent() {
        let (mut clients, mut forgotten) = (Clients::default(), Forgotten::default());
        clients.fit(0);
        let most = CLIENTS[0] / QUARTERS;
        let id = |name: Seq, number| {
            Identity::new(Scope::name(1 + name as u32 % 64, &(name / 64).to_be_bytes()), number)
        };
        let (first_shed, last) = (most as Seq + 1, 3 * most as Seq);
        for seq in 1..last {
            let before = clients.counts[0];
            // This name is among the longest silent, and speaks before its copy's turn.
            let name = if seq == first_shed + 1 { 63 } else { seq };
            save(&mut clients, &mut forgotten, seq, &id(name, seq));
            assert!((before.saturating_sub(most / 256)..=most).contains(&clients.counts[0]));
            let is_kept = |name| clients.highest(&id(name, 0).client).is_some();
            assert!(!(63..first_shed + most as Seq / 2).contains(&seq) || is_kept(63));
        }
        for seq in (1..last).filter(|&seq| seq != 63 && seq != first_shed + 1) {
            let (id, is_recent) = (id(seq, seq), seq > last - most as Seq / 4 * 3);
            let is_unknown = !is_recent && !clients.would_remember(&id, &forgotten);
            assert!(clients.receipt(&id).is_some() || is_unknown, "{seq}");
        }
    }

    #[test]
    fn a_dropped_receipt_of_the_last_number_there_is_proves_nothing() {
        let (mut clients, mut forgotten) = (Clients::default(), Forgotten::default());
        let id = Identity::new("last", u64::MAX);
        save(&mut clients, &mut forgotten, 1, &id);
        Arc::make_mut(clients.page_mut(b"last").get_mut(&id.client).unwrap()).drop_receipts(1);
        assert!(clients.receipt(&id).is_none() && !clients.would_remember(&id, &forgotten));
    }

    #[test]
    fn listings_with_no_commit_leave_the_head_good_as_a_since() {
        use crate::format::batch::ClientCommits;
        let (mut clients, mut forgotten) = (Clients::default(), Forgotten::default());
        let used = |name: usize| ClientCommits::used(name.to_string().into(), 1, true);
        let summary = Summary { clients: (0..=CLIENTS[1]).map(used).collect(), ..<_>::default() };
        clients.apply(&summary, &mut forgotten);
        let new = Identity { since: Some(summary.head.seq), ..Identity::new("new", 1) };
        assert!(clients.would_remember(&new, &forgotten));
    }

    #[test]
    fn a_commit_below_a_listing_that_was_never_saved_is_not_denied() {
        let (mut clients, mut forgotten) = (Clients::default(), Forgotten::default());
        let listed = vec![ClientCommits::used("c".into(), 9, false)];
        clients.apply(&Summary { clients: listed, ..<_>::default() }, &mut forgotten);
        let id = |number| Identity { settled_below: number, ..Identity::new("c", number) };
        (1..=2).for_each(|seq| save(&mut clients, &mut forgotten, seq, &id(seq)));
        assert!(clients.receipt(&id(1)).is_none() && !clients.would_remember(&id(1), &forgotten));
    }

    #[test]
    fn busy_clients_do_not_push_out_a_quiet_ones_receipt() {
        let (mut clients, mut forgotten) = (Clients::default(), Forgotten::default());
        let quiet = Identity::new("quiet", 1);
        save(&mut clients, &mut forgotten, 1, &quiet);
        for seq in 2..600_000 {
            save(&mut clients, &mut forgotten, seq, &Identity::new(format!("c{}", seq % 2), seq));
        }
        assert_eq!(clients.receipt(&quiet).map(|(receipt, _)| receipt.seq), Some(1));
    }

    #[test]
    fn silent_clients_do_not_push_out_a_busy_ones_latest_receipts() {
        let (mut clients, mut forgotten) = (Clients::default(), Forgotten::default());
        let (silent, last) = (ALL_RECEIPTS as Seq - 500, ALL_RECEIPTS as Seq + 500);
        let id = |seq: Seq| match seq <= silent {
            true => Identity::new(format!("c{}", seq / 25), seq),
            false => Identity::new("busy", seq),
        };
        (1..last).for_each(|seq| save(&mut clients, &mut forgotten, seq, &id(seq)));
        assert!((silent..last).all(|seq| clients.receipt(&id(seq)).is_some()));
    }

    #[test]
    #[should_panic(expected = "it may be a name that format 1 dropped")]
    fn a_new_name_is_known_to_be_new_after_format_1_has_dropped_one() {
        let (id, forgotten) = (Identity::new("new", 1), Forgotten { last_seq: 1, named: true });
        let is_new = Clients::default().would_remember(&id, &forgotten);
        assert!(is_new, "it may be a name that format 1 dropped");
    }

    #[test]
    fn clients_that_never_settle_lose_their_oldest_receipts() {
        let (mut clients, mut forgotten) = (Clients::default(), Forgotten::default());
        let id = |seq: Seq| Identity::new(format!("c{}", seq % 3), seq);
        for seq in 1..=900_000 {
            save(&mut clients, &mut forgotten, seq, &id(seq));
        }
        assert!(clients.receipts <= ALL_RECEIPTS);
        assert_eq!(Clients::from_pages(clients.pages.clone()).receipts, clients.receipts);
        assert!(clients.receipt(&id(5)).is_none() && !clients.would_remember(&id(5), &forgotten));
        assert_eq!(clients.receipt(&id(900_000)).map(|(receipt, _)| receipt.seq), Some(900_000));
    }
}
