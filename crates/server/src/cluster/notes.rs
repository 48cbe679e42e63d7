//! Has witnesses note how far the partition has come, and stops a store that lacks what one has noted.
//!
//! `shardroot_groups::notes` has the rules. No caller's commit waits for a note. A partition with several
//! voters needs none to start, so it may serve from old disks until the catalogue answers.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{join_all, try_join_all};
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use shardroot_groups::fleet::{Call, Reply};
use shardroot_groups::notes::{Insisting, Led, Notary, Note, Noting, Witness};
use shardroot_groups::{CATALOGUE, Fault, Result, records};
use shardroot_replication::{Listing, Milestone, VoterList, era};
use shardroot_store::observer::Origin;
use shardroot_store::{Level, Seq, Store};
use shardroot_wire::pb::peer_client::PeerClient;
use shardroot_wire::pb::{self, Seat, pool_client::PoolClient};
use tokio::sync::{SetOnce, watch};
use tokio::time::{Instant, sleep, timeout};

use super::{Shared, blocking, catalogue, map};

/// How often a leader notes a store that has changed, and how often it checks one that has not.
const PERIODS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(10)];
/// How long a node puts off its start for the notes.
const START_WAIT: Duration = Duration::from_millis(500);

/// How long a witness gets to answer. Another partition may be as slow as the delivery itself allows.
fn patience(witness: u32) -> Duration {
    Duration::from_secs(if witness == CATALOGUE { 2 } else { 5 })
}

#[derive(Default)]
pub struct Notes {
    /// By the witness's partition.
    books: Mutex<BTreeMap<u32, Arc<Book>>>,
    /// Every other partition has answered this process, and none has a note that its store lacks.
    is_cleared: AtomicBool,
    /// The last commits of a sole voter that only saved others' notes, with their epoch. If those were
    /// noted at other partitions in turn, even a refused letter would have both sides write.
    taken: Mutex<(u64, Range<Seq>)>,
    /// One that the store was found to lack while it served.
    pub lacked: watch::Sender<Option<Note>>,
}

/// This process's dealings with one witness.
#[derive(Default)]
struct Book {
    notary: tokio::sync::Mutex<Option<Notary>>,
    /// What the witness had when it first answered.
    first: SetOnce<Option<Note>>,
    /// The last that it is known to have, of this store's course.
    saved: Mutex<Option<Note>>,
}

impl Notes {
    fn book(&self, witness: u32) -> Arc<Book> {
        self.books.lock().entry(witness).or_default().clone()
    }
}

/// A partition, as the node in that seat reaches it.
struct Other<'a>(&'a Shared, &'a Seat, u32);

/// The store that this node leads, and whether it votes alone. The catalogue's own has no notes.
fn leading(shared: &Shared) -> Option<(Store, bool, &Seat)> {
    let seat = shared.seat.get().filter(|seat| seat.partition != CATALOGUE)?;
    let view = shared.view.borrow();
    let store = view.store.clone().filter(|_| view.standing.role == pb::Role::Leader)?;
    Some((store, view.is_alone() || view.standing.is_lone(), seat))
}

/// Learns the note before a replica opens, if the catalogue is quick to give it.
pub async fn prepare(shared: &Shared, seat: &Seat) {
    timeout(START_WAIT, learn(shared, seat, CATALOGUE)).await.ok();
}

async fn learn(shared: &Shared, seat: &Seat, witness: u32) -> Result<()> {
    let book = shared.notes.book(witness);
    if !book.first.initialized() && seat.partition != CATALOGUE {
        let note = match notary_at(seat, witness).latest(&Other(shared, seat, witness)).await {
            Err(Fault::Plain(_)) => None,
            note => note?,
        };
        note.inspect(|note| tell_replica(shared, seat, note, note.head.seq));
        book.first.set(note).ok();
    }
    Ok(())
}

fn notary_at(seat: &Seat, witness: u32) -> Notary {
    match witness {
        CATALOGUE => Notary::new(seat.partition),
        _ => Notary::in_cluster(seat.partition, seat.cluster.as_ref().map_or(0, |it| it.nonce)),
    }
}

fn tell_replica(shared: &Shared, seat: &Seat, note: &Note, seq: Seq) {
    if note.generation == seat.generation {
        let Note { epoch, line, record, .. } = *note;
        shared.process.require(Milestone { epoch, seq, line, record });
    }
}

/// The first note that a witness gave this process, if a sole voter's `store` lacks that.
async fn lacked_by(seat: &Seat, store: &Store, book: &Book) -> Option<Note> {
    let (note, store, generation) = ((*book.first.get()?)?, store.clone(), seat.generation);
    let check = move || note.outdates_at_start(Led { store: &store, generation, is_sole: true });
    blocking(check).await.then_some(note)
}

