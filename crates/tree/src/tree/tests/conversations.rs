//! Conversations against a plain map: what bands and directories let a read leave out.

use fastrand::Rng;

use super::*;
use crate::retention::pattern;

const CHATS: u64 = 6;

/// A rig, and the id of each conversation's last message.
struct Chats {
    rig: Rig,
    last: [u64; CHATS as usize],
    /// The conversations below this count their ids. The others' rise together.
    counted: u64,
    /// One change in this many is not a new message.
    oddity: u32,
    rng: Rng,
}

fn prefix(chat: u64) -> String {
    format!("c/{chat}/m/")
}

fn message(chat: u64, id: u64) -> Bytes {
    format!("{}{id:06}", prefix(chat)).into()
}

impl Rig {
    fn commit_op(&mut self, ops: &[LoggedOp<'_>]) {
        let (seq, mut log) = (self.last() + 1, Vec::new());
        let mut model = self.history.last().unwrap().0.clone();
        entry::begin(&mut log, seq);
        for &op in ops {
            op.encode(&mut log);
            match op {
                LoggedOp::Put { key, value, version } => {
                    let [key, value] = [key, value].map(Bytes::copy_from_slice);
                    model.insert(key, Versioned { value, version: version.unwrap_or(seq) });
                }
                LoggedOp::Delete { key } => drop(model.remove(key)),
                LoggedOp::DeleteRange { start, end, before_seq } => model.retain(|key, it| {
                    !(start..end.unwrap()).contains(&&key[..]) || it.version >= before_seq
                }),
                LoggedOp::Expire { pattern, before_seq } => model.retain(|key, it| {
                    !key.starts_with(pattern::prefix(pattern)) || it.version >= before_seq
                }),
                _ => unreachable!(),
            }
        }
        entry::finish(&mut log, SHARD);
        self.tree.append(&self.forest, &log);
        self.history.push((model, log));
    }

    fn put_all(&mut self, keys: impl Iterator<Item = Bytes>) {
        let keys = Vec::from_iter(keys);
        self.commit_op(&Vec::from_iter(keys.iter().map(|key| LoggedOp::put(key, key))));
    }

    fn merge_newest(&self, count: usize) {
        let mut merge = Merge::of(&self.tree.tables().0.runs()[..count]);
        while !merge.is_done() {
            let stretch = self.step(&merge).unwrap();
            self.apply(&mut merge, stretch);
        }
    }
}

impl Chats {
    fn new(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let rig = Rig::new([0, 1 << 22][rng.usize(..2)], [700, 4000, 1 << 20][rng.usize(..3)]);
        let last = std::array::from_fn(|_| rng.u64(..50_000));
        Self { rig, last, counted: [0, 3, CHATS][rng.usize(..3)], oddity: 3 << rng.u32(..5), rng }
    }

    /// A key of some conversation, mostly among its latest.
    fn near(&mut self) -> (u64, Bytes) {
        let (chat, reach) = (self.rng.u64(..CHATS), 4 << self.rng.u32(..7));
        (chat, message(chat, (self.last[chat as usize] + 2).saturating_sub(self.rng.u64(..reach))))
    }

    fn change(&mut self) {
        let ((chat, key), rig) = (self.near(), &mut self.rig);
        let (rng, start) = (&mut self.rng, prefix(chat));
        let before_seq = (rig.last() + 1).saturating_sub(rng.u64(..80));
        if rng.u32(..self.oddity) > 0 {
            let highest = self.last[self.counted as usize..].iter().copied().max();
            let last = &mut self.last[chat as usize];
            let first = 1 + highest.filter(|_| chat >= self.counted).unwrap_or(*last);
            *last = first + rng.u64(..6);
            let counter = format!("c/{chat}/unread").into();
            return rig.put_all((first..=*last).map(|id| message(chat, id)).chain([counter]));
        }
        match rng.u32(..16) {
            0..3 => rig.put_all([key].into_iter()),
            3..6 => rig.commit_op(&[LoggedOp::Delete { key: &key }]),
            6..8 => rig.put_all([[&key[..], b"/r/ann"].concat().into()].into_iter()),
            8 => rig.put_all(
                [format!("{start}{}", ["!", "", "pin"][rng.usize(..3)]).into()].into_iter(),
            ),
            9 => rig.put_all([message(chat, self.last[chat as usize] + 300)].into_iter()),
            10..12 => {
                // An import under a prefix that nothing has deleted, with a version older than its run.
                let key = format!("c/9/m/{:06}", rig.last());
                let version = (rig.last() > 0).then(|| rng.u64(1..=rig.last()));
                rig.commit_op(&[LoggedOp::Put { key: key.as_bytes(), value: b"", version }]);
            }
            12 => rig.commit_op(&[LoggedOp::Expire { pattern: start.as_bytes(), before_seq }]),
            draw => {
                let end = message(chat, 999_999);
                let (start, end) =
                    if draw == 13 { (&key[..], &end) } else { (start.as_bytes(), &key) };
                let before_seq = if draw == 15 { before_seq } else { Seq::MAX };
                rig.commit_op(&[LoggedOp::DeleteRange { start, end: Some(end), before_seq }]);
            }
        }
    }

