//! Restores a backup into a blank node's directory, for its partition to start from.
//!
//! That can take hours, so it goes on without its caller, who asks again to hear how it stands.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use shardroot_backup::{Error, Place, Restart, Target, Work};
use shardroot_store::Head;
use shardroot_wire::pb::{CreateRequest, RestoreProgress, RestoreRequest, Seat};
use tokio::sync::{oneshot, watch};
use tonic::Status;

use super::{Shared, map};

/// How long an answer waits for the end.
const WAIT: Duration = Duration::from_secs(1);

/// How long a destination has to take a note. The command gives a call 45 s.
const NOTING: Duration = Duration::from_secs(30);

/// The most memory that one job takes.
const JOB_BYTES: u64 = 50 << 20;

type Progress = Result<RestoreProgress, String>;

/// The restore that runs, or whose end nobody has been told.
#[derive(Default)]
pub(super) struct Restoring(
    parking_lot::Mutex<Option<(RestoreRequest, watch::Receiver<Progress>)>>,
);

pub(super) async fn ask(
    shared: &Arc<Shared>,
    request: RestoreRequest,
) -> Result<RestoreProgress, Status> {
    let has_ended = |it: &Progress| !it.as_ref().is_ok_and(|it| !it.finished);
    let mut progress = match &mut *shared.restoring.0.lock() {
        Some((held, progress)) if will_do(held, &request) => progress.clone(),
        Some((held, progress)) if !has_ended(&progress.borrow()) => {
            return Err(Status::failed_precondition(format!(
                "it is restoring another backup, number {} of partition {} in {}: restart it to \
                 end that",
                held.backup, held.partition, held.from
            )));
        }
        idle => idle.insert((request.clone(), start(shared.clone(), request))).1.clone(),
    };
    let _ = tokio::time::timeout(WAIT, progress.wait_for(has_ended)).await;
    let now = progress.borrow().clone();
    if has_ended(&now) {
        shared.restoring.0.lock().take_if(|(_, held)| held.same_channel(&progress));
    }
    now.map_err(Status::failed_precondition)
}

/// Whether the restore that is `held` is one that `request` asks for.
fn will_do(held: &RestoreRequest, request: &RestoreRequest) -> bool {
    let is_same = (held.backup, &held.head) == (request.backup, &request.head);
    (&held.from, held.partition) == (&request.from, request.partition)
        && (is_same || (request.or_earlier && held.or_earlier && held.backup < request.backup))
}

/// Notes in its backups that the partition of `seat` starts anew from `head`, before it can serve.
/// Otherwise a second restore could bring back what it undoes, if it is lost before its first backup.
pub(super) async fn note_restart(
    shared: &Shared,
    seat: &Seat,
    head: Option<Head>,
    request: &CreateRequest,
) -> Result<(), Status> {
    let given = Some(&request.restored_from).filter(|it| !it.is_empty());
    let is_due = seat.generation > 0 && seat.partition != map::CATALOGUE && !request.without_note;
    let Some(all) = given.or(shared.backup_to.get()).filter(|_| is_due).cloned() else {
        return Ok(());
    };
    let cluster = seat.cluster.as_ref().map_or(0, |it| it.nonce);
    let (restart, partition) = (Restart::new(cluster, seat.generation, head), seat.partition);
    let (sender, noted) = oneshot::channel();
    // The runtime would wait for one of its own threads at exit.
    thread::spawn(move || {
        let place = Place::of_partition(&all, partition);
        sender.send(place.and_then(|place| place.map_or(Ok(()), |place| restart.note(&place))))
    });
    let why = match tokio::time::timeout(NOTING, noted).await {
        Ok(Ok(Ok(()))) => return Ok(()),
        Ok(Ok(Err(error))) => error.to_string(),
        _ => format!("no answer in {NOTING:?}"),
    };
    Err(Status::failed_precondition(format!(
        "it cannot note in its backups that it starts anew ({why}). To go on all the same, add \
         --without-note: until its next backup, a restore then gives the old history with no warning"
    )))
}

fn start(shared: Arc<Shared>, request: RestoreRequest) -> watch::Receiver<Progress> {
    let (sender, receiver) = watch::channel(Ok(RestoreProgress::default()));
    let meter = sender.clone();
    let progress = Box::new(move |bytes_done, bytes| {
        meter.send_modify(|it| *it = Ok(RestoreProgress { bytes_done, bytes, finished: false }));
    });
    let (rate, memory) = (NonZeroU64::new(request.rate), shared.options.memory);
    let jobs = Work::default().jobs.min((memory / JOB_BYTES) as usize + 1);
    let work = Work { rate, jobs, memory, progress };
    // The runtime would wait for one of its own threads at exit.
    thread::spawn(move || {
        let ended = restore(&shared, &request, &work).map_err(|error| error.to_string());
        sender.send_modify(|it| {
            *it = ended.and(it.clone()).map(|it| RestoreProgress { finished: true, ..it });
        });
    });
    receiver
}

fn restore(shared: &Shared, request: &RestoreRequest, work: &Work) -> Result<(), Error> {
    // Neither a peer nor a command may seat the node on half a store.
    let _seating = shared.seating.blocking_lock();
    if shared.seat.initialized() || shared.view.borrow().store.is_some() {
        return Err(Error::Invalid("it is not blank: start it on an empty directory".into()));
    }
    let RestoreRequest { from, partition, backup, head, or_earlier, .. } = request;
    let seq = head.as_ref().map(|head| head.seq).filter(|_| !or_earlier);
    let target = Target { backup: Some(*backup), seq };
    let elsewhere = || {
        Error::Invalid(format!(
            "it does not see the same backups at {from} as the command does: check its mounts, \
             or its AWS_* variables"
        ))
    };
    let place = Place::of_partition(from, *partition)?.ok_or_else(elsewhere)?;
    let found = target.find(&place)?.ok_or_else(elsewhere)?;
    if Some(found.head.into()) != *head {
        return Err(elsewhere());
    }
    tracing::info!(%place, backup, found.head.seq, "restoring");
    shardroot_backup::restore(&place, target, shared.dir(), work).map(drop)
}
