//! More commits than a node can save, for longer than a burst.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use futures_util::future::{join, join_all};
use shardroot_client::{Bytes, Cause, Client, CommitError, Outcome, Scan};
use tokio::time::{interval, timeout};

use crate::proxy::Flow;
use crate::support::{Rig, numbered};

/// Sends 8 MB a second, where a slow proxy passes at most 3, until a refusal sets `stop`.
async fn flood(
    client: &Client,
    is_loader: bool,
    stop: &Arc<AtomicBool>,
) -> Vec<impl Future<Output = Outcome> + use<>> {
    let (mut ticks, mut outcomes) = (interval(Duration::from_millis(1)), Vec::new());
    let padding = Bytes::from(vec![0; 8_000]);
    // It goes on for a while, so that a loader would be refused too if it ever were.
    let mut afterward = 0..600;
    while !stop.load(SeqCst) || afterward.next().is_some() {
        ticks.tick().await;
        if is_loader {
            client.ready().await;
        }
        let commit = numbered(outcomes.len() as u64).put(2, "padding", padding.clone());
        let ((done, outcome), stop) = (tokio::sync::oneshot::channel(), stop.clone());
        client.submit(commit, move |outcome| {
            stop.fetch_or(outcome.is_err(), SeqCst);
            done.send(outcome).ok();
        });
        outcomes.push(async { outcome.await.unwrap() });
    }
    outcomes
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_overload_refuses_all_but_a_bulk_loader_and_nothing_refused_applies() {
    let (shed, loaded) = (Rig::start().await, Rig::start().await);
    let unbounded = shardroot_client::Config {
        queue_bytes: usize::MAX,
        timeout: Duration::MAX,
        ..Default::default()
    };
    let [client, loader] = [&shed, &loaded].map(|rig| rig.client_with(unbounded.clone()));
    [&shed, &loaded].iter().for_each(|rig| rig.proxy.set(Flow::Slow));
    let stop = Arc::default();
    let floods = join(flood(&client, false, &stop), flood(&loader, true, &stop));
    let (sent, loads) = timeout(Duration::from_secs(60), floods).await.expect("a refusal");
    [&shed, &loaded].iter().for_each(|rig| rig.proxy.set(Flow::Open));

    assert!(join_all(loads).await.iter().all(Result::is_ok));
    let mut saved = Vec::new();
    for (number, outcome) in join_all(sent).await.into_iter().enumerate() {
        match outcome {
            Ok(_) => saved.push(number.to_string()),
            Err(CommitError::Refused(Cause::Overloaded, _)) => {}
            Err(error) => panic!("{error}"),
        }
    }
    client.commit(numbered(u64::MAX)).await.unwrap();
    saved.push(u64::MAX.to_string());
    let log = shed.store.scan(Scan::prefix(0, "log/").limit(usize::MAX)).unwrap().entries;
    assert_eq!(Vec::from_iter(log.into_iter().map(|item| item.value)), saved);
}
