//! Callers before a store that works through its queue at a fixed speed, in simulated time.

use std::sync::atomic::AtomicBool;

use shardroot_wire::Sender;
use tokio::spawn;
use tokio::time::sleep_until;

use super::*;

const ROOM: u64 = 64 << 20;
const COMMIT: u64 = 2 << 10;
/// What the store does in a second: 100,000 commits.
const SPEED: u64 = 100_000 * COMMIT;
const RUN: Duration = Duration::from_secs(4);

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

struct Store {
    shares: Arc<Shares>,
    busy_until: Mutex<Instant>,
    /// What follows the work, such as a sync.
    delay: Mutex<Duration>,
    is_over: AtomicBool,
}

impl Store {
    fn new(delay: Duration) -> Arc<Self> {
        let (shares, busy_until) = (Shares::new(), Instant::now().into());
        Arc::new(Self { shares, busy_until, delay: delay.into(), is_over: false.into() })
    }

    fn answer(&self, turn: Turn) -> impl Future<Output = ()> + use<> {
        self.work(turn.ticket.cost, turn)
    }

    fn work<T>(&self, cost: u64, turn: T) -> impl Future<Output = ()> + use<T> {
        let mut busy_until = self.busy_until.lock();
        let work = Duration::from_secs_f64(cost as f64 / SPEED as f64);
        *busy_until = busy_until.max(Instant::now()) + work;
        let done = *busy_until + *self.delay.lock();
        async move {
            sleep_until(done).await;
            drop(turn);
        }
    }

    /// A stream that always has another message of `cost`. Gives its part of the store's speed.
    fn flood(self: &Arc<Self>, cost: u64) -> impl Future<Output = f64> + use<> {
        self.flood_from(0, cost)
    }

    fn flood_from(self: &Arc<Self>, origin: u8, cost: u64) -> impl Future<Output = f64> + use<> {
        let (store, share) = (self.clone(), self.shares.open(origin));
        let flooding = spawn(async move {
            let mut sent = 0;
            while !store.is_over.load(Relaxed) {
                spawn(store.answer(share.join(cost, ROOM).come().await));
                sent += cost;
            }
            sent as f64 / (SPEED * RUN.as_secs()) as f64
        });
        async { flooding.await.unwrap() }
    }

    /// Ends the run with one commit after another. Gives the wait that all but 1 in 100 stay within.
    async fn polite_wait(&self) -> Duration {
        let (share, end, mut waits) = (self.shares.open(0_u8), Instant::now() + RUN, Vec::new());
        while let asked = Instant::now()
            && asked < end
        {
            self.answer(share.try_join(COMMIT, ROOM, None).unwrap().come().await).await;
            waits.push(asked.elapsed());
        }
        self.is_over.store(true, Relaxed);
        waits.sort();
        waits[waits.len() * 99 / 100]
    }
}

