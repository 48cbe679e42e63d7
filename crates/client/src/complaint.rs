//! Telling a partition that its leader cannot be reached from here.
//!
//! Its followers may still hear it, and would then keep it for ever. So a client that waits for a
//! leader which sends it nothing at all tells the other members. The leader hands over if it has
//! lost most of its callers.

use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::join_all;
use shardroot_wire::pb;
use tokio::time::{sleep, timeout};

use crate::route::Route;

/// How long the leader must be silent before it is asked, and how long it has to answer.
const SILENCE: Duration = Duration::from_millis(450);

/// One that answers is asked less and less often, since it may be overloaded.
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

impl Route {
    /// Complains for as long as it is polled, and there is cause. A route's callers take turns.
    pub async fn complain(&self) -> Infallible {
        let _turn = self.complaining.lock().await;
        let mut pause = SILENCE;
        loop {
            let before = self.heard_from_leader();
            sleep(pause).await;
            let Some((leader, _)) = before.clone().filter(|_| self.has_copies()) else { continue };
            let mut members = Vec::new();
            while self.heard_from_leader() == before {
                let ask = async { self.fleet.locate(&leader).await.is_ok() };
                let answer = async { tokio::join!(timeout(SILENCE, ask), sleep(SILENCE)).0 };
                let told = join_all(members.iter().map(|it: &String| self.tell(it, &leader)));
                if tokio::join!(answer, told).0 == Ok(true) {
                    pause = (2 * pause).min(LONGEST_PAUSE);
                    break;
                }
                members =
                    self.seen.addrs.lock().iter().filter(|it| **it != leader).cloned().collect();
            }
        }
    }

    /// Who leads by the latest word, and how many bytes have come from there.
    fn heard_from_leader(&self) -> Option<(String, u64)> {
        let leader = self.seen.addrs.lock().first()?.clone();
        let received = self.fleet.line(&leader).ok()?.received();
        Some((leader, received))
    }

    async fn tell(&self, member: &str, leader: &str) {
        let request = pb::LocateRequest { unreached: leader.into(), ..Default::default() };
        let Ok(mut rpc) = self.fleet.rpc(member) else { return };
        timeout(SILENCE, rpc.locate(request)).await.ok();
    }
}
