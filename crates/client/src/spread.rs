//! Which replica a read goes to, when any may answer.
//!
//! Each shard has its usual follower, so that two caches hold different halves of the data, and the
//! leader is left to commit. One that is slow or absent, or has a backlog, loses its shards to the
//! other for as long as that lasts. A shard so hot that it unbalances the two is read from both.
//!
//! The leader helps only while both are far slower or one is away, and not if reads themselves have made them so.
//! Those reads would slow its commits, and with them the followers, so they wait or are shed.
//!
//! A thousand clients that each have a read or two under way see a node slow down at the same moment,
//! and none has a backlog. So the leader takes such reads only one at a time and while it stays quick,
//! and gets no copy of one that is just waiting its turn. Each read is timed, and a follower that was
//! slow is soon tried again, or one hiccup would leave the whole crowd on the other for many seconds.
//!
//! A read costs several times as much where it is not cached. So replicas that are all a little slow
//! must keep their shards, or they make each other slower.

use std::sync::atomic::{AtomicI32, AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::ShardId;

/// Streams to spread reads over: one for each of a partition's replicas.
pub(crate) const REPLICAS: usize = 3;
/// A replica is slow if it takes twice as long as the quickest, and this much more.
pub(crate) const WAIT_SLACK: Duration = Duration::from_millis(10);
/// It takes this much more again to bring the leader in, or to hedge against one that still answers.
const PATIENCE: Duration = Duration::from_millis(40);
/// A replica that has said that it has too many reads is believed for this long.
const SWAMPED_FOR: Duration = Duration::from_millis(500);
/// As [`WAIT_SLACK`], for the cost of its unanswered reads: about 150 gets.
const BACKLOG_SLACK: usize = 32 << 10;
/// Behind a smaller backlog every read is timed: about 20 gets.
const FEW: usize = 4 << 10;
/// Otherwise one in this many is. It is a prime, so that reads of shards in turn time each replica.
const TIME_EVERY: usize = 17;
/// One in this many goes to its usual replica even if that was slow or absent, to see whether it still is.
const PROBE_EVERY: usize = TIME_EVERY * TIME_EVERY;
/// A slow one is also tried once it has had nothing to answer for so many times its wait, or so long.
const REST: (u32, Duration) = (4, Duration::from_millis(500));
/// The leader rests this many times as long, since commits wait behind its reads.
const LEADERS_REST: u64 = 4;

/// The balance between the followers is that of about so many reads.
const MEMORY: i32 = 256;
/// Hot shards leave a follower that has had this many more of them than the other.
const LEAN: i32 = 16;

#[derive(Default)]
pub(crate) struct Spread {
    reads: AtomicUsize,
    /// The last shard that was read, of those with each remainder. One that finds itself here is hot.
    last: [AtomicU32; 32],
    /// How many more reads the even shards' follower has had lately, times [`MEMORY`].
    lean: AtomicI32,
    /// How long each replica has lately taken, in microseconds.
    waits: [AtomicU64; REPLICAS],
    heard: Mutex<Heard>,
}

#[derive(Clone, Copy, Default)]
struct Heard {
    /// When the read that each answered last was queued, and when it was answered.
    reached: [Option<(Instant, Instant)>; REPLICAS],
    /// When each last said that it has too many reads.
    swamped: [Option<Instant>; REPLICAS],
    /// The shortest wait of any read.
    least: Option<Duration>,
}

impl Heard {
    /// Whether a replica that takes this long has next to no queue.
    fn is_prompt(&self, micros: u64) -> bool {
        Duration::from_micros(micros) <= 2 * self.least.unwrap_or_default() + WAIT_SLACK
    }

    /// Whether it is so long since `replica` answered, after such a wait, that it may have recovered.
    fn has_rested(&self, replica: usize, micros: u64, now: Instant) -> bool {
        let rest = REST.1.min(REST.0 * Duration::from_micros(micros));
        self.reached[replica].is_some_and(|(_, answered)| now >= answered + rest)
    }
}

impl Spread {
    /// The replica for a read of `shard`, and whether to [`note`](Self::note) how long it takes.
    /// `leader` is too high for a replica if it is not known. The lane of an `absent` one leads
    /// to some other replica, most likely the leader.
    pub fn choose(
        &self,
        shard: ShardId,
        leader: usize,
        absent: [bool; REPLICAS],
        backlogs: [usize; REPLICAS],
    ) -> (usize, bool) {
        let count = self.reads.fetch_add(1, Relaxed);
        let waits = self.waits.each_ref().map(|wait| wait.load(Relaxed));
        let wait = |at: usize| Duration::from_micros(waits[at]);
        let is_probe = count.is_multiple_of(PROBE_EVERY);
        let choices = match leader {
            0..REPLICAS => {
                let step = 1 + usize::from(self.is_odd(shard));
                [step, REPLICAS - step, 0].map(|step| (leader + step) % REPLICAS)
            }
            _ => [0, 1, 2].map(|step| (shard as usize + step) % REPLICAS),
        };
        // A backlog alone does not bring the leader in: a long round trip makes one too.
        let followers = choices.into_iter().filter(|&at| at != leader && !absent[at]);
        let best = followers.min_by_key(|&at| waits[at]);
        // What the leader once took would otherwise keep it out for good.
        let may_need_leader = best.is_some_and(|at| wait(at) > PATIENCE && !self.is_swamped(at));
        if may_need_leader && leader < REPLICAS && count.is_multiple_of(2 * PROBE_EVERY) {
            return (leader, true);
        }
        let has_rested = |at: usize| self.heard.lock().has_rested(at, waits[at], Instant::now());
        let is_quick = |at: usize| best.is_some_and(|best| wait(at) <= slow_beside(waits[best]));
        let is_open = |&at: &usize| match at == leader {
            true => best.is_none_or(|best| {
                may_need_leader && wait(best) > slow_beside(waits[at]) + PATIENCE
            }),
            false => {
                is_probe || !absent[at] && (is_quick(at) || backlogs[at] == 0 && has_rested(at))
            }
        };
        let open = choices.into_iter().filter(is_open);
        let least = open.clone().map(|at| backlogs[at]).min().unwrap_or(0);
        let chosen = open.into_iter().find(|&at| backlogs[at] <= 2 * least + BACKLOG_SLACK);
        let chosen = chosen.unwrap_or(choices[0]);
        // One follower cannot do the work of two, so then the leader helps before that one is slow.
        let is_short = (0..REPLICAS).any(|at| at != leader && absent[at]);
        let is_alone = |at: usize| is_short && !self.is_swamped(at);
        let is_idle = backlogs.get(leader) == Some(&0) && backlogs[chosen] > 0;
        if is_idle && (may_need_leader || best.is_some_and(is_alone)) {
            let is_quicker = is_open(&leader) || is_short && wait(leader) <= wait(chosen);
            let heard = self.heard.lock();
            if is_quicker && heard.is_prompt(waits[leader])
                || heard.has_rested(leader, LEADERS_REST * waits[leader], Instant::now())
            {
                return (leader, true);
            }
        }
        (chosen, backlogs[chosen] < FEW || count.is_multiple_of(TIME_EVERY))
    }

    /// Whether a read of `shard` should go to the odd shards' follower. Callers that race lose a count.
    fn is_odd(&self, shard: ShardId) -> bool {
        let (last, lean) = (&self.last[shard as usize % self.last.len()], self.lean.load(Relaxed));
        let is_hot = last.swap(shard, Relaxed) == shard;
        let is_odd = if is_hot && lean.abs() > LEAN * MEMORY { lean > 0 } else { shard % 2 == 1 };
        self.lean.store(lean - lean / MEMORY + if is_odd { -MEMORY } else { MEMORY }, Relaxed);
        is_odd
    }

    /// The best replica other than `replica`, and the time before which a read was queued if it is
    /// late. That is also before one that this other has answered, or a stall of them all would
    /// double their load. One that has nothing to answer is tried with the `oldest` alone.
    pub fn stand_in(
        &self,
        (replica, oldest): (usize, Instant),
        leader: usize,
        absent: [bool; REPLICAS],
        backlogs: [usize; REPLICAS],
        now: Instant,
    ) -> Option<(usize, Instant)> {
        let reached = self.heard.lock().reached;
        let answered_in = |time| reached[replica].filter(|&(_, answered)| now < answered + time);
        let answers = answered_in(WAIT_SLACK).is_some();
        // While it moves, the reads that were queued after this are only waiting their turn.
        let usual = Duration::from_micros(self.waits[replica].load(Relaxed));
        let passed = answered_in(usual.max(WAIT_SLACK + PATIENCE)).map_or(now, |it| it.0);
        let may_lead = |at: usize| at == leader || absent[at];
        let others = (1..REPLICAS).map(|step| (replica + step) % REPLICAS);
        let others = others.filter(|&at| !(may_lead(at) && self.is_swamped(replica)));
        let offers = others.filter_map(|at| {
            let reached = if backlogs[at] == 0 { now } else { reached[at]?.0 };
            let patience = if answers || may_lead(at) { PATIENCE } else { Duration::ZERO };
            let slow = now.checked_sub(slow_beside(self.waits[at].load(Relaxed)) + patience)?;
            Some((at, reached.min(slow).min(if may_lead(at) { passed } else { now })))
        });
        let (at, before) = offers.max_by_key(|&(at, before)| (before, !absent[at]))?;
        let trial = oldest + Duration::from_nanos(1);
        Some((at, before.min(reached[at].map_or(trial, |(queued, _)| queued.max(trial)))))
    }

    /// Notes that `replica` has answered a read that was `queued` then.
    pub fn reach(&self, replica: usize, queued: Instant, now: Instant) {
        let (mut heard, lately, wait) = (self.heard.lock(), &self.waits[replica], now - queued);
        // What it took before its rest says nothing any more.
        if heard.has_rested(replica, lately.load(Relaxed), queued) {
            lately.fetch_min(wait.as_micros() as u64, Relaxed);
        }
        heard.reached[replica] = Some((queued, now));
        heard.least = Some(heard.least.map_or(wait, |least| least.min(wait)));
    }

    pub fn note_swamped(&self, replica: usize, now: Instant) {
        self.heard.lock().swamped[replica] = Some(now);
    }

    /// Whether `replica` has lately said that it has too many reads.
    pub fn is_swamped(&self, replica: usize) -> bool {
        self.heard.lock().swamped[replica].is_some_and(|at| at.elapsed() < SWAMPED_FOR)
    }

    pub fn note(&self, replica: usize, wait: Duration) {
        let lately = &self.waits[replica];
        lately.store((3 * lately.load(Relaxed) + wait.as_micros() as u64) / 4, Relaxed);
    }
}

fn slow_beside(micros: u64) -> Duration {
    2 * Duration::from_micros(micros) + WAIT_SLACK
}

#[cfg(test)]
mod crowd_tests;

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 6,000 reads each replica gets, if they take so many milliseconds.
    fn shares(spread: &Spread, millis: [u64; REPLICAS]) -> [usize; REPLICAS] {
        let mut shares = [0; REPLICAS];
        for shard in 0..6000 {
            let (replica, is_timed) = spread.choose(shard, 0, [false; REPLICAS], [0; REPLICAS]);
            shares[replica] += 1;
            if is_timed {
                spread.note(replica, Duration::from_millis(millis[replica]));
            }
        }
        shares
    }

    #[test]
    fn a_slow_replica_gets_under_one_read_in_a_hundred_until_it_recovers() {
        let spread = Spread::default();
        assert_eq!(shares(&spread, [1, 4, 4]), [0, 3000, 3000]);
        let [.., slow] = shares(&spread, [1, 4, 100]);
        assert!(slow < 60, "{slow}");
        let [.., early] = shares(&spread, [1, 4, 4]);
        let [.., late] = shares(&spread, [1, 4, 4]);
        assert!(early < late);
        assert_eq!(shares(&spread, [1, 4, 4]), [0, 3000, 3000]);
    }

    #[test]
    fn a_hot_shard_is_shared_and_the_others_stay_where_they_are_cached() {
        for one_in in [1, 3, 5] {
            let (spread, mut shares) = (Spread::default(), [0; REPLICAS]);
            for count in 0..6000 {
                let shard = if count % one_in == 0 { 7 } else { 100 + count };
                let (replica, _) = spread.choose(shard, 0, [false; REPLICAS], [0; REPLICAS]);
                assert!(shard == 7 || replica as u32 == 1 + shard % 2, "{shard}");
                shares[replica] += 1;
            }
            assert!((2700..3300).contains(&shares[1]), "{one_in}: {shares:?}");
        }
    }

    #[test]
    fn the_leader_takes_a_backlog_only_while_both_followers_are_slow() {
        let (spread, full) = (Spread::default(), 2 * BACKLOG_SLACK);
        let choose = |backlogs| spread.choose(0, 1, [false; REPLICAS], backlogs).0;
        let backlogs = [[0; 3], [0, 0, full], [full, 0, full]];
        assert_eq!(backlogs.map(choose), [2, 0, 2]);
        spread.note(0, Duration::from_millis(1000));
        // The manual's limit is 50 ms.
        for (micros, chosen) in [(50_000, [2, 2, 2]), (50_001, [2, 1, 1])] {
            spread.waits[2].store(micros, Relaxed);
            assert_eq!(backlogs.map(choose), chosen);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_leader_is_spared_while_the_followers_say_that_reads_swamp_them() {
        let (spread, full) = (Spread::default(), 2 * BACKLOG_SLACK);
        tokio::time::advance(Duration::from_secs(1)).await;
        let stand_in = || {
            spread
                .stand_in((1, Instant::now()), 0, [false; 3], [0, full, full], Instant::now())
                .map(|it| it.0)
        };
        (1..REPLICAS).for_each(|replica| spread.note_swamped(replica, Instant::now()));
        assert_eq!(shares(&spread, [1, 100, 100])[0], 0);
        assert_eq!(spread.choose(0, 0, [false; 3], [0, full, full]).0, 1);
        assert_eq!(stand_in(), None);
        // They may have stopped since.
        tokio::time::advance(SWAMPED_FOR).await;
        assert_eq!(spread.choose(0, 0, [false; 3], [0, full, full]).0, 0);
        assert_eq!(stand_in(), Some(0));
    }

    #[test]
    fn an_absent_follower_leaves_its_shards_to_the_other_and_gets_only_probes() {
        let shares = |absent| {
            let (spread, mut shares) = (Spread::default(), [0; REPLICAS]);
            for shard in 0..20 * PROBE_EVERY as ShardId {
                shares[spread.choose(shard, 0, absent, [0; REPLICAS]).0] += 1;
            }
            shares
        };
        assert_eq!(shares([false, false, true]), [0, 5770, 10]);
        assert_eq!(shares([false, true, true]), [5760, 10, 10]);
    }

    #[test]
    fn a_leader_that_was_slow_helps_again_once_it_is_quick() {
        let (spread, full) = (Spread::default(), 2 * BACKLOG_SLACK);
        let choose = || spread.choose(0, 0, [false; 3], [0, full, full]).0;
        spread.note(0, Duration::from_secs(2));
        let [probes, ..] = shares(&spread, [500, 100, 100]);
        assert!(probes < 20, "{probes}");
        assert_eq!(choose(), 1);
        (0..2).for_each(|_| _ = shares(&spread, [1, 100, 100]));
        assert_eq!(choose(), 0);
    }

    #[test]
    fn a_read_is_late_only_beside_a_replica_that_has_got_further() {
        let (spread, stalled) = (Spread::default(), Instant::now());
        let now = stalled + Duration::from_secs(1);
        (0..REPLICAS).for_each(|replica| spread.reach(replica, stalled, stalled));
        assert_eq!(spread.stand_in((0, now), 0, [false; 3], [1; 3], now).unwrap().1, stalled);
        assert_eq!(
            spread.stand_in((0, now), 0, [false; 3], [1, 0, 1], now),
            Some((1, now - WAIT_SLACK))
        );
        spread.reach(2, now, now);
        assert_eq!(
            spread.stand_in((0, now), 0, [false; 3], [1; 3], now),
            Some((2, now - WAIT_SLACK))
        );
    }

    #[test]
    fn followers_that_are_both_a_little_slow_keep_their_shards_and_are_not_hedged() {
        let (spread, now) = (Spread::default(), Instant::now() + Duration::from_secs(1));
        assert_eq!(shares(&spread, [1, 20, 25]), [0, 3000, 3000]);
        spread.reach(1, now - Duration::from_millis(20), now);
        let late = |now| now - spread.stand_in((1, now), 0, [false; 3], [0, 1, 1], now).unwrap().1;
        assert_eq!(late(now), WAIT_SLACK + PATIENCE);
    }
}