    fn step(&mut self) {
        let (draw, rng) = (self.rng.u32(..100), &mut self.rng);
        match draw {
            0..60 => self.change(),
            60..72 => self.rig.act(Action::Flush { age: rng.u64(..2) }),
            72..78 => {
                let (newest, count) = (rng.usize(..3) / 2, rng.usize(2..5));
                let begun = self.rig.merges.len();
                self.rig.act(Action::StartMerge { newest, count, is_whole: false });
                self.rig.merges[begun..].iter_mut().for_each(|it| it.0.is_sweep = draw == 72);
            }
            78..98 => self.rig.act(Action::StepMerge(rng.usize(..))),
            98 => self.rig.act(Action::Expire),
            _ => self.rig.act(Action::Reopen),
        }
    }

    /// A message at which a table ends or starts, if there is one.
    fn at_edge(&mut self) -> Option<(u64, Bytes)> {
        let (tables, _) = self.rig.tree.tables();
        let edges = tables.tables().flat_map(|it| [&it.span.start, &it.span.end]);
        let chat_of = |key: &Bytes| (0..CHATS).find(|&it| key.starts_with(prefix(it).as_bytes()));
        let keys = edges.filter_map(|edge| Some((chat_of(edge.key()?)?, edge.key()?.clone())));
        self.rng.choice(Vec::from_iter(keys))
    }

