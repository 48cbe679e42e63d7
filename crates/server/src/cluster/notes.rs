//! Has the catalogue note how far the partition has come, and stops a store that lacks what it has noted.
//!
//! `shardroot_groups::notes` has the rules. No caller's commit waits for a note. A partition with several
//! voters needs none to start, so it may serve from old disks until the catalogue answers.

use std::convert::Infallible;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use shardroot_groups::fleet::{Ask, Call, Reply};
use shardroot_groups::notes::{Led, Notary, Note, Noting, Witness};
use shardroot_groups::{CATALOGUE, Fault, Result, records};
use shardroot_replication::{Listing, Milestone, VoterList, era};
use shardroot_store::observer::Origin;
use shardroot_store::{Level, Seq, Store};
use shardroot_wire::pb::{self, Seat, pool_client::PoolClient};
use tokio::sync::{SetOnce, watch};
use tokio::time::{Instant, sleep, timeout};

use super::{Shared, blocking, catalogue};

/// How often a leader notes a store that has changed, and how often it checks one that has not.
const PERIODS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(10)];
/// How long a replica puts off its start for the note.
const START_WAIT: Duration = Duration::from_millis(500);
/// How long the catalogue gets to answer.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Notes {
    notary: tokio::sync::Mutex<Option<Notary>>,
    /// What the catalogue had when it first answered this process.
    first: SetOnce<Option<Note>>,
    /// The last that the catalogue is known to have, of this store's course.
    saved: Mutex<Option<Note>>,
    /// One that the store was found to lack while it served.
    pub lacked: watch::Sender<Option<Note>>,
}

/// The catalogue, as the node in that seat reaches it.
struct Catalogue<'a>(&'a Shared, &'a Seat);

/// The store that this node leads, and whether it votes alone. The catalogue's own has no notes.
fn leading(shared: &Shared) -> Option<(Store, bool, &Seat)> {
    let seat = shared.seat.get().filter(|seat| seat.partition != CATALOGUE)?;
    let view = shared.view.borrow();
    let store = view.store.clone().filter(|_| view.standing.role == pb::Role::Leader)?;
    Some((store, view.is_alone() || view.standing.is_lone(), seat))
}

/// Learns the note before a replica opens, if the catalogue is quick to give it.
pub async fn prepare(shared: &Shared, seat: &Seat) {
    timeout(START_WAIT, learn(shared, seat)).await.ok();
}

async fn learn(shared: &Shared, seat: &Seat) -> Result<()> {
    if !shared.notes.first.initialized() && seat.partition != CATALOGUE {
        let note = Notary::new(seat.partition).read(&Catalogue(shared, seat)).await?;
        note.inspect(|note| tell_replica(shared, seat, note, note.head.seq));
        shared.notes.first.set(note).ok();
    }
    Ok(())
}

fn tell_replica(shared: &Shared, seat: &Seat, note: &Note, seq: Seq) {
    if note.generation == seat.generation {
        let Note { epoch, line, record, .. } = *note;
        shared.process.require(Milestone { epoch, seq, line, record });
    }
}

/// The first note that the catalogue gave this process, if a sole voter's `store` lacks that.
pub async fn lacked_by(shared: &Shared, seat: &Seat, store: &Store) -> Option<Note> {
    let (note, store, generation) = ((*shared.notes.first.get()?)?, store.clone(), seat.generation);
    let check = move || note.outdates_at_start(Led { store: &store, generation, is_sole: true });
    blocking(check).await.then_some(note)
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
        learn(shared, seat).await?;
        match leading(shared).filter(|&(_, is_sole, _)| is_sole && offer.is_some()) {
            Some(leading) => write(shared, leading, true).await.map(Some),
            None => Ok(None),
        }
    };
    match noted_in.await {
        Ok(noted_in) => catalogue::ask_after(shared, map, seat, offer, noted_in).await,
        Err(fault) => Listing::Unreachable(fault.to_string()),
    }
}

/// See [`Replica::await_note`](crate::Replica::await_note).
pub async fn await_note(shared: &Shared) -> Result<(), String> {
    let leading = match leading(shared) {
        Some(leading @ (_, true, _)) => leading,
        // It may have led when its caller read from it.
        None if may_have_led_alone(shared) => return Err("its only voter does not serve".into()),
        _ => return Ok(()),
    };
    if is_noted(shared, &leading) {
        return Ok(());
    }
    let noted = timeout(PATIENCE, write(shared, leading, false)).await;
    let noted = noted.unwrap_or_else(|_| Err(Fault::Unavailable("no answer came".into())));
    noted.map(drop).map_err(|fault| {
        format!("a lone node's letters and moves wait for the catalogue to note them: {fault}")
    })
}

