//! Independent commits, through lost and late messages, cancellations, restarts and elections.
//!
//! Each must apply at most once, as its caller is told, and never behind one that began after it
//! had ended. `ORDER_SEEDS` sets the number of runs of each plan.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio_util::task::TaskTracker;

use super::world::World;
use crate::commits::{Caller, Departures};
use crate::hosted::Fault;
use crate::{Client, Commit, Config, Receipt};

/// The client whose order is judged, and one that only finds out about the first one's commits.
const OWN: usize = 0;
const OTHER: usize = 1;

/// What the caller of a commit knows. Its key is its index.
#[derive(Debug, Default)]
struct Made {
    has_identity: bool,
    is_void: bool,
    began: u64,
    ended: u64,
    /// There is none if it was cancelled.
    outcome: Option<Result<Receipt, Fault>>,
    /// Who has sent it again, to find out.
    asked_by: Option<usize>,
}

struct Callers {
    world: World,
    clients: [(Client, Departures); 2],
    made: Mutex<Vec<Made>>,
    steps: AtomicU64,
    tasks: TaskTracker,
}

impl Callers {
    /// Runs `work` at a random second between the two.
    fn between<F>(self: &Arc<Self>, least: f64, most: f64, work: impl FnOnce(Arc<Self>) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (pause, work) = (self.world.pause(least, most), work(self.clone()));
        self.tasks.spawn(async {
            pause.await;
            work.await;
        });
    }

    fn set_loss(self: &Arc<Self>, at: f64, loss: f64) {
        self.between(at, at, async move |it| it.world.0.lock().loss = loss);
    }

    async fn restart(self: Arc<Self>) {
        let is_election = self.world.chance(0.5);
        self.world.0.lock().store.restart(is_election);
    }

    /// A few commits at once, or by `odds` one with its caller's identity. One may be cancelled.
    async fn commit_some(self: Arc<Self>, odds: f64) {
        let [has_identity, is_cancelled] = [odds; 2].map(|it| self.world.chance(it));
        let more = (0..2).take_while(|_| !has_identity && self.world.chance(0.5)).count();
        let cancelled = (0..more).filter(|_| self.world.chance(0.5)).count();
        for at in 0..=more {
            self.tasks.spawn(self.clone().commit(has_identity, is_cancelled && at == cancelled));
        }
    }

    async fn commit(self: Arc<Self>, has_identity: bool, is_cancelled: bool) {
        let (world, index) = (&self.world, self.made.lock().len());
        let (is_void, began) = (world.chance(0.4), self.steps.fetch_add(1, Relaxed));
        self.made.lock().push(Made::default());
        let mut commit = Commit::new().put(0, vec![index as u8], "");
        commit.skip_unchanged = is_void;
        if world.chance(0.3) {
            commit = commit.when(0, "k", crate::Expect::Absent);
        }
        if has_identity {
            commit = commit.id(format!("own{index}"), 1);
        }
        let mut outcome = self.send(OWN, commit.clone(), is_cancelled).await;
        let (ended, mut asked_by) = (self.steps.fetch_add(1, Relaxed), None);
        while let Some(Err(Fault::Unknown(identity, _))) = &outcome
            && world.chance(0.8)
        {
            commit.id = Some(*identity.clone());
            world.pause(0.0, 15.0).await;
            let asker = *asked_by.get_or_insert(if world.chance(0.5) { OWN } else { OTHER });
            outcome = self.send(asker, commit.clone(), false).await;
        }
        self.made.lock()[index] = Made { has_identity, is_void, began, ended, outcome, asked_by };
    }

    /// As a hosted client does, which has a thread and a clock of its own.
    async fn send(
        &self,
        by: usize,
        commit: Commit,
        leaves: bool,
    ) -> Option<Result<Receipt, Fault>> {
        let ((client, departures), (done, outcome)) = (&self.clients[by], oneshot::channel());
        let caller = Caller::new(departures);
        client.send(commit, Some(caller.clone()), |it, _| _ = done.send(it.map_err(Fault::from)));
        tokio::select! {
            biased;
            outcome = outcome => Some(outcome.unwrap()),
            () = self.world.pause(0.0, 1.5), if leaves => {
                caller.leave();
                None
            }
        }
    }
}

