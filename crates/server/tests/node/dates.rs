//! A caller's clock that is ahead of the node's does not make `seq_at` late.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use shardroot_client::{Client, Commit};
use shardroot_server::Lone;
use shardroot_store::env::{Clock, Env};
use shardroot_store::{Options, Store};
use tokio::time::sleep;

use crate::proxy::{Flow, Proxy};
use crate::support::{loopback, serve};

struct AnHourBehind(Arc<dyn Clock>);

impl Clock for AnHourBehind {
    fn monotonic(&self) -> Duration {
        self.0.monotonic()
    }

    fn wall_micros(&self) -> u64 {
        self.0.wall_micros() - 3_600_000_000
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_that_is_held_up_is_not_answered_for_a_later_date() {
    let dir = tempfile::tempdir().unwrap();
    let env = Env::os(dir.path());
    let env = Env { clock: Arc::new(AnHourBehind(env.clock.clone())), ..env };
    let store = Store::open_in(env, Options::creating()).unwrap();
    let (node, proxy) = (serve(loopback(), Lone::new(store)).await, Proxy::start().await);
    proxy.point_at(Some(node.addr()));
    let client = Client::new([&proxy.addr], Default::default()).unwrap();

    let old = client.commit(Commit::new().put(1, "old", "")).await.unwrap().seq;
    let date = UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
    sleep(Duration::from_millis(1500)).await;
    client.commit(Commit::new().put(1, "new", "")).await.unwrap();
    proxy.set(Flow::Frozen);
    let thaw = async {
        sleep(Duration::from_secs(2)).await;
        proxy.set(Flow::Open);
    };
    let (seq, ()) = tokio::join!(client.seq_at(date), thaw);
    assert!(seq.unwrap() <= old);
}
