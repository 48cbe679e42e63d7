//! Checks the library as a program embeds it: on a real disk, with any options, killed or closed under load.
//!
//! `embedded DIR SEED SECONDS`. Each round starts this program again as the writer, and observes it.

use std::collections::{BTreeMap, VecDeque};
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

use shardroot_store::observer::{Cursor, Observer};
use shardroot_store::{Answer, Commit, CommitError, Error, Expect, Options, Read, Scan, Store};

const WRITERS: u64 = 4;
const SHARDS: u32 = 64;

/// The `seq` and root of each writer's numbers.
type Receipts = BTreeMap<(u64, u64), (u64, String)>;

fn pick<T: Copy>(seed: &mut u64, all: &[T]) -> T {
    *seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
    all[(*seed >> 33) as usize % all.len()]
}

/// The defaults, but for three settings.
fn options(mut seed: u64) -> Options {
    let (mut it, seed) = (Options { memory: 32 << 20, ..Options::default() }, &mut seed);
    for _ in 0..3 {
        let size = pick(seed, &[0, 1, 4096, 1 << 20, 1 << 40, u64::MAX]);
        let time = pick(seed, &[Duration::ZERO, Duration::from_millis(20), Duration::MAX]);
        match pick(seed, &[0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10]) {
            0 => it.memory = size,
            1 => it.history = Some(size),
            2 => it.history_age = Some(time),
            3 => it.carry_limit = size,
            4 => it.carry_cap = size.max(4 << 20),
            5 => it.checkpoint_bytes = size,
            6 => it.idle_checkpoint = time,
            7 => it.segment_bytes = size,
            8 => it.largest_table = size,
            9 => it.descriptors = Some(size as usize),
            _ => it.pin_cap = Some(size),
        }
    }
    it
}

/// It applies only right after the one before it.
fn commit(writer: u64, number: u64) -> Commit {
    let (name, shard) = (format!("w{writer}"), (number * 7 % u64::from(SHARDS)) as u32);
    let last = Expect::Value((number - 1).to_string().into());
    Commit::new()
        .when(1, name.clone(), if number == 1 { Expect::Absent } else { last })
        .add(1, name.clone(), 1)
        .put(shard, format!("{name}/{}", number % 999), vec![number as u8; number as usize % 700])
        .append(2, format!("{name}/m/"), number.to_string())
        .add(3, name.clone(), 1)
        .id(name, number)
}

fn reads(writer: u64) -> [Read; 3] {
    let get = |shard| Read::Get { shard, key: format!("w{writer}").into() };
    [get(1), get(3), Read::Scan(Scan::prefix(2, format!("w{writer}/m/")).reverse().limit(1))]
}

/// A writer's last number, on which all three shards must agree.
fn count(answers: &[Answer]) -> u64 {
    let numbers = Vec::from_iter(answers.iter().map(|answer| {
        let value = match answer {
            Answer::Value(it) => it.as_ref().map(|it| &it.value),
            Answer::Page(it) => it.entries.first().map(|it| &it.value),
        };
        value.map_or(0, |it| str::from_utf8(it).unwrap().parse().unwrap())
    }));
    assert!(numbers.iter().all(|it| *it == numbers[0]), "a torn commit: {numbers:?}");
    numbers[0]
}

fn write(store: &Store, writer: u64) {
    let (stream, mut flying) = (store.stream(), VecDeque::new());
    let Ok(first) = store.read(&reads(writer)) else { return };
    for number in count(&first.answers) + 1.. {
        let (sender, outcome) = mpsc::channel();
        stream.submit(commit(writer, number), move |it| drop(sender.send(it)));
        flying.push_back((number, outcome));
        if flying.len() as u64 <= writer * 20 {
            continue;
        }
        let (number, outcome) = flying.pop_front().unwrap();
        match outcome.recv().expect("every callback runs") {
            Ok(it) => println!("{writer} {number} {} {}", it.seq, it.root),
            Err(CommitError::Refused(..) | CommitError::Unknown(..)) => return,
            Err(error) => panic!("a stream lost its order: {error}"),
        }
        if let Ok(found) = store.read(&reads(writer)) {
            assert!(count(&found.answers) >= number, "a read missed a saved commit");
        }
    }
}

fn be_writer(dir: &str, seed: u64) {
    // A relative path, and then another working directory, as a daemon has.
    std::env::set_current_dir(dir).unwrap();
    let store = Store::open(".", options(seed)).unwrap();
    std::env::set_current_dir("/").unwrap();
    assert!(Store::open(dir, Options::default()).is_err(), "a second writer");
    std::thread::scope(|threads| {
        for (writer, store) in (0..WRITERS).zip(std::iter::repeat(store.clone())) {
            threads.spawn(move || write(&store, writer));
        }
        sleep(Duration::from_millis(700));
        store.close().unwrap();
    });
}