    fn check(&mut self) {
        let (chat, key) = self.at_edge().filter(|_| self.rng.bool()).unwrap_or_else(|| self.near());
        let at = self.rig.back(self.rng.u64(..3));
        let all = Scan::prefix(SHARD, prefix(if self.rng.u8(..16) == 0 { 9 } else { chat }));
        let all = all.limit(self.rng.usize(..40));
        let before = Scan { end: Some(key.clone()), ..all.clone().reverse() };
        let from = all.clone().reverse().resume(key.clone());
        let between = Scan {
            start: message(chat, self.last[chat as usize].saturating_sub(self.rng.u64(..60))),
            ..from.clone()
        };
        for scan in [all.clone().reverse(), before, from, between, all.resume(key)] {
            self.rig.check(scan, at);
        }
    }
}

#[test]
fn conversations_read_like_a_map() {
    let mut stretches = 0;
    for seed in 0..40 {
        let mut chats = Chats::new(seed);
        for step in 0..500 {
            chats.step();
            if step % 4 == 0 {
                chats.check();
            }
        }
        let (rig, (tables, _)) = (&chats.rig, chats.rig.tree.tables());
        for start in rig.history.last().unwrap().0.keys().cloned() {
            rig.check(Scan { end: Some(start.clone()), start, ..Scan::all(SHARD) }, rig.last());
        }
        tables.tables().for_each(|table| verify_table(rig.forest.files(), SHARD, table).unwrap());
        stretches += tables.tables().filter(|table| table.has_stretches()).count();
    }
    assert!(stretches > 100, "{stretches}");
}

/// The older copy has a later message than the peer's window, which the peer has since swept away.
#[test]
fn a_window_that_follows_a_peers_runs_hides_nothing_of_an_older_copy() {
    let (mut own, mut peer) = (Rig::new(0, 1 << 20), Rig::new(0, 1 << 20));
    own.ids.set(1 << 32);
    let others = |id| [message(0, 900_000 + id), message(2, id)].into_iter();
    for rig in [&mut own, &mut peer] {
        rig.put_all(others(0));
        rig.flush(1);
        rig.put_all((1..9).chain([14, 50]).map(|id| message(1, id)));
        rig.flush(2);
    }
    let (start, end) = (message(1, 9), message(1, 99));
    peer.commit_op(&[LoggedOp::DeleteRange {
        start: &start,
        end: Some(&end),
        before_seq: Seq::MAX,
    }]);
    peer.flush(3);
    let mut sweep = Merge::of(&peer.tree.tables().0.runs()[1..2]);
    sweep.is_sweep = true;
    peer.merges.push((sweep, None));
    (0..2).for_each(|_| peer.act(Action::StepMerge(0)));
    for ids in [10..14, 14..18] {
        peer.put_all(others(ids.start).chain(ids.map(|id| message(1, id))));
        peer.flush(peer.last());
    }
    peer.merge_newest(2);
    check_overlaid(&own, peer);
}

/// The peer's window has the older copy's messages too, which must not come a second time.
#[test]
fn a_window_that_overlaps_an_older_copy_gives_each_key_once() {
    let (mut own, mut peer) = (Rig::new(0, 1 << 20), Rig::new(0, 1 << 20));
    own.ids.set(1 << 32);
    for (at, first) in [0, 8, 16].into_iter().enumerate() {
        for rig in [&mut peer, &mut own].into_iter().take(if at < 2 { 2 } else { 1 }) {
            let others = [message(0, 900_000 - first), message(2, first)];
            rig.put_all((first..first + 8).map(|id| message(1, id)).chain(others));
            rig.flush(rig.last());
        }
    }
    peer.merge_newest(2);
    check_overlaid(&own, peer);
}

fn check_overlaid(own: &Rig, mut peer: Rig) {
    let both = own.tree.tables().0.overlaid(own.last(), &peer.tree.tables().0).unwrap();
    for path in own.table_paths() {
        let copy = peer.dir.path().join("tables").join(path.file_name().unwrap());
        std::fs::copy(&path, copy).unwrap();
    }
    peer.tree = Tree::new(SHARD, both, peer.last(), None);
    let all = Scan::prefix(SHARD, prefix(1)).reverse();
    peer.check(all.clone(), peer.last());
    (0..60).for_each(|id| peer.check(all.clone().resume(message(1, id)), peer.last()));
}

/// Conversations post in the order of their names, which a form could take for rising ids.
#[test]
fn counted_ids_keep_their_form() {
    let mut rig = Rig::new(0, 1 << 20);
    for first in (0..16).step_by(4) {
        for chat in 0..50 {
            let key = |kind, id| format!("{kind}/{chat:03}/{:06}", (50 - chat) * 100 + id).into();
            rig.put_all((first..first + 4).map(|id| key(['c', 'f'][chat as usize % 2], id)));
        }
        rig.flush(rig.last());
    }
    assert_eq!(rig.tree.tables().0.forms(), <_>::default());
}

/// Ten windows, in each of which 40 conversations have counted 8 more messages and a counter.
fn counted_windows(key: impl Fn(u64, u64) -> Bytes) -> Rig {
    let mut rig = Rig::new(1 << 24, 1 << 20);
    rig.block_bytes = 4096;
    for first in (0..80).step_by(4) {
        let burst = |chat| (first..first + 4).map(move |id| (chat, id));
        let messages = (0..40).flat_map(burst).map(|(chat, id)| key(chat, id));
        rig.put_all(messages.chain((0..40).map(|chat| format!("c/{chat}/unread").into())));
        rig.flush(rig.last());
        if first % 8 == 4 {
            rig.merge_newest(2);
        }
    }
    rig
}

/// The data blocks that `read` fetches, once all other blocks are in memory.
fn blocks(rig: &mut Rig, read: impl Fn(&Rig)) -> u64 {
    read(rig);
    rig.forest = Forest::new(
        Arc::new(Files::new(Arc::new(OsDisk::new(rig.dir.path())), 16)),
        1 << 24,
        false,
    );
    read(rig);
    rig.forest.block_reads()
}

#[test]
fn reads_of_counted_ids_go_straight_to_their_windows() {
    for head in ["", "1/3fa9c2d41b07team/0main/"] {
        let key = |chat: u64, id: u64| {
            Bytes::from(format!("{head}{}{:06}", prefix(chat), (50 - chat) * 5000 + id))
        };
        let mut rig = counted_windows(key);
        assert!(rig.tree.tables().0.runs()[..9].iter().all(|run| run.tables[0].strays <= 80));
        for chat in [3, 17, 25] {
            let all = Scan::prefix(SHARD, format!("{head}{}", prefix(chat))).reverse().limit(10);
            let earlier = all.clone().resume(key(chat, 30));
            let since = Scan { reverse: false, ..all.clone() }.resume(key(chat, 70));
            for scan in [all, earlier, since] {
                let read = |rig: &Rig| drop(rig.tree.scan(&rig.forest, &scan, 20, Reach::Disk));
                assert_eq!(blocks(&mut rig, read), 2, "{scan:?}");
                rig.check(scan, 20);
            }
            for id in [9, 40, 79] {
                let read =
                    |rig: &Rig| drop(rig.tree.get(&rig.forest, &key(chat, id), 20, Reach::Disk));
                assert_eq!(blocks(&mut rig, read), 1, "{chat} {id}");
            }
        }
    }
}

#[test]
fn owners_beyond_a_full_directory_are_found() {
    let mut rig = Rig::new(1 << 22, 1 << 30);
    for first in [0, 3] {
        rig.put_all((0..2300).flat_map(|chat| (first..first + 3).map(move |id| message(chat, id))));
        rig.flush(rig.last());
    }
    for table in rig.tree.tables().0.tables() {
        verify_table(rig.forest.files(), SHARD, table).unwrap();
    }
    for chat in 0..2300 {
        rig.check(Scan::prefix(SHARD, prefix(chat)).reverse().limit(4), 2);
        rig.check(Scan::prefix(SHARD, prefix(chat)).resume(message(chat, chat % 6)), 2);
    }
}

#[test]
fn a_merge_goes_on_above_a_damaged_window() {
    let mut rig = counted_windows(|chat, id| message(chat, (50 - chat) * 5000 + id));
    rig.table_paths().iter().for_each(|path| std::fs::write(path, b"").unwrap());
    for first in [80, 84] {
        rig.put_all((0..40).flat_map(|chat| (first..first + 4).map(move |id| message(chat, id))));
        rig.flush(rig.last());
    }
    rig.merge_newest(2);
    assert_eq!(rig.tree.tables().0.depth(), 11);
}

/// The key at which the page ends is in a run under the new table, which says nothing of that run.
#[test]
fn an_earlier_page_reads_a_table_that_a_merge_has_just_made() {
    let mut rig = Rig::new(0, 1500);
    rig.put_all([message(0, 900_000)].into_iter());
    rig.flush(1);
    rig.put_all((0..200).map(|id| message(1, id)));
    rig.flush(2);
    rig.commit_op(&[LoggedOp::DeleteRange { start: b"c/1", end: Some(b"c/2"), before_seq: 1 }]);
    rig.flush(3);
    let mut merge = Merge::of(&rig.tree.tables().0.runs()[..2]);
    let stretch = rig.step(&merge).unwrap();
    rig.apply(&mut merge, stretch);
    for id in 0..200 {
        let page = Scan::range(SHARD, prefix(1), message(1, id)).reverse().limit(3);
        rig.check(page, 3);
    }
}

#[test]
fn counters_among_messages_are_read_from_one_block_and_leave_with_their_keys() {
    let mut rig = Rig::new(1 << 24, 1 << 20);
    rig.block_bytes = 4096;
    let counter = |chat: u64| Bytes::from(format!("c/{chat}/n"));
    let name = Bytes::from("c/7/name, whose value is too long to be copied");
    for first in [0, 30] {
        let messages =
            (0..40).flat_map(|chat| (first..first + 30).map(move |id| message(chat, id)));
        rig.put_all(messages.chain((0..40).map(counter)).chain([name.clone()]));
        rig.commit_op(&[LoggedOp::Delete { key: &counter(first) }]);
        rig.flush(rig.last());
    }
    let keys = || (0..41).map(counter);
    let check = |rig: &Rig| {
        for start in keys().chain([name.clone()]) {
            rig.check(Scan { start, limit: 2, ..Scan::all(SHARD) }, rig.last());
        }
        let (tables, _) = rig.tree.tables();
        tables.tables().for_each(|it| verify_table(rig.forest.files(), SHARD, it).unwrap());
    };
    let read = |rig: &Rig| {
        keys().take(40).for_each(|it| drop(rig.tree.get(&rig.forest, &it, 4, Reach::Disk)))
    };
    assert_eq!(blocks(&mut rig, read), 1);
    check(&rig);

    rig.commit_op(&[LoggedOp::put(&counter(5), b"a secret")]);
    rig.flush(rig.last());
    let copies = |rig: &Rig| {
        let files = rig.table_paths().into_iter().map(|path| std::fs::read(path).unwrap());
        files.map(|bytes| bytes.windows(8).filter(|it| it == b"a secret").count()).sum::<usize>()
    };
    rig.merge_all().unwrap();
    assert_eq!(copies(&rig), 2);
    rig.commit_op(&[LoggedOp::Delete { key: &counter(5) }]);
    rig.flush(rig.last());
    rig.merge_all().unwrap();
    assert_eq!(copies(&rig), 0);
    check(&rig);
}

#[test]
fn in_an_outgrown_store_a_scan_counts_a_detour_to_each_further_run_that_it_opens() {
    for (claimed_bytes, expected) in [(0, [0; 4]), (1 << 60, [0, 0, 1, 0])] {
        let mut rig = Rig::new(1 << 22, 1 << 20);
        rig.forest.count_tables(claimed_bytes, 0);
        for (run, chat) in (0..).zip([0, 0, 1, 0]) {
            rig.put_all((10 * run..10 * (run + 1)).map(|id| message(chat, id)));
            rig.flush(rig.last());
        }
        let scan = Scan::prefix(SHARD, prefix(0)).reverse().limit(15);
        rig.tree.scan(&rig.forest, &scan, rig.last(), Reach::Disk).unwrap();
        assert_eq!(Vec::from_iter(rig.tree.tables().0.runs().iter().map(Run::detours)), expected);
    }
}
