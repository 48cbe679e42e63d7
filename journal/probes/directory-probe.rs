//! Grows one real shard as the forged store's template does, and times cold reads of 128 copies.
//!
//! Build it against `shardroot-store`, `fastrand` and `postcard`, and run `PROBE DIR rising|counted [groups]`.
//! `LOG` is the size of a flush, `TEXT` a file with a value on each line, and `TIERS` forces merges of all runs.
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use shardroot_store::disk::{Files, OsDisk};
use shardroot_store::layout::Layout;
use shardroot_store::tree::{Forest, Lookup, Reach, Run, TableMeta, TableSet, Tree};
use shardroot_store::{Commit, Options, Scan, Store};

const CHATS: u64 = 4096;
fn mix(seed: u64) -> u64 {
    fastrand::Rng::with_seed(seed).u64(..)
}
fn turn(chat: u64, n: u64) -> u64 {
    let draw = mix(n / 4);
    n / 4 * CHATS + chat.wrapping_mul(draw >> 32 | 1).wrapping_add(draw) % CHATS
}
fn cpu(prefix: &str) -> f64 {
    let tasks = std::fs::read_dir("/proc/self/task").unwrap().flatten();
    let read =
        |t: &std::fs::DirEntry, f| std::fs::read_to_string(t.path().join(f)).unwrap_or_default();
    tasks
        .filter(|t| read(t, "comm").contains(prefix))
        .map(|t| read(&t, "schedstat").split(' ').next().unwrap().parse::<f64>().unwrap())
        .sum::<f64>()
        / 1e3
}
fn own_cpu() -> f64 {
    std::fs::read_to_string("/proc/thread-self/schedstat")
        .unwrap()
        .split(' ')
        .next()
        .unwrap()
        .parse::<f64>()
        .unwrap()
        / 1e3
}
fn main() {
    let args = Vec::from_iter(std::env::args());
    let (dir, counted, groups) = (Path::new(&args[1]), args[2] == "counted", args.len() > 3);
    let id = |chat: u64, n: u64| {
        if counted { mix(!chat) % 1_000_000_000 + n } else { (turn(chat, n) * 4 + n % 4) * 4096 }
    };
    let head = |chat: u64| {
        if groups {
            format!("1/{:012x}team{}/0main/", mix(chat / 8) >> 16, chat / 8)
        } else {
            String::new()
        }
    };
    let prefix = |chat: u64, note: bool| {
        if note {
            format!("{}f/{chat:07}/", head(chat))
        } else {
            format!("{}c/{chat:07}/m/", head(chat))
        }
    };
    let key = |chat, note, n| format!("{}{:020}", prefix(chat, note), id(chat, n));
    let counter = |chat: u64| format!("{}u/{chat:07}/unread", head(chat));
    let text = std::env::var("TEXT").ok().map(|it| std::fs::read_to_string(it).unwrap());
    let lines = Vec::from_iter(text.iter().flat_map(|it| it.lines()));
    let value = |chat: u64, note: bool, n: u64| {
        if !note && !lines.is_empty() {
            return lines[(chat * 300 + n) as usize % lines.len()].as_bytes().to_vec();
        }
        let mut rng = fastrand::Rng::with_seed(mix(chat << 1 | note as u64) ^ n);
        let mut value =
            vec![0; if note { 40 } else { (80.0 * rng.f64().powf(-0.7)).min(262_144.0) as usize }];
        rng.fill(&mut value);
        value
    };
    let saved = dir.join("moments");
    if !saved.exists() {
        let live = dir.join("live");
        std::fs::create_dir_all(dir.join("kept")).unwrap();
        let log_bytes: u64 = std::env::var("LOG").map_or(1_466_000, |it| it.parse().unwrap());
        let store = Store::open(
            &live,
            Options {
                shards: Some(1),
                memory: 8 * log_bytes,
                history: Some(0),
                ..Options::creating()
            },
        )
        .unwrap();
        let mut commits = (0..).step_by(4).flat_map(|first| {
            let mut chats = Vec::from_iter(0..CHATS);
            chats.sort_by_cached_key(|&chat| turn(chat, first));
            chats.into_iter().map(move |chat| {
                let mut commit = Commit::new().put(0, counter(chat), (first + 4).to_string());
                for n in first..first + 4 {
                    for note in [false, true] {
                        commit = commit.put(0, key(chat, note, n), value(chat, note, n));
                    }
                }
                commit
            })
        });
        let mut moments: Vec<(u64, TableSet)> = Vec::new();
        while moments.len() < 16 {
            let flushes = store.storage_stats().flushes;
            while store.storage_stats().flushes == flushes {
                if store.storage_stats().log_memory > log_bytes {
                    std::thread::sleep(Duration::from_millis(20));
                }
                let sent = Vec::from_iter(
                    commits
                        .by_ref()
                        .take(log_bytes as usize / 33_000)
                        .map(|it| store.commit_async(it)),
                );
                store.commit(commits.next().unwrap()).unwrap();
                drop(sent);
            }
            while store.storage_stats().debt_bytes > 0 {
                std::thread::sleep(Duration::from_millis(1));
            }
            store.checkpoint().unwrap();
            let state = Layout::open(&Arc::new(Files::new(Arc::new(OsDisk::new(&live)), 16)))
                .unwrap()
                .catalog
                .shard(0)
                .clone();
            if state.flushed_seq >= 220_000 + 7_000 * moments.len() as u64 {
                for table in state.tables.tables() {
                    drop(std::fs::hard_link(
                        live.join(table.name(0).path()),
                        dir.join("kept").join(table.id.to_string()),
                    ));
                }
                moments.push((state.flushed_seq, state.tables.clone()));
            }
            let oldest = state.tables.runs().last().map_or(0, |run| run.bytes());
            if std::env::var("TIERS").is_ok()
                && (oldest as f64) < 0.71 * state.tables.bytes() as f64
            {
                store.compact(None).unwrap();
            }
        }
        let (stats, (turns, last)) = (store.storage_stats(), moments.last().unwrap());
        println!(
            "bytes {} merged {:.2} background us/message {:.2} runs {:?}",
            last.bytes(),
            stats.merged_bytes as f64 / stats.flushed_bytes as f64,
            cpu(&std::env::var("THREADS").unwrap_or("sr-back".into())) / (4 * turns) as f64,
            Vec::from_iter(last.runs().iter().map(|it| it.bytes() >> 20))
        );
        store.close().unwrap();
        std::fs::remove_dir_all(live).unwrap();
        std::fs::write(&saved, postcard::to_stdvec(&moments).unwrap()).unwrap();
    }
    let moments: Vec<(u64, TableSet)> =
        postcard::from_bytes(&std::fs::read(saved).unwrap()).unwrap();
    const SHARDS: u32 = 128;
    std::fs::create_dir_all(dir.join("tables")).unwrap();
    let trees = Vec::from_iter((0..SHARDS).map(|shard| {
        let (turns, set) = &moments[shard as usize % moments.len()];
        let copy = |table: &TableMeta| {
            drop(std::fs::hard_link(
                dir.join("kept").join(table.id.to_string()),
                dir.join(table.name(shard).path()),
            ));
            let mut table = TableMeta { pins: Default::default(), ..table.clone() };
            table.hash.0[0] ^= shard as u8;
            postcard::from_bytes::<TableMeta>(&postcard::to_stdvec(&table).unwrap()).unwrap()
        };
        let runs =
            set.runs().iter().map(|run| Run::new(run.seq, run.tables.iter().map(copy).collect()));
        (*turns, Tree::new(shard, TableSet { runs: runs.collect(), ..set.clone() }, *turns, None))
    }));
    // 8 GiB for 4,096 shards, of which the logs and the rest of the process have a share.
    let memory = u64::from(SHARDS) << 21;
    let forest = Forest::new(Arc::new(Files::new(Arc::new(OsDisk::new(dir)), 16000)), memory);
    forest.lend(if std::env::var("LOG").is_ok() { memory / 4 } else { memory / 2 });
    println!(
        "mean runs {:.1}, tables {:.1}",
        moments.iter().map(|it| it.1.depth()).sum::<usize>() as f64 / 16.0,
        moments.iter().map(|it| it.1.count()).sum::<u64>() as f64 / 16.0
    );
    let only: Option<u32> = std::env::var("ONLY").ok().map(|it| it.parse().unwrap());
    only.inspect(|&it| {
        println!(
            "{:?}",
            Vec::from_iter(moments[it as usize].1.runs().iter().map(|it| it.bytes() >> 20))
        )
    });
    println!(
        "top blocks, bytes a shard {}",
        moments.iter().flat_map(|it| it.1.tables()).map(|it| it.top.len).sum::<u64>() / 16
    );
    let mut rng = fastrand::Rng::with_seed(1);
    for (what, count) in [
        ("first gets", 10_000),
        ("warm", 60_000),
        ("get", 100_000),
        ("counter", 50_000),
        ("first scans", 10_000),
        ("scan", 30_000),
        ("get", 50_000),
    ] {
        let (blocks, started, wall) = (forest.block_reads(), own_cpu(), Instant::now());
        for _ in 0..count {
            let shard = only.map_or(rng.u32(..SHARDS), |it| it + 16 * rng.u32(..8));
            let ((turns, tree), chat) = (&trees[shard as usize], rng.u64(..CHATS));
            let whole = turns / CHATS * 4;
            let have = whole + if turn(chat, whole) < *turns { 4 } else { 0 };
            if what.contains("scan") {
                let scan = Scan::prefix(shard, prefix(chat, false)).reverse().limit(20);
                let Ok(Lookup::Found(page)) = tree.scan(&forest, &scan, *turns, Reach::Disk) else {
                    panic!()
                };
                assert_eq!(page.entries.len(), 20);
                assert_eq!(page.entries[0].key, key(chat, false, have - 1));
                assert_eq!(page.cursor.unwrap(), key(chat, false, have - 21));
            } else if what == "counter" {
                let Ok(Lookup::Found(Some(found))) =
                    tree.get(&forest, counter(chat).as_bytes(), *turns, Reach::Disk)
                else {
                    panic!()
                };
                assert_eq!(found.value, have.to_string());
            } else {
                let n = rng.u64(..have);
                let Ok(Lookup::Found(Some(found))) = tree.get(
                    &forest,
                    key(chat, rng.u8(..7) < 2, n).as_bytes(),
                    *turns,
                    Reach::Disk,
                ) else {
                    panic!()
                };
                assert_eq!(found.version, turn(chat, n) + 1);
            }
        }
        println!(
            "{what:12} {:6.2} blocks {:7.1} us cpu {:7.1} us wall",
            (forest.block_reads() - blocks) as f64 / count as f64,
            (own_cpu() - started) / count as f64,
            wall.elapsed().as_secs_f64() * 1e6 / count as f64
        );
    }
}
