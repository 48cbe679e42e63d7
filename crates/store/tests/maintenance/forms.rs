//! Keys whose ids rise, but do not follow a separator or are not text.

use std::time::Duration;

use shardroot_sim::{Rng, Survival};
use shardroot_store::{Commit, Read, Scan};

use crate::Node;

const MEMORY: u64 = 64 << 10;
const BATCH: u64 = 8;

/// Among them are ids that end in the highest byte.
const CONVERSATIONS: std::ops::Range<u64> = 250..290;

/// How keys are spelled: the prefix of a conversation's keys of one kind, and an id.
#[derive(Clone, Copy)]
struct Spelling(fn(u64, u8) -> Vec<u8>, fn(u64) -> Vec<u8>);

const BIG_ENDIAN: fn(u64) -> Vec<u8> = |id| id.to_be_bytes().into();

const SPELLINGS: [Spelling; 4] = [
    Spelling(|chat, kind| [&[kind][..], &chat.to_be_bytes()].concat(), BIG_ENDIAN),
    Spelling(|chat, kind| [&chat.to_be_bytes()[..], &[kind]].concat(), BIG_ENDIAN),
    Spelling(|chat, kind| format!("c/{}/{}/", chat - 200, kind as char).into(), BIG_ENDIAN),
    Spelling(|chat, kind| format!("{chat:06}{kind:03}").into(), |id| format!("{id:012}").into()),
];

impl Spelling {
    fn prefix(self, id: u64) -> Vec<u8> {
        self.0(Rng::with_seed(id).u64(CONVERSATIONS), b'm')
    }

    fn message(self, id: u64) -> Vec<u8> {
        [self.prefix(id), self.1(id)].concat()
    }
}

impl Node {
    /// New messages, and now and then a late edit, or a member, whose id is in no order.
    fn chat_in(&mut self, spelling: Spelling) {
        let first = self.model.head().seq * BATCH;
        let mut keys = Vec::from_iter((first..first + BATCH).map(|id| spelling.message(id)));
        match self.rng.u8(..4) {
            0 => keys.push(spelling.message(self.rng.u64(..=first))),
            1 => {
                let members = spelling.0(self.rng.u64(CONVERSATIONS), b'u');
                keys.push([members, spelling.1(self.rng.u64(..1 << 39))].concat());
            }
            _ => {}
        }
        let commit = keys.into_iter().fold(Commit::new(), |commit, key| {
            commit.put(0, key, Vec::from_iter((0..60).map(|_| self.rng.u8(..))))
        });
        self.commit(commit);
        self.world.run_for(Duration::from_millis(300));
    }

    /// Checks a get and two pages near a random message.
    fn check_near(&mut self, spelling: Spelling) {
        let id = self.rng.u64(..(self.model.head().seq + 2) * BATCH);
        let latest = Scan::prefix(0, spelling.prefix(id)).reverse().limit(self.rng.usize(1..30));
        let earlier = Scan { end: Some(spelling.message(id).into()), ..latest.clone() };
        let get = Read::Get { shard: 0, key: spelling.message(id).into() };
        for read in [get, Read::Scan(latest), Read::Scan(earlier)] {
            let found = self.store.read(std::slice::from_ref(&read)).unwrap();
            assert_eq!(found.answers, [self.model.answer(&read)], "{read:?}");
        }
    }

    fn blocks_for(&mut self, read: impl Fn(u64) -> Read) -> f64 {
        let (before, ids) = (self.store.storage_stats(), self.model.head().seq * BATCH);
        (0..300).for_each(|_| drop(self.store.read(&[read(self.rng.u64(..ids))]).unwrap()));
        (self.store.storage_stats().block_reads - before.block_reads) as f64 / 300.0
    }
}

#[test]
fn each_spelling_gets_windows_in_which_a_read_needs_few_blocks() {
    for (at, spelling) in SPELLINGS.into_iter().enumerate() {
        let mut node = Node::new(1, MEMORY);
        let get = |id| Read::Get { shard: 0, key: spelling.message(id).into() };
        let latest = |id| Scan::prefix(0, spelling.prefix(id)).reverse().limit(1 + id as usize % 9);
        (0..1000).for_each(|_| node.chat_in(spelling));
        let before = node.store.storage_stats();
        // The means over a cycle of merges.
        let (mut gets, mut scans, mut merged) = (0.0, 0.0, [0.0; 10]);
        for merged in &mut merged {
            (0..60).for_each(|_| node.chat_in(spelling));
            node.blocks_for(get);
            gets += node.blocks_for(get) / 10.0;
            scans += node.blocks_for(|id| Read::Scan(latest(id))) / 10.0;
            let after = node.store.storage_stats();
            *merged = (after.merged_bytes - before.merged_bytes) as f64
                / (after.flushed_bytes - before.flushed_bytes) as f64;
        }
        assert!(gets < 1.5 && scans < 2.0, "{at}: {gets}, {scans}");
        // In the last step the shard outgrows its first three windows, which are merged again.
        assert!(merged[8] < 1.1 && merged[9] < 1.3, "{at}: {merged:?}");
    }
}

#[test]
fn answers_match_the_model_as_one_spelling_follows_another() {
    let mut node = Node::new(2, MEMORY);
    for (at, &spelling) in SPELLINGS.iter().enumerate() {
        for _ in 0..400 {
            node.chat_in(spelling);
            let earlier = SPELLINGS[node.rng.usize(..=at)];
            node.check_near(earlier);
        }
        node.machine.power_loss(Survival::Random);
        node.reopen();
        node.check();
    }
}