/// The exceptions that the manual makes.
fn may_pass(earlier: &Made, later: &Made) -> bool {
    let is_taken_over = |it: &Made| it.asked_by == Some(OTHER);
    // It may be the other client's call that ran it, and that client knows of no earlier commit.
    let ran_elsewhere = is_taken_over(later) && (later.has_identity || is_taken_over(earlier));
    let is_unseen = later.is_void && !matches!(later.outcome, Some(Ok(_)));
    (earlier.has_identity && earlier.asked_by.is_some()) || ran_elsewhere || is_unseen
}

fn judge(seed: u64, made: &[Made], ran: &[usize]) {
    let applied = Vec::from_iter(ran.iter().filter(|&&index| !made[index].is_void));
    for (index, it) in made.iter().enumerate() {
        let seqs = Vec::from_iter((1..).zip(&applied).filter(|it| **it.1 == index).map(|it| it.0));
        let is_as_told = match &it.outcome {
            Some(Ok(receipt)) => it.is_void || seqs == [receipt.seq],
            Some(Err(Fault::Conflict(..) | Fault::Refused(..))) => seqs.is_empty(),
            Some(Err(Fault::Unknown(..))) | None => seqs.len() <= 1,
            Some(Err(_)) => false,
        };
        assert!(is_as_told, "seed {seed}: {it:?} applied as {seqs:?}");
    }
    let ran = Vec::from_iter(ran.iter().map(|&index| &made[index]));
    for (at, earlier) in ran.iter().enumerate().filter(|it| !it.1.is_void) {
        for later in ran[..at].iter().filter(|it| earlier.ended < it.began) {
            assert!(may_pass(earlier, later), "seed {seed}: {earlier:?} ran behind {later:?}");
        }
    }
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn play(seed: u64, plan: fn(&Arc<Callers>)) -> Arc<Callers> {
    let (world, addr) = World::start(seed).await;
    let config = Config { timeout: Duration::from_secs(2), ..Config::default() };
    let clients = [(); 2].map(|()| (Client::new([&addr], config.clone()).unwrap(), <_>::default()));
    let (made, steps, tasks) = Default::default();
    let callers = Arc::new(Callers { world, clients, made, steps, tasks });
    plan(&callers);
    callers.set_loss(40.0, 0.0);
    callers.tasks.close();
    callers.tasks.wait().await;
    // What is late still arrives.
    callers.world.pause(21.0, 21.0).await;
    callers
}

fn check(plan: fn(&Arc<Callers>)) {
    let mut found_out = HashSet::new();
    for seed in 0..std::env::var("ORDER_SEEDS").map_or(1000, |it| it.parse().unwrap()) {
        let callers = play(seed, plan);
        let (made, state) = (callers.made.lock(), callers.world.0.lock());
        judge(seed, &made, &Vec::from_iter(state.store.ran.iter().map(|key| key[0].into())));
        let asked = made.iter().filter(|it| it.asked_by.is_some()).flat_map(|it| &it.outcome);
        found_out.extend(asked.map(|it| it.as_ref().err().map(std::mem::discriminant)));
    }
    assert_eq!(found_out.len(), 4, "finding out has had each of its results");
}

#[test]
fn commits_keep_their_order_through_spells_of_loss() {
    check(|callers| {
        (0..12).for_each(|_| callers.between(0.0, 30.0, |it| it.commit_some(0.2)));
        (0..5).for_each(|_| callers.between(0.0, 40.0, Callers::restart));
        for at in (0..40).step_by(4) {
            let loss = if callers.world.chance(0.5) { 0.3 } else { 0.8 };
            callers.set_loss(at.into(), if callers.world.chance(0.5) { 0.0 } else { loss });
        }
    });
}

/// Several calls look for the leader at once, and hear of it from before and after a restart.
#[test]
fn cancelled_commits_keep_their_order_around_restarts() {
    check(|callers| {
        callers.world.0.lock().locate_seconds = 0.4;
        callers.set_loss(0.0, 0.4);
        for at in [1.0, 21.0] {
            callers.between(at, at, Callers::restart);
            (0..5).for_each(|_| callers.between(at - 0.6, at + 0.6, |it| it.commit_some(0.9)));
            (0..3).for_each(|_| callers.between(at + 0.5, at + 4.0, |it| it.commit_some(0.2)));
        }
    });
}
