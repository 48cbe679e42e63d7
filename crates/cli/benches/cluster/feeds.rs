//! How soon a gateway's feeds, one for each group, are current again after a fault.
//!
//! The feeds get numbered messages in turn, beside the standard load on other groups. A message is late
//! if it comes a second after it was sent, or later. The feeds are current once the last late one has come.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde_json::json;
use shardroot_client::{Client, Commit, Config, Error, Event, Group, Op, PoolCursor};
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{Instant, sleep, sleep_until};

use crate::rig::Rig;
use crate::support::program;

const LATE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    #[arg(default_value = "kill")]
    fault: Fault,
    #[arg(long, default_value_t = 10_000)]
    feeds: u64,
    /// Other commits a second
    #[arg(long, default_value_t = 25_000)]
    rate: u64,
    /// Messages a second, for all the feeds together
    #[arg(long, default_value_t = 1000)]
    messages: u64,
    /// How long it runs before the fault, and again after it
    #[arg(long, default_value_t = 15)]
    seconds: u64,
    /// The nodes' binary
    #[arg(long, default_value = env!("CARGO_BIN_EXE_shardroot"))]
    server: String,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Fault {
    /// The leader dies
    Kill,
    /// It hands over
    Drain,
    /// The gateway is away for two seconds, and resumes from its cursors
    Reconnect,
}

/// What the gateway has had.
struct Heard {
    began: Instant,
    /// Each feed's cursor at its last message or its start, and its count of messages.
    feeds: Vec<(Option<PoolCursor>, u64)>,
    /// When each message was sent, and when it came.
    times: Vec<(Duration, Duration)>,
}

fn group(feed: u64) -> Group {
    Group::new(format!("feed{feed}"))
}

impl Args {
    pub fn run(self) {
        let mut rig = Rig::blank(0, &["--fsync-delay=1ms", "--history=1GiB"]);
        let server = self.server.clone();
        rig.binary = Box::new(move |_| program(&server));
        (0..6).for_each(|machine| rig.start(machine));
        let (init, file) = (rig.init(1, 3), rig.path("topology.toml"));
        let (catalogue, rest) =
            ([3, 4, 5].map(|it| rig.addr(it)), fs::read_to_string(&file).unwrap());
        fs::write(file, format!("shards = 256\ncatalogue = {catalogue:?}\n{rest}")).unwrap();
        init.args(["--groups"]).run().success();
        shardroot_store::env::raise_descriptor_limit();
        tokio::runtime::Runtime::new().unwrap().block_on(self.measure(&mut rig));
    }

    async fn measure(&self, rig: &mut Rig) {
        let [leader, ..] = rig.roles();
        let addrs = [0, 1, 2].map(|machine| rig.addr(machine));
        let connect = || Client::new(addrs.clone(), Config::default()).unwrap();
        let feeds = vec![(None, 0); self.feeds as usize];
        let heard = Arc::new(Mutex::new(Heard { began: Instant::now(), feeds, times: Vec::new() }));
        let open = |client: Client| {
            JoinSet::from_iter((0..self.feeds).map(|it| follow(client.clone(), it, heard.clone())))
        };
        let mut gateway = open(connect());
        while heard.lock().feeds.iter().any(|(cursor, _)| cursor.is_none()) {
            sleep(Duration::from_millis(100)).await;
        }
        let load =
            format!("bench --groups=1000 --rate={} --duration={}s", self.rate, 2 * self.seconds);
        let bench = rig.call(&Vec::from_iter(load.split(' '))).spawn();
        let mut seconds = vec![block_in_place(|| bench.line())];
        let (began, sent) = (Instant::now(), 2 * self.seconds * self.messages);
        heard.lock().began = began;
        let posting = tokio::spawn(post(connect(), began, (self.feeds, self.messages), sent));

        let struck = Duration::from_secs(self.seconds);
        sleep_until(began + struck).await;
        match self.fault {
            Fault::Kill => rig.kill(leader),
            Fault::Drain => drop(rig.call(&["cluster", "drain", &addrs[leader]]).run().success()),
            Fault::Reconnect => {
                gateway.shutdown().await;
                sleep(Duration::from_secs(2)).await;
                gateway = open(connect());
            }
        }
        posting.await.unwrap();
        sleep(2 * LATE).await;
        gateway.try_join_next().inspect(|ended| panic!("a feed has ended: {ended:?}"));
        seconds
            .extend(std::iter::repeat_with(|| bench.line()).take_while(|it| it["second"].is_u64()));

        let times = heard.lock().times.clone();
        let late = times.iter().filter(|(sent, came)| *came - *sent >= LATE).map(|it| it.1);
        let longest_ms = |second| {
            let own = times.iter().filter(|(_, came)| came.as_secs() == second);
            own.map(|(sent, came)| (*came - *sent).as_millis()).max().unwrap_or(0)
        };
        let commits = |name: &str| {
            Vec::from_iter(seconds.iter().map(|it| it[name].as_f64().unwrap_or(0.0) as u64))
        };
        let missing = sent - times.len() as u64;
        let current = late.max().unwrap_or(struck).saturating_sub(struck).as_secs_f64();
        let figures = json!({
            "current_after_s": (missing == 0).then_some(current), "missing": missing,
            "longest_lag_ms": Vec::from_iter((0..2 * self.seconds).map(longest_ms)),
            "commits_p99_ms": commits("p99_ms"), "commits_per_s": commits("commits"),
        });
        println!("{figures}");
    }
}

/// Sends `count` messages, each with its number in its feed and the time that it was due.
async fn post(client: Client, began: Instant, (feeds, rate): (u64, u64), count: u64) {
    let mut commits = JoinSet::new();
    for number in 0..count {
        let due = number * 1_000_000 / rate;
        sleep_until(began + Duration::from_micros(due)).await;
        let value = [number / feeds, due].map(u64::to_le_bytes).concat();
        commits
            .spawn(client.commit(Commit::new().put(0, "k", value).in_group(group(number % feeds))));
    }
    commits.join_all().await.into_iter().for_each(|outcome| _ = outcome.unwrap());
}

async fn follow(client: Client, feed: u64, heard: Arc<Mutex<Heard>>) {
    let after = heard.lock().feeds[feed as usize].0.clone();
    let mut watch = client.watch_groups(Some(group(feed)), after, false).unwrap();
    loop {
        let events = match watch.next().await {
            Err(Error::Unavailable(_)) => continue,
            events => events.unwrap(),
        };
        let Heard { began, feeds, times } = &mut *heard.lock();
        let (cursor, count) = &mut feeds[feed as usize];
        if !events.is_empty() || (cursor.is_none() && watch.has_caught_up()) {
            *cursor = Some(watch.cursor().clone());
        }
        for event in events {
            let Event::Commit { change, .. } = &event else { panic!("{event:?}") };
            let [Op::Put { value, .. }] = &change.ops[..] else { panic!("{change:?}") };
            let [number, due] =
                [0, 8].map(|at| u64::from_le_bytes(*value[at..].first_chunk().unwrap()));
            assert_eq!(number, *count, "feed {feed} has a gap or a repeat");
            *count += 1;
            times.push((Duration::from_micros(due), began.elapsed()));
        }
    }
}
