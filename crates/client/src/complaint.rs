//! Telling a partition that its leader cannot be reached from here.
//!
//! Its followers may still hear it, and would then keep it for ever. So a client that waits for a
//! leader which sends it nothing at all tells the other members. The leader hands over if it has
//! lost most of its callers.
//!
//! A client with a bad link or a full machine would do no better with another leader. So it tells
//! only a follower that has answered it promptly, several times running, while the leader has not.

use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::join_all;
use shardroot_wire::pb;
use tokio::time::{Instant, sleep, sleep_until};

use crate::budget::Why;
use crate::fleet::Located;
use crate::pace::attend;
use crate::route::Route;

/// How long the leader must be silent before it is asked, and the pause between lasting complaints.
const SILENCE: Duration = Duration::from_millis(450);
/// One that answers is asked less and less often, since it may be overloaded.
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// The pause between two questions to a follower. An answer is prompt unless it is later than the
/// quickest by more than this, as any is that had to be sent again.
const GAP: Duration = Duration::from_millis(100);
/// So many prompt answers in a row make a case, and so many more after each that was not.
const RUN: u32 = 4;
const LONGEST_RUN: u32 = 5 * RUN;

/// Who leads by the latest word, and how many bytes have come from there.
type Heard = (String, u64);

impl Route {
    /// Complains for as long as it is polled, and there is cause. A route's callers take turns.
    pub async fn complain(&self) -> Infallible {
        let _turn = self.complaining.lock().await;
        let mut pause = SILENCE;
        loop {
            let before = self.heard_from_leader();
            attend(pause + self.fleet.pace.round_trip()).await;
            let Some(before) = before.filter(|it| self.has_copies() && self.is_still(it)) else {
                continue;
            };
            let members = self.seen.addrs.lock().clone();
            let followers = members.iter().filter(|it| **it != before.0);
            let told = async {
                attend(GAP + self.fleet.pace.round_trip()).await;
                join_all(followers.map(|it| self.tell(it, &before, &members))).await
            };
            tokio::select! {
                () = self.await_answer(&before.0) => pause = (2 * pause).min(LONGEST_PAUSE),
                _ = told => {}
            }
        }
    }

    fn heard_from_leader(&self) -> Option<Heard> {
        let leader = self.seen.addrs.lock().first()?.clone();
        let received = self.fleet.line(&leader).ok()?.received();
        Some((leader, received))
    }

    fn is_still(&self, before: &Heard) -> bool {
        self.heard_from_leader().as_ref() == Some(before)
    }

    async fn await_answer(&self, leader: &str) {
        while self.fleet.locate_for(Why::Again, leader).await.is_err() {
            sleep(SILENCE).await;
        }
    }

    /// Goes on until the leader is heard from, or the `members` change.
    async fn tell(&self, follower: &str, before: &Heard, members: &[String]) {
        let (fleet, leader) = (&self.fleet, &before.0);
        let (mut run, mut needed, mut pause, mut quickest) = (0, RUN, GAP, Duration::MAX);
        while self.is_still(before) && *self.seen.addrs.lock() == members {
            let unreached = if run >= needed { leader.clone() } else { String::new() };
            let request = pb::LocateRequest { unreached, ..Default::default() };
            let asked = Instant::now();
            // One that fails is left to the search.
            let follows = !fleet.budget.fails(follower) && {
                let answer = fleet.identify(follower, request).await;
                matches!(answer, Ok(Located::Ours(info)) if info.leader == *leader)
            };
            if follows {
                quickest = quickest.min(asked.elapsed());
            }
            if follows && asked.elapsed() <= GAP + quickest {
                (run, pause) = (run + 1, GAP);
                // A leader heeds only complaints that last, so the case is kept up until it could.
                sleep_until(asked + if run > needed + RUN + 1 { SILENCE } else { GAP }).await;
            } else {
                (run, needed) = (0, LONGEST_RUN.min(needed + RUN));
                pause = (2 * pause).min(LONGEST_PAUSE);
                sleep(pause).await;
            }
        }
    }
}
