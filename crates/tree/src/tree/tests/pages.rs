//! Kept pages against plain scans, through every kind of write, flushes, rollbacks and eviction.

use fastrand::Rng;

use super::*;

/// Some are prefixes of others, and one cannot be raised.
const PREFIXES: [&[u8]; 6] = [b"chat/1/", b"chat/1/t/", b"chat/12/", b"chat/", b"d", b"e\xff"];

struct Walk {
    rig: Rig,
    rng: Rng,
    last: Seq,
    last_delete: Seq,
    /// The highest id so far.
    newest: u32,
}

impl Walk {
    fn prefix(&mut self) -> &'static [u8] {
        self.rng.choice(PREFIXES).unwrap()
    }

    /// Mostly a new or a recent one.
    fn key(&mut self, prefix: &[u8]) -> Vec<u8> {
        self.newest += 1;
        let back = self.rng.choice([1, 1, 40, 400, self.newest]).unwrap();
        match self.newest.saturating_sub(self.rng.u32(..back)) {
            _ if self.rng.u8(..100) == 0 => prefix.to_vec(),
            id => [prefix, format!("{id:05}").as_bytes()].concat(),
        }
    }

    fn commit(&mut self) {
        self.last += 1;
        let mut log = Vec::new();
        entry::begin(&mut log, self.last);
        for _ in 0..if self.rng.u8(..50) == 0 { 70 } else { self.rng.u32(1..4) } {
            let (prefix, other) = (self.prefix(), self.prefix());
            let (key, near, far) = (self.key(prefix), self.key(prefix), self.key(other));
            let len = self.rng.choice([0, 9, 9, 9, 300, 300, 2000]).unwrap();
            let value = vec![self.rng.u8(..); if self.newest % 997 < 3 { 70_000 } else { len }];
            let earlier = self.last.saturating_sub(self.rng.u64(..60));
            let before_seq = if self.rng.bool() { earlier } else { Seq::MAX };
            let pattern = self.rng.choice([prefix, &key, b"chat/*/", b"*/1"]).unwrap();
            let unused = [&key[..], format!("+{}", self.newest).as_bytes()].concat();
            let range = |start, end| LoggedOp::DeleteRange { start, end, before_seq };
            let op = match self.rng.u32(0..400) {
                0..60 => LoggedOp::Delete { key: &key },
                60..66 => range(&near, Some(&key)),
                66..69 => range(prefix, Some(&key)),
                69 => range(&far, Some(&key)),
                70 => range(&key, None),
                71..74 => LoggedOp::Expire { pattern, before_seq: earlier },
                // As `PutAt` requires, the key is new, and no delete covers its version.
                74..80 if self.last_delete < self.last - 1 => {
                    LoggedOp::Put { key: &unused, value: &value, version: Some(self.last - 1) }
                }
                _ => LoggedOp::put(&key, &value),
            };
            if let LoggedOp::DeleteRange { .. } | LoggedOp::Expire { .. } = op {
                self.last_delete = self.last_delete.max(self.last);
            }
            op.encode(&mut log);
        }
        entry::finish(&mut log, SHARD);
        self.rig.tree.append(&self.rig.forest, &log);
    }

    fn back(&mut self) -> Seq {
        let age = self.rng.choice([0, 0, 0, 0, 1, 3, 12]).unwrap();
        self.last.saturating_sub(age).max(self.rig.tree.tables().1)
    }

    /// Says whether a kept page had the answer.
    fn read(&mut self) -> bool {
        let (prefix, at) = (self.prefix(), self.back());
        let limit = self.rng.choice([0, 1, 5, 5, 5, 5, 20, usize::MAX]).unwrap();
        let mut scan = Scan::prefix(SHARD, prefix).limit(limit);
        scan.reverse = self.rng.u8(..6) < 5;
        match self.rng.u32(0..12) {
            0 => scan.end = Some(self.key(prefix).into()),
            1 => scan.max_bytes = self.rng.usize(..1500),
            _ => {}
        }
        let Rig { tree, forest, .. } = &self.rig;
        let is_kept = tree.peek_page(forest, &scan, at, |_| Some(())).is_some();
        let plain = tree.scan(forest, &scan, at, Reach::Disk).unwrap();
        let latest = tree.scan_latest(forest, &scan, at, Reach::Disk).unwrap();
        assert!(latest == plain, "{scan:?} at {at}");
        is_kept
    }
}