#[tokio::test(start_paused = true)]
async fn a_light_caller_passes_floods_which_share_the_rest_by_cost() {
    for sizes in [&[128][..], &[16, 400], &[128; 200]] {
        let store = Store::new(ms(2));
        let floods = Vec::from_iter(sizes.iter().map(|commits| store.flood(commits * COMMIT)));
        let wait = store.polite_wait().await;
        let parts = futures_util::future::join_all(floods).await;
        assert!(wait <= ms(25), "{sizes:?}: {wait:?}");
        let equal = 1.0 / sizes.len() as f64;
        assert!(parts.iter().all(|part| (0.6..1.6).contains(&(part / equal))), "{parts:?}");
        assert!(parts.iter().sum::<f64>() > 0.95, "{parts:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_disk_costs_a_flood_no_throughput() {
    let store = Store::new(ms(50));
    let flood = store.flood(128 * COMMIT);
    let (wait, part) = (store.polite_wait().await, flood.await);
    assert!(wait < ms(110) && part > 0.85, "{wait:?}, {part}");
}

#[tokio::test(start_paused = true)]
async fn large_values_go_one_at_a_time_and_for_half_of_the_time_only_beside_a_light_caller() {
    let store = Store::new(ms(2));
    let floods = [(); 4].map(|()| store.flood(8 << 20));
    let wait = store.polite_wait().await;
    let total: f64 = futures_util::future::join_all(floods).await.iter().sum();
    assert!(wait <= ms(46) && (0.4..0.6).contains(&total), "{wait:?}, {total}");

    let store = Store::new(ms(2));
    let flood = store.flood(8 << 20);
    sleep(RUN).await;
    store.is_over.store(true, Relaxed);
    assert!(flood.await > 0.95);
}

#[tokio::test(start_paused = true)]
async fn single_commits_beyond_their_share_are_refused_and_told_how_long_to_hold_back() {
    let store = Store::new(ms(2));
    let (own, share) = (store.clone(), store.shares.open(0_u8));
    let flood = spawn(async move {
        let (mut refusals, mut longest) = (Vec::new(), Duration::ZERO);
        while !own.is_over.load(Relaxed) {
            for _ in 0..20 {
                let own = own.clone();
                match share.try_join(10 * COMMIT, ROOM, None) {
                    Ok(turn) => drop(spawn(async move { own.answer(turn.come().await).await })),
                    Err(hold_back) => refusals.push(hold_back),
                }
            }
            sleep(ms(1)).await;
            longest = longest.max(own.shares.gate.lock().small.wait_of(share.0.id));
        }
        (refusals, longest)
    });
    assert!(store.polite_wait().await <= ms(25));
    let (refusals, longest) = flood.await.unwrap();
    assert!(refusals.len() > 10_000 && longest < ms(250), "{}, {longest:?}", refusals.len());
    assert!(refusals.iter().all(|it| (PATIENCE..=longest).contains(it)));
}

#[tokio::test(start_paused = true)]
async fn a_stall_refuses_only_what_would_not_fit_in_memory_and_those_who_leave_hold_nothing() {
    let shares = Shares::new();
    let [heavy, light] = [(); 2].map(|()| shares.open(0_u8));
    let mut turns = vec![heavy.join(1 << 20, ROOM), light.join(COMMIT, ROOM)];
    sleep(ms(1000)).await;
    turns.extend(std::iter::from_fn(|| heavy.try_join(1 << 20, ROOM, None).ok()));
    assert!((64..=70).contains(&turns.len()), "{}", turns.len());
    turns.push(light.try_join(COMMIT, ROOM, None).unwrap());
    drop(turns);
    assert_eq!(shares.gate.lock().small.in_store(), 0);
    assert!(heavy.try_join(1 << 20, ROOM, None).unwrap().call.is_none());
}

#[tokio::test(start_paused = true)]
async fn more_connections_gain_a_host_nothing() {
    let store = Store::new(ms(2));
    let lone = store.flood_from(1, 32 * COMMIT);
    let _crowd = [(); 64].map(|()| store.flood_from(2, 32 * COMMIT));
    store.polite_wait().await;
    let part = lone.await;
    // The polite caller's host is the third.
    assert!((0.3..0.6).contains(&part), "{part}");
}

#[tokio::test(start_paused = true)]
async fn the_queue_gets_short_again_after_the_disk_was_slow() {
    let store = Store::new(ms(100));
    let _flood = store.flood(128 * COMMIT);
    store.polite_wait().await;
    store.is_over.store(false, Relaxed);
    *store.delay.lock() = ms(2);
    let light = store.shares.open(0_u8);
    for _ in 0..500 {
        store.answer(light.join(COMMIT, ROOM).come().await).await;
    }
    let wait = store.polite_wait().await;
    assert!(wait <= ms(25), "{wait:?}");
}

#[tokio::test(start_paused = true)]
async fn commits_that_are_answered_at_once_neither_open_nor_shut_the_window() {
    for (delay, longest) in [(2, 25), (50, 110)] {
        let store = Store::new(ms(delay));
        let (flood, share) = (store.flood(128 * COMMIT), store.shares.open(0_u8));
        let _invalid = spawn(async move {
            loop {
                drop(share.join(COMMIT, ROOM).come().await);
                sleep(ms(3)).await;
            }
        });
        let (wait, part) = (store.polite_wait().await, flood.await);
        assert!(wait <= ms(longest) && part > 0.85, "{wait:?}, {part}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_caller_is_not_light_just_because_it_has_started_a_moment_later() {
    let shares = Shares::new();
    let [early, late] = [0_u8, 1].map(|origin| shares.open(origin));
    let is_spared = || Instant::now() < shares.gate.lock().light_until;
    drop((early.join(4 * COMMIT, ROOM), late.join(COMMIT, ROOM)));
    assert!(is_spared());
    drop(late.join(COMMIT, ROOM));
    assert!(!is_spared());
}

#[tokio::test(start_paused = true)]
async fn a_process_is_light_beside_one_that_floods_over_many_connections() {
    let shares = Shares::new();
    let flood = [(); 8].map(|()| shares.open(0_u8));
    flood.iter().for_each(|share| drop(share.join(COMMIT, ROOM)));
    assert_eq!(shares.gate.lock().light_until, Instant::now());
    drop(shares.open(1_u8).join(COMMIT, ROOM));
    assert!(shares.gate.lock().light_until > Instant::now());
    drop(flood);
    assert!(shares.gate.lock().origins.is_empty());
}

/// What became of one stream's commits, after its first two seconds.
#[derive(Debug, Default)]
struct Fared {
    /// Parts of the store's speed.
    taken: f64,
    refused: f64,
    /// How late its last message was taken.
    lag: Duration,
}

impl Store {
    /// A process that offers `load` times the store's speed, in messages with a commit for each of `groups`.
    fn offer(
        self: &Arc<Self>,
        (origin, load): (u8, f64),
        groups: Vec<u8>,
        waits: bool,
    ) -> impl Future<Output = Fared> + use<> {
        let (store, mut usher) = (self.clone(), Usher::new(self.shares.open(origin)));
        let (cost, began) = (groups.len() as u64 * COMMIT, Instant::now());
        let offering = spawn(async move {
            let (mut due, mut fared) = (began, Fared::default());
            while began.elapsed() < RUN + ms(2000) {
                due += Duration::from_secs_f64(cost as f64 / SPEED as f64 / load);
                if due > Instant::now() {
                    sleep_until(due).await;
                }
                let sender = |&name| Sender { group: vec![name].into(), identity: None, bytes: 1 };
                let senders = Vec::from_iter(groups.iter().map(sender)).into_iter();
                let pass = usher.admit((cost, ROOM), senders, waits).await;
                for (index, &group) in groups.iter().enumerate() {
                    assert!(group == HOG || !pass.refuses(index), "group {group} was refused");
                    let part =
                        if pass.refuses(index) { &mut fared.refused } else { &mut fared.taken };
                    if began.elapsed() >= ms(2000) {
                        *part += COMMIT as f64 / (SPEED * RUN.as_secs()) as f64;
                    }
                }
                fared.lag = due.elapsed();
                spawn(store.work(pass.cost(), pass));
            }
            fared
        });
        async { offering.await.unwrap() }
    }
}

const HOG: u8 = 0;

/// So many commits of [`HOG`], and one each of so many other groups.
fn mix(hogs: usize, others: u8) -> Vec<u8> {
    std::iter::repeat_n(HOG, hogs).chain(1..=others).collect()
}

#[tokio::test(start_paused = true)]
async fn a_light_caller_does_not_starve_a_load_that_fits_a_machine_of_uneven_speed() {
    let store = Store::new(ms(2));
    let own = store.clone();
    let _host = spawn(async move {
        for delay in [5, 30, 20, 40, 25].into_iter().cycle() {
            *own.delay.lock() = ms(delay);
            sleep(ms(40)).await;
        }
    });
    let fared = store.offer((1, 0.25), mix(0, 32), true);
    store.polite_wait().await;
    store.polite_wait().await;
    let fared = fared.await;
    assert!(fared.taken > 0.24 && fared.lag < ms(100), "{fared:?}");
}

#[tokio::test(start_paused = true)]
async fn more_processes_gain_a_group_nothing() {
    let store = Store::new(ms(2));
    let others = store.offer((0, 0.4), mix(0, 64), false);
    let hog = (1..=32).map(|origin| store.offer((origin, 0.1), mix(64, 0), false));
    let hog = futures_util::future::join_all(hog).await;
    let others = others.await;
    assert!(others.taken > 0.38, "{others:?}");
    assert!(hog.iter().all(|it| it.refused == 0.0 && it.taken > 0.01), "{hog:?}");
}

#[tokio::test(start_paused = true)]
async fn a_group_that_floods_a_stream_is_refused_so_that_the_others_on_it_do_not_wait() {
    let store = Store::new(ms(2));
    let streams = (0..4).map(|origin| store.offer((origin, 0.4), mix(56, 8), false));
    let fared = futures_util::future::join_all(streams).await;
    assert!(fared.iter().all(|it| it.lag < ms(10)), "{fared:?}");
    assert!(fared.iter().map(|it| it.taken).sum::<f64>() > 0.72, "{fared:?}");
}

#[tokio::test(start_paused = true)]
async fn nothing_is_refused_to_a_loader_or_among_equal_groups_or_after_a_stall() {
    let equals = Vec::from_iter((0..63).map(|index| index % 3));
    for (load, groups, waits) in
        [(2.0, mix(56, 8), true), (2.0, equals, false), (0.5, mix(56, 8), false)]
    {
        let store = Store::new(ms(2));
        let fared = store.offer((0, load), groups, waits);
        sleep(ms(2000)).await;
        *store.busy_until.lock() += ms(700);
        let fared = fared.await;
        assert!(fared.refused == 0.0 && fared.taken > 0.45, "{fared:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_origin_counts_once_and_only_while_it_commits() {
    let shares = Shares::new();
    let [first, twin, second, _silent] = [1, 1, 2, 3].map(|origin| shares.open(origin));
    let span = Duration::from_secs(1);
    for share in [&first, &twin, &second] {
        share.join(1, 1 << 20).come().await;
    }
    assert_eq!(shares.origins_within(span), 2);
    sleep(span).await;
    second.join(1, 1 << 20).come().await;
    assert_eq!(shares.origins_within(span), 1);
}