/// A learner has not, and what it reads comes through its leader's replies.
fn may_have_led_alone(shared: &Shared) -> bool {
    let standing = &shared.view.borrow().standing;
    let follows = standing.leader.as_ref().is_some_and(|leader| *leader != standing.addr);
    standing.partition != CATALOGUE && !standing.is_blank && standing.is_lone() && !follows
}

fn is_noted(shared: &Shared, (store, is_sole, seat): &(Store, bool, &Seat)) -> bool {
    let now = Note::of(Led { store, generation: seat.generation, is_sole: *is_sole });
    shared.notes.saved.lock().is_some_and(|saved| saved.covers(&now))
}

/// Notes the root of a leader's store, and gives the catalogue that has it. One call serves all that have
/// waited for the one before. If it `rereads`, that catalogue may be another than the last.
async fn write(
    shared: &Shared,
    (store, is_sole, seat): (Store, bool, &Seat),
    rereads: bool,
) -> Result<Origin> {
    let led = Led { store: &store, generation: seat.generation, is_sole };
    let (wanted, witness) = (Note::of(led), Catalogue(shared, seat));
    let mut notary = shared.notes.notary.lock().await;
    let noting = async {
        if notary.is_none() && is_sole {
            learn(shared, seat).await?;
            if let Some(note) = lacked_by(shared, seat, &store).await {
                return Ok(Noting::Old(note));
            }
        }
        let notary = notary.get_or_insert_with(|| Notary::new(seat.partition));
        if rereads {
            notary.read(&witness).await?;
        }
        notary.write(&witness, led, wanted).await
    };
    match noting.await? {
        Noting::Saved(catalogue, note) => {
            *shared.notes.saved.lock() = Some(note);
            Ok(catalogue)
        }
        Noting::Old(note) => {
            *shared.notes.saved.lock() = None;
            // A sole voter may have given that `seq` anew in the same line.
            tell_replica(shared, seat, &note, if is_sole { Seq::MAX } else { note.head.seq });
            shared.notes.lacked.send_replace(Some(note));
            Err(Fault::Unavailable("this node lacks commits that its partition has saved".into()))
        }
    }
}

/// Keeps the note of a leader's store at most a second behind. An idle one only reads it.
pub async fn keep(shared: &Shared, seat: &Seat) -> Infallible {
    while learn(shared, seat).await.is_err() {
        sleep(PERIODS[0] / 4).await;
    }
    let (mut views, mut checked) = (shared.view.subscribe(), None::<Instant>);
    loop {
        let Some(leading) = leading(shared) else {
            checked = None;
            views.changed().await.ok();
            continue;
        };
        let is_due = checked.is_none_or(|at| at.elapsed() >= PERIODS[1]);
        if is_due || !is_noted(shared, &leading) {
            match write(shared, leading, is_due).await {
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

impl Witness for Catalogue<'_> {
    /// Only its leader answers, so all its nodes are asked at once.
    async fn call(&self, call: Call) -> Result<(Origin, Reply)> {
        let (Self(shared, seat), map) = (self, self.0.map.load());
        let placement = catalogue::find(&map, seat);
        let placement =
            placement.ok_or(Fault::Unavailable("the cluster has no catalogue".into()))?;
        let (partition, generation) = (Some(CATALOGUE), placement.generation);
        let (own_generation, era) = match call.ask {
            Ask::Commit { .. } => (seat.generation, era(shared.view.borrow().standing.term)),
            // A node reads before it knows its term, and one whose history has ended may read too.
            _ => (u64::MAX, u64::MAX),
        };
        let caller = pb::PoolCaller { partition: seat.partition, generation: own_generation, era };
        let request = pb::PoolCall {
            header: Some(pb::Header { partition, generation, ..<_>::default() }),
            cluster: seat.cluster.as_ref().map_or(0, |cluster| cluster.nonce),
            call: records::encode(&call),
            caller: Some(caller),
            highest: Level::HIGHEST.number(),
        };
        let ask = |channel| async { PoolClient::new(channel).call(request.clone()).await };
        let mut calls = FuturesUnordered::new();
        for host in &placement.hosts {
            calls.push(shared.peers.call(&host.addr, PATIENCE, ask));
        }
        while let Some(answer) = calls.next().await {
            match answer {
                Ok(answer) => return records::decode(&answer.reply)?,
                Err(status) => tracing::debug!("a node of the catalogue gave no note: {status}"),
            }
        }
        Err(Fault::Unavailable("see `cluster status`".into()))
    }
}
