//! Many clients, each with a read or two under way, and three nodes that answer in turn.

use std::collections::VecDeque;

use super::*;

const CLIENTS: usize = 200;
/// The reads that they make in a millisecond.
const OFFERED: usize = 25;
const LEADER: usize = 0;
const COST: usize = 220;

#[derive(Default)]
struct Client {
    spread: Spread,
    lanes: [VecDeque<Read>; REPLICAS],
}

struct Read {
    queued: Instant,
    is_timed: bool,
    is_hedged: bool,
}

/// What happened in one second.
#[derive(Debug, Default)]
struct Second {
    taken: [usize; REPLICAS],
    hedges: usize,
    /// The longest queue, in milliseconds.
    longest: [usize; REPLICAS],
}

impl Client {
    fn backlogs(&self) -> [usize; REPLICAS] {
        self.lanes.each_ref().map(|lane| lane.len() * COST)
    }

    /// As a lane does at its tick. Gives the lane and the number of the hedges.
    fn hedge(&mut self, replica: usize, absent: [bool; REPLICAS]) -> Option<(usize, usize)> {
        let now = Instant::now();
        let oldest = self.lanes[replica].iter().find(|it| !it.is_hedged)?.queued;
        let (other, before) =
            self.spread.stand_in((replica, oldest), LEADER, absent, self.backlogs(), now)?;
        let late = self.lanes[replica].iter_mut().filter(|it| !it.is_hedged && it.queued < before);
        let waits = Vec::from_iter(late.map(|it| (it.is_hedged = true, now - it.queued).1));
        self.spread.note(replica, *waits.first()?);
        let hedge = |_| Read { queued: now, is_timed: true, is_hedged: true };
        self.lanes[other].extend(waits.iter().map(hedge));
        Some((other, waits.len()))
    }
}

/// Runs four seconds. `capacity` gets the millisecond, and gives the reads that each node answers in it.
async fn run(absent: [bool; REPLICAS], capacity: impl Fn(usize) -> [usize; 3]) -> [Second; 4] {
    let (mut rng, mut seconds) = (fastrand::Rng::with_seed(1), <[Second; 4]>::default());
    let mut clients = Vec::from_iter((0..CLIENTS).map(|_| Client::default()));
    let mut queues = <[VecDeque<(usize, usize)>; REPLICAS]>::default();
    let node_of = |lane: usize| if absent[lane] { LEADER } else { lane };
    // They did not all start at once.
    clients.iter().for_each(|it| it.spread.reads.store(rng.usize(..1000), Relaxed));
    for millis in 0..4000 {
        tokio::time::advance(Duration::from_millis(1)).await;
        let (now, second) = (Instant::now(), &mut seconds[millis / 1000]);
        for (node, capacity) in capacity(millis).into_iter().enumerate() {
            second.longest[node] = second.longest[node].max(queues[node].len() / capacity.max(1));
            let count = capacity.min(queues[node].len());
            for (client, lane) in queues[node].drain(..count) {
                let Client { spread, lanes } = &mut clients[client];
                let Read { queued, is_timed, .. } = lanes[lane].pop_front().unwrap();
                is_timed.then(|| spread.note(lane, now - queued));
                spread.reach(lane, queued, now);
            }
        }
        for at in (millis % 3..CLIENTS).step_by(3) {
            for (lane, count) in (0..REPLICAS).filter_map(|it| clients[at].hedge(it, absent)) {
                queues[node_of(lane)].extend(std::iter::repeat_n((at, lane), count));
                second.hedges += count;
            }
        }
        for _ in 0..OFFERED {
            let (at, shard) = (rng.usize(..CLIENTS), rng.u32(..4096));
            let client = &mut clients[at];
            let (lane, is_timed) = client.spread.choose(shard, LEADER, absent, client.backlogs());
            client.lanes[lane].push_back(Read { queued: now, is_timed, is_hedged: false });
            queues[node_of(lane)].push_back((at, lane));
            second.taken[node_of(lane)] += 1;
        }
    }
    seconds
}

#[tokio::test(start_paused = true)]
async fn a_crowd_comes_back_to_a_follower_soon_after_a_hiccup() {
    let capacity = |millis| [30, if (700..800).contains(&millis) { 0 } else { 30 }, 30];
    let seconds = run([false; REPLICAS], capacity).await;
    assert!(seconds[1].taken[1] > 450 * OFFERED, "{seconds:?}");
    assert!(seconds.iter().all(|it| it.taken[LEADER] == 0), "{seconds:?}");
}

#[tokio::test(start_paused = true)]
async fn followers_that_a_crowd_fills_are_relieved_with_few_copies_and_no_queue_at_the_leader() {
    // They lack a fifth of what they need, and the leader has room for that and little more.
    for (absent, capacity) in [([false; 3], [8, 10, 10]), ([false, true, false], [8, 0, 20])] {
        let seconds = run(absent, |millis| if millis < 500 { [30; 3] } else { capacity }).await;
        for Second { hedges, longest, .. } in &seconds[1..] {
            assert!(*hedges < 50 * OFFERED, "{seconds:?}");
            assert!(longest[LEADER] < 30 && longest[2] < 150, "{seconds:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_crowd_that_is_too_much_for_all_leaves_the_leader_a_short_queue() {
    let seconds = run([false; 3], |millis| if millis < 500 { [30; 3] } else { [5, 8, 8] }).await;
    assert!(seconds.iter().all(|it| it.longest[LEADER] < 50), "{seconds:?}");
}

#[tokio::test(start_paused = true)]
async fn a_stall_of_all_nodes_adds_few_reads_and_leaves_none_at_the_leader() {
    let capacity = |millis| if (500..900).contains(&millis) { [0; 3] } else { [25; 3] };
    let seconds = run([false; REPLICAS], capacity).await;
    // Ten thousand wait for the stall's end.
    assert!(seconds.iter().map(|it| it.hedges).sum::<usize>() < 2500, "{seconds:?}");
    assert!(seconds[2].taken[LEADER] == 0 && seconds[2].taken[1] > 450 * OFFERED, "{seconds:?}");
}

#[tokio::test(start_paused = true)]
async fn the_leader_shares_a_crowds_reads_with_its_only_follower_before_they_are_slow() {
    for capacity in [[10, 0, 20], [7, 0, 22], [3, 0, 28]] {
        let seconds = run([false, true, false], |_| capacity).await;
        let is_short = |it: &Second| it.longest[LEADER] < 15 && it.longest[2] < 15;
        assert!(seconds[1..].iter().all(is_short), "{seconds:?}");
    }
}