/// Gives a note that a sole voter's `store` lacks. It first asks the other partitions that have yet to
/// answer, since the catalogue may have gone back with the store, but waits for none of them for long.
pub async fn find_lacked(shared: &Shared, seat: &Seat, store: &Store) -> Option<Note> {
    let exists = |it: &&pb::Placement| it.version > 0 || it.generation > 0;
    let mut others =
        Vec::from_iter(map::live(&shared.map.load()).filter(exists).map(|it| it.partition));
    others.retain(|it| *it != seat.partition && store.info().is_pooled());
    let asks = others.iter().map(|it| timeout(START_WAIT, learn(shared, seat, *it)));
    let all_answered = join_all(asks).await.iter().all(|it| matches!(it, Ok(Ok(()))));
    let books = Vec::from_iter(shared.notes.books.lock().values().cloned());
    for book in books {
        if let Some(note) = lacked_by(seat, store, &book).await {
            return Some(note);
        }
    }
    shared.notes.is_cleared.store(all_answered, SeqCst);
    None
}

/// See [`Replica::may_be_on_old_disk`](crate::Replica::may_be_on_old_disk).
pub fn may_be_on_old_disk(shared: &Shared) -> bool {
    !shared.notes.is_cleared.load(SeqCst) && leading(shared).is_some_and(|(_, is_sole, _)| is_sole)
}

/// As [`catalogue::ask`], for a node's own partition. A sole voter may start on the word of its list, so
/// it has the note by the time that it hears that. And no catalogue gets its list without its note.
pub async fn ask_voters(
    shared: &Shared,
    map: &pb::ClusterMap,
    seat: &Seat,
    offer: Option<&VoterList>,
) -> Listing {
    let noted_in = async {
        learn(shared, seat, CATALOGUE).await?;
        match leading(shared).filter(|&(_, is_sole, _)| is_sole && offer.is_some()) {
            Some(leading) => write(shared, &leading, CATALOGUE, Way::Rereads).await.map(Some),
            None => Ok(None),
        }
    };
    match noted_in.await {
        Ok(noted_in) => catalogue::ask_after(shared, map, seat, offer, noted_in).await,
        Err(fault) => Listing::Unreachable(fault.to_string()),
    }
}

/// See [`Replica::await_note`](crate::Replica::await_note).
pub async fn await_note(
    shared: &Shared,
    also_at: Option<u32>,
    insists: bool,
) -> Result<bool, String> {
    let leading = match leading(shared) {
        Some(leading @ (_, true, _)) => leading,
        // It may have led when its caller read from it.
        None if may_have_led_alone(shared) => return Err("its only voter does not serve".into()),
        _ => return Ok(true),
    };
    let also_at = also_at.filter(|it| ![CATALOGUE, leading.2.partition].contains(it));
    let lacking =
        [CATALOGUE].into_iter().chain(also_at).filter(|it| !is_noted(shared, &leading, *it));
    let note = async |witness| {
        let way = if insists && witness != CATALOGUE { Way::Insists } else { Way::Usual };
        let noted = timeout(patience(witness), write(shared, &leading, witness, way)).await;
        match noted.unwrap_or_else(|_| Err(Fault::Unavailable("no answer came".into()))) {
            Ok(_) | Err(Fault::Plain(_)) => Ok(true),
            Err(Fault::Refused(_)) if witness != CATALOGUE => Ok(false),
            Err(fault) => {
                let name = map::name(witness);
                Err(format!(
                    "a lone node's letters and moves wait for {name} to note them: {fault}"
                ))
            }
        }
    };
    try_join_all(lacking.map(note)).await.map(|taken| !taken.contains(&false))
}

/// A learner has not, and what it reads comes through its leader's replies.
fn may_have_led_alone(shared: &Shared) -> bool {
    let standing = &shared.view.borrow().standing;
    let follows = standing.leader.as_ref().is_some_and(|leader| *leader != standing.addr);
    standing.partition != CATALOGUE && !standing.is_blank && standing.is_lone() && !follows
}

/// See [`Replica::took_note`](crate::Replica::took_note).
pub fn took_note(shared: &Shared, seq: Seq) {
    let Some((store, true, _)) = leading(shared) else { return };
    let (epoch, mut taken) = (store.info().epoch, shared.notes.taken.lock());
    let start = if (taken.0, taken.1.end) == (epoch, seq) { taken.1.start } else { seq };
    *taken = (epoch, start..seq + 1);
}

fn is_noted(shared: &Shared, (store, is_sole, seat): &(Store, bool, &Seat), witness: u32) -> bool {
    let mut now = Note::of(Led { store, generation: seat.generation, is_sole: *is_sole });
    let (epoch, taken) = shared.notes.taken.lock().clone();
    // The catalogue's note must cover each `seq` that others have seen, whatever its commit did.
    if witness != CATALOGUE && (epoch, taken.end) == (now.epoch, now.head.seq + 1) {
        now.head.seq = taken.start - 1;
    }
    shared.notes.book(witness).saved.lock().is_some_and(|saved| saved.covers(&now))
}

/// How a note is written.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Way {
    Usual,
    /// The witness's store may be another than the last.
    Rereads,
    /// See [`Insisting`].
    Insists,
}

