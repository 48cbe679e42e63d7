//! What a killed run has left on its way never lands behind a later run of its task.

use std::sync::mpsc::{Sender, channel};
use std::time::Duration;

use futures_util::future::join_all;
use shardroot_client::{Client, Commit, Config, Scan};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::proxy::{Flow, Proxy};
use crate::support::{Rig, Way, both_ways, eventually};

/// A process, with its own way to the node.
struct Run {
    process: Option<Runtime>,
    /// Its one thread does nothing while this is here.
    halt: Option<Sender<()>>,
    client: Client,
    network: Proxy,
}

impl Run {
    async fn start(rig: &Rig, task: &str) -> Self {
        let network = Proxy::start().await;
        network.hide_direct(rig.way == Way::Grpc);
        network.point_at(Some(rig.node().addr()));
        let process = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let entered = process.enter();
        let client = Client::new([&network.addr], Config::default()).unwrap();
        drop(entered);
        client.take_over(task.as_bytes());
        Self { process: Some(process), halt: None, client, network }
    }

    /// Its network fails at the first packet with the value of `commit`, and it never runs again.
    async fn die_sending(mut self, commit: Commit) -> Self {
        self.network.freeze_at(ABANDONED.as_bytes());
        drop(self.client.commit(commit));
        eventually("the network holds it", async || self.network.flow() == Flow::Frozen).await;
        let ((halt, halted), (tell, has_halted)) = (channel(), oneshot::channel());
        self.process.as_ref().unwrap().spawn(async move { (tell.send(()), halted.recv()) });
        has_halted.await.unwrap();
        self.halt = Some(halt);
        self
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        self.network.kill();
        self.process.take().unwrap().shutdown_background();
    }
}

const ABANDONED: &str = "abandoned";

/// Lets the network deliver what it holds of `run`, and gives the node time to save that.
async fn deliver(run: &Run) {
    let before = run.network.carried();
    run.network.set(Flow::Open);
    eventually("it is delivered", async || run.network.carried() > before).await;
    sleep(Duration::from_millis(20)).await;
}

async fn a_rerun_shuts_out_its_own_task_and_no_other(way: Way) {
    let rig = Rig::by(way).await;
    let mut held = Vec::new();
    for task in ["same", "other"] {
        let put = Commit::new().put(0, task, ABANDONED);
        held.push(Run::start(&rig, task).await.die_sending(put).await);
    }
    let rerun = rig.client();
    rerun.take_over(b"same");
    rerun.commit(Commit::new().put(0, "same", "later")).await.unwrap();
    for run in &held {
        deliver(run).await;
    }
    eventually("the other lands", async || rig.store.get(0, b"other").unwrap().is_some()).await;
    assert_eq!(rig.store.get(0, b"same").unwrap().unwrap().value, "later");
}
both_ways!(a_rerun_shuts_out_its_own_task_and_no_other);

#[tokio::test]
async fn runs_of_one_task_that_are_all_alive_save_each_commit_once_and_in_order() {
    let rig = Rig::start().await;
    let run = async |shard| {
        let client = rig.client();
        client.take_over(b"task");
        let append = |it: u32| client.commit(Commit::new().append(shard, "n", it.to_string()));
        assert!(join_all((0..200).map(append)).await.iter().all(Result::is_ok));
        let saved = rig.store.scan(Scan::prefix(shard, "n")).unwrap().entries;
        assert!(saved.iter().map(|it| it.value.clone()).eq((0..200).map(|it| it.to_string())));
    };
    join_all((0..16).map(run)).await;
}

/// Each commit appends its run's number to its task's log. A killed run may be missing there, or
/// late among other killed ones, but never behind a later run that ended.
#[tokio::test]
async fn storms_of_killed_runs_and_restarts_leave_each_task_in_order() {
    for seed in 0..4 {
        let (mut rng, mut rig) = (fastrand::Rng::with_seed(seed), Rig::start().await);
        let mut held = Vec::new();
        for number in 0..40 {
            let task = rng.u32(..3);
            let entry = |kind| Commit::new().append(task, "log", format!("{number:02} {kind}"));
            match rng.u8(..12) {
                0 => {
                    // No connection outlasts the node.
                    held.clear();
                    rig.abort();
                    rig.resume().await;
                }
                1..4 if !held.is_empty() => {
                    deliver(&held.swap_remove(rng.usize(..held.len()))).await
                }
                choice => {
                    let run = Run::start(&rig, &task.to_string()).await;
                    if choice % 2 == 0 {
                        run.client.commit(entry("saved")).await.unwrap();
                    }
                    held.push(run.die_sending(entry(ABANDONED)).await);
                }
            }
        }
        for run in held {
            deliver(&run).await;
        }
        for task in 0..3 {
            let log = rig.store.scan(Scan::prefix(task, "log")).unwrap().entries;
            for (at, saved) in log.iter().enumerate().filter(|it| it.1.value.ends_with(b"saved")) {
                let is_later = |it: &shardroot_client::Item| it.value[..2] >= saved.value[..2];
                assert!(log[at..].iter().all(is_later), "seed {seed}: {log:?}");
            }
        }
    }
}
