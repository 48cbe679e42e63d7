//! How appends count on from an imported number, in a pool that has had a revival.
//!
//! A revival raises only the numbers that its copy knows. If an import was lost too and is made again,
//! its appends would get the lost ones' keys. So an append that follows an imported number skips a part
//! of the `seq`, which is higher after each revival.
//!
//! A log does not tell an append from a put. So each prefix has a *shadow*, with the last number that an
//! append got there. It is one more of the store's [numbers](shardroot_types::numbers), so moves carry
//! it and revivals shift it. To lose one only makes a gap.

use shardroot_types::numbers::{LEAP, PrefixId};
use shardroot_types::{Bytes, Op};

use super::resolve::{Earlier, Stop};
use crate::commit::{LAST_NUMBER, Number};
use crate::{Seq, ShardId};

/// Each revival adds over 2^24 to the skip. It stays far below a revival's shift, which must pass it.
const SHARE_OF_SEQ: Seq = 4096;
/// A shadow's name is its prefix and this.
const SHADOW: &[u8] = b"\xff\0appended\xff";

/// One commit's appends in one shard.
pub(super) struct Counting {
    seq: Seq,
    /// The keys whose deletes raise their shadows.
    pub markers: Vec<Bytes>,
}

impl Counting {
    /// There is none before any revival.
    pub fn of(is_pooled: bool, seq: Seq) -> Option<Self> {
        (is_pooled && seq >= LEAP).then(|| Self { seq, markers: Vec::new() })
    }

    /// The number of an append to `prefix`, where `next` is the lowest that is free.
    pub fn settle(
        &mut self,
        (shard, prefix): (ShardId, &[u8]),
        next: Number,
        earlier: &mut impl Earlier,
    ) -> Result<Number, Stop> {
        // It follows no number but a `seq`, and those leap.
        if next <= Number::from(self.seq) + 1 {
            return Ok(next);
        }
        let shadow = [prefix, SHADOW].concat();
        let follows_append = earlier.last_number(shard, &shadow, self.seq)? == Some(next - 1);
        let skip = if follows_append { 0 } else { self.seq / SHARE_OF_SEQ };
        let number =
            Some(next + Number::from(skip)).filter(|it| *it <= LAST_NUMBER).unwrap_or(next);
        let Op::Delete { key, .. } = PrefixId::of(&shadow, true).raise(shard, number) else {
            unreachable!("a marker is a delete")
        };
        self.markers.push(key);
        Ok(number)
    }
}
