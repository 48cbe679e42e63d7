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
            (range, Named { from, through, skips: skips.unwrap_or_default() })
        };
        loads::Loads { ages, ranges: ranges.into_iter().map(named).collect() }
    }
}