/// Gives the number of scans that kept pages answered.
fn walk(seed: u64, memory: u64) -> usize {
    let (rig, rng) = (Rig::new(memory, 1 << 20), Rng::with_seed(seed));
    let (mut walk, mut hits) = (Walk { rig, rng, last: 0, last_delete: 0, newest: 0 }, 0);
    for _ in 0..1500 {
        match walk.rng.u32(0..300) {
            0..100 => walk.commit(),
            100..103 => {
                let seq = walk.back();
                walk.rig.flush(seq);
            }
            103 if walk.rig.tree.tables().0.depth() > 1 => drop(walk.rig.merge_all().unwrap()),
            104..106 => {
                walk.last = walk.back();
                walk.rig.tree.truncate(&walk.rig.forest, walk.last);
            }
            // Commits to other shards.
            106..115 => walk.last += 3,
            _ => hits += usize::from(walk.read()),
        }
    }
    let forest = walk.rig.forest.clone();
    drop(walk);
    assert_eq!(forest.shelves().memory(), 0);
    hits
}

#[test]
fn kept_pages_answer_as_scans_do() {
    let seeds = std::env::var("PAGE_SEEDS").map_or(24, |count| count.parse().unwrap());
    let hits: usize =
        (0..seeds).map(|seed| walk(seed, [64 << 20, 64 << 10][seed as usize % 2])).sum();
    assert!(hits as u64 > 200 * seeds, "{hits}");
}

fn put_messages(rig: &Rig, seq: Seq, chats: std::ops::Range<u32>) {
    let mut log = Vec::new();
    entry::begin(&mut log, seq);
    for key in chats.map(|chat| format!("{chat}/{seq:04}")) {
        LoggedOp::put(key.as_bytes(), &[7; 200]).encode(&mut log);
    }
    entry::finish(&mut log, SHARD);
    rig.tree.append(&rig.forest, &log);
}

fn latest(chat: u32) -> Scan {
    Scan::prefix(SHARD, format!("{chat}/")).reverse().limit(3)
}

#[test]
fn a_page_outlasts_writes_and_flushes_and_shows_nothing_past_its_read() {
    let rig = Rig::new(64 << 20, 1 << 20);
    let newest =
        |at| rig.tree.peek_page(&rig.forest, &latest(0), at, |page| Some(page.entries[0].version));
    put_messages(&rig, 1, 0..2);
    rig.tree.scan_latest(&rig.forest, &latest(0), 1, Reach::Disk).unwrap();
    (2..40).for_each(|seq| put_messages(&rig, seq, 0..2));
    rig.flush(30);
    assert_eq!([newest(35), newest(39), newest(35)], [Some(35), Some(39), None]);
}

#[test]
fn pages_keep_to_their_share_of_the_budget() {
    const MEMORY: u64 = 4 << 20;
    let rig = Rig::new(MEMORY, 1 << 20);
    (1..5).for_each(|seq| put_messages(&rig, seq, 0..3000));
    rig.flush(4);
    for chat in 0..3000 {
        rig.tree.scan_latest(&rig.forest, &latest(chat), 4, Reach::Disk).unwrap();
        assert!(rig.forest.shelves().memory() < MEMORY / 4 + 2000);
    }
    assert!(rig.forest.shelves().memory() > 0);
    assert!(rig.forest.cache_memory() + rig.forest.log_memory() <= MEMORY);
}

#[test]
fn a_value_that_fits_a_pages_buffer_but_not_its_format_drops_the_page() {
    let (rig, scan) = (Rig::new(64 << 20, 1 << 20), latest(0));
    for (seq, len) in (1..).zip([Some(56_000), None, Some(66_000)]) {
        let (mut log, key, value) = (Vec::new(), b"0/k", vec![7; len.unwrap_or(0)]);
        entry::begin(&mut log, seq);
        len.map_or(LoggedOp::Delete { key }, |_| LoggedOp::put(key, &value)).encode(&mut log);
        entry::finish(&mut log, SHARD);
        rig.tree.append(&rig.forest, &log);
        let plain = rig.tree.scan(&rig.forest, &scan, seq, Reach::Disk).unwrap();
        assert!(rig.tree.scan_latest(&rig.forest, &scan, seq, Reach::Disk).unwrap() == plain);
    }
}