/// A killed writer's lock can outlast it for a moment.
fn reopen(dir: &str) -> Store {
    let began = Instant::now();
    loop {
        match Store::open(dir, Options { history: Some(8 << 20), ..<_>::default() }) {
            Err(Error::Locked(_)) if began.elapsed().as_secs() < 5 => {
                println!("still locked after {:?}", began.elapsed());
                sleep(Duration::from_millis(5));
            }
            opened => return opened.unwrap(),
        }
    }
}

/// Gives how many of an observer's reads it checked.
fn round(dir: &str, seed: u64, receipts: &mut Receipts, faults: &mut u32) -> u64 {
    let observer = Observer::open(dir).unwrap();
    let mut seq = observer.poll().unwrap().head.seq;
    let mut feed = observer.feed(Cursor::at(observer.info(), seq), &[]).unwrap();
    let mut child = Command::new(std::env::current_exe().unwrap());
    let mut child = child.args([dir, &seed.to_string()]).stdout(Stdio::piped()).spawn().unwrap();
    let printed = BufReader::new(child.stdout.take().unwrap());
    let lines = spawn(|| Vec::from_iter(printed.lines().map(Result::unwrap)));
    let life = Duration::from_millis(pick(&mut !seed, &[30, 200, 500, 720, 30_000, 30_000]));
    let (began, mut last, mut looks) = (Instant::now(), 0, 0);
    while child.try_wait().unwrap().is_none() && began.elapsed() < life {
        let seen = count(&observer.read(&reads(3)).unwrap().value);
        assert!(seen >= std::mem::replace(&mut last, seen), "an observer went back");
        match feed.next(1 << 20) {
            Err(Error::TooOld { .. }) => {}
            changes => changes.unwrap().iter().for_each(|it| {
                assert_eq!(it.seq, std::mem::replace(&mut seq, it.seq) + 1, "a gap in the feed");
            }),
        }
        looks += 1;
        sleep(Duration::from_millis(5));
    }
    child.kill().unwrap();
    let ended = child.wait().unwrap();
    if !ended.success() && (ended.code().is_some() || life.as_secs() > 1) {
        println!("fault: {ended} with {:?}", options(seed));
        *faults += 1;
    }
    for line in lines.join().unwrap() {
        let [writer, number, seq, root] = Vec::from_iter(line.split(' '))[..] else { continue };
        let [writer, number, seq] = [writer, number, seq].map(|it| it.parse().unwrap());
        receipts.insert((writer, number), (seq, root.into()));
    }
    let store = reopen(dir);
    for writer in 0..WRITERS {
        let saved = count(&store.read(&reads(writer)).unwrap().answers);
        for (&(_, number), first) in receipts.range((writer, 0)..(writer + 1, 0)).rev().take(50) {
            assert!(number <= saved, "a saved commit is lost");
            let again =
                store.commit(commit(writer, number)).map(|it| (it.seq, it.root.to_string()));
            let is_forgotten = matches!(again, Err(CommitError::Unknown(..)));
            assert!(is_forgotten || again.as_ref() == Ok(first), "a retry got {again:?}");
        }
    }
    store.commit(Commit::new()).unwrap();
    store.close().unwrap();
    looks
}

fn main() {
    let args = Vec::from_iter(std::env::args().skip(1));
    let (dir, seed) = (&args[0], args[1].parse::<u64>().unwrap());
    let usual = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        usual(panic);
        std::process::exit(1)
    }));
    let Some(seconds) = args.get(2) else { return be_writer(dir, seed) };
    assert!(Store::open(dir, Options::default()).is_err(), "it opened a missing store");
    drop(Store::open(dir, Options { shards: Some(SHARDS), ..Options::creating() }).unwrap());
    let ends = Instant::now() + Duration::from_secs(seconds.parse().unwrap());
    let (mut receipts, mut faults) = (Receipts::new(), 0);
    let seeds = (seed << 20..).take_while(|_| Instant::now() < ends);
    let looks = Vec::from_iter(seeds.map(|seed| round(dir, seed, &mut receipts, &mut faults)));
    let (rounds, looks) = (looks.len(), looks.iter().sum::<u64>());
    println!("{rounds} rounds, {} saved commits, {looks} looks, {faults} faults", receipts.len());
    std::process::exit(i32::from(faults > 0));
}
