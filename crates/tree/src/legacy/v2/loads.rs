//! The list of loaded keys.

use std::collections::{BTreeMap, VecDeque};

use serde::Deserialize;

use crate::Seq;
use crate::format::checksum;
use crate::legacy::Upgrade;
use crate::retention::loads::{self, Named, Range, Skips};

/// It had no place for skips. So release 0.3.0 lists them as one more range, which is empty since
/// it has no last key. Its first key is the true range's checksum, and then the skips.
#[derive(Deserialize)]
pub(super) struct Loads {
    ages: VecDeque<(Seq, u64)>,
    ranges: Vec<(Range, (Seq, Seq))>,
}

impl Upgrade<loads::Loads> for Loads {
    fn upgrade(self) -> loads::Loads {
        let Self { ages, mut ranges } = self;
        let mut skips = BTreeMap::new();
        for ((shard, [first, _]), seqs) in ranges.extract_if(.., |((_, [a, b]), _)| a > b) {
            if let Some((&tag, rest)) = first.split_first_chunk() {
                let (count, bits) = postcard::from_bytes(rest).unwrap_or_default();
                skips.insert((shard, u32::from_le_bytes(tag), seqs), Skips { count, bits });
            }
        }
        let named = |(range, (from, through)): (Range, _)| {
            let skips = skips.remove(&(range.0, checksum(&range.1.concat()), (from, through)));
            // Release 0.2.0 kept only the first and the last load that named a range. One between
            // them that has no bit may not have, so its keys count their age from the load.
            let (listed, mut skips) = (skips.unwrap_or_default(), Skips::default());
            let place = |seq| ages.partition_point(|load: &(Seq, u64)| load.0 <= seq);
            for back in (0..place(through).saturating_sub(place(from))).rev() {
                skips.push(back >= listed.count.max(1) || listed.has(back));
            }
            (range, Named { from, through, skips })
        };
        let ranges = ranges.into_iter().map(named).collect();
        loads::Loads { ages, ranges }
    }
}