/// Notes the root of a leader's store, and gives the witness's store that has it. One call serves all that
/// have waited for the one before.
async fn write(
    shared: &Shared,
    &(ref store, is_sole, seat): &(Store, bool, &Seat),
    witness: u32,
    way: Way,
) -> Result<Origin> {
    let led = Led { store, generation: seat.generation, is_sole };
    let (wanted, other) = (Note::of(led), Other(shared, seat, witness));
    let book = shared.notes.book(witness);
    let mut notary = book.notary.lock().await;
    let noting = async {
        if notary.is_none() && is_sole {
            learn(shared, seat, witness).await?;
            if let Some(note) = lacked_by(seat, store, &book).await {
                return Ok(Noting::Old(note));
            }
        }
        let notary = notary.get_or_insert_with(|| notary_at(seat, witness));
        if way == Way::Rereads {
            notary.read(&other).await?;
        }
        match way {
            Way::Insists => notary.write(&Insisting(&other), led, wanted).await,
            _ => notary.write(&other, led, wanted).await,
        }
    };
    match noting.await? {
        Noting::Saved(origin, note) => {
            *book.saved.lock() = Some(note);
            Ok(origin)
        }
        Noting::Old(note) => {
            *book.saved.lock() = None;
            stop(shared, seat, note, is_sole);
            Err(Fault::Unavailable("this node lacks commits that its partition has saved".into()))
        }
    }
}

fn stop(shared: &Shared, seat: &Seat, lacked: Note, is_sole: bool) {
    // A sole voter may have given that `seq` anew in the same line.
    tell_replica(shared, seat, &lacked, if is_sole { Seq::MAX } else { lacked.head.seq });
    shared.notes.lacked.send_replace(Some(lacked));
}

/// Keeps the note of a leader's store at most a second behind. An idle one only reads it.
pub async fn keep(shared: &Shared, seat: &Seat) -> Infallible {
    while learn(shared, seat, CATALOGUE).await.is_err() {
        sleep(PERIODS[0] / 4).await;
    }
    let (mut views, mut checked) = (shared.view.subscribe(), None::<Instant>);
    loop {
        let Some(leading) = leading(shared) else {
            checked = None;
            views.changed().await.ok();
            continue;
        };
        if may_be_on_old_disk(shared)
            && let Some(note) = find_lacked(shared, seat, &leading.0).await
        {
            stop(shared, seat, note, true);
        }
        let is_due = checked.is_none_or(|at| at.elapsed() >= PERIODS[1]);
        if is_due || !is_noted(shared, &leading, CATALOGUE) {
            let way = if is_due { Way::Rereads } else { Way::Usual };
            match write(shared, &leading, CATALOGUE, way).await {
                Ok(_) if is_due => checked = Some(Instant::now()),
                Ok(_) => {}
                Err(fault) => {
                    tracing::debug!("the catalogue has no note of the last root: {fault}")
                }
            }
        }
        sleep(PERIODS[0]).await;
    }
}

impl Witness for Other<'_> {
    /// Only its leader answers, so all its nodes are asked at once.
    async fn call(&self, call: Call) -> Result<(Origin, Reply)> {
        let (&Self(shared, seat, witness), map) = (self, self.0.map.load());
        let placement = match witness {
            CATALOGUE => catalogue::find(&map, seat),
            _ => map::placement(&map, witness),
        };
        let absent = || Fault::Unavailable(format!("{} is not in the map", map::name(witness)));
        let placement = placement.ok_or_else(absent)?;
        if placement.retired.is_some() {
            return Err(Fault::Plain(witness));
        }
        let (partition, generation) = (Some(witness), placement.generation);
        let (own_generation, era) = match call.ask.writes() {
            true => (seat.generation, era(shared.view.borrow().standing.term)),
            // A node reads before it knows its term, and one whose history has ended may read too.
            false => (u64::MAX, u64::MAX),
        };
        let caller = pb::PoolCaller { partition: seat.partition, generation: own_generation, era };
        let request = pb::PoolCall {
            header: Some(pb::Header { partition, generation, ..<_>::default() }),
            cluster: seat.cluster.as_ref().map_or(0, |cluster| cluster.nonce),
            call: records::encode(&call),
            caller: Some(caller),
            highest: Level::HIGHEST.number(),
        };
        let mut calls = FuturesUnordered::new();
        for (host, is_detour) in catalogue::ways_to(&placement.hosts, witness == CATALOGUE) {
            let request = request.clone();
            let ask = async move |channel| match is_detour {
                true => PeerClient::new(channel).pass_on(request).await,
                false => PoolClient::new(channel).call(request).await,
            };
            calls.push(async move {
                let within = catalogue::await_turn(is_detour, patience(witness)).await;
                shared.peers.call(&host.addr, within, ask).await
            });
        }
        while let Some(answer) = calls.next().await {
            match answer {
                Ok(answer) => return records::decode(&answer.reply)?,
                Err(status) => tracing::debug!("a node of a witness gave no note: {status}"),
            }
        }
        Err(Fault::Unavailable("see `cluster status`".into()))
    }
}
