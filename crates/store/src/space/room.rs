//! An amount of disk, in both of the things that a file system can run out of.

use std::iter::Sum;
use std::ops::{Add, Div, Mul, Sub};

use serde::{Deserialize, Serialize};

use crate::disk::Space;

/// What a file's length is rounded up to.
const BLOCK: u64 = 4 << 10;

/// Stands for the inodes of a file system that sets no limit.
const UNLIMITED: u64 = 1 << 48;

/// Bytes and inodes. Subtraction stops at zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Room {
    pub bytes: u64,
    pub files: u64,
}

impl Room {
    pub const NONE: Self = Self { bytes: 0, files: 0 };

    /// What one file of `size` bytes takes.
    pub fn file(size: u64) -> Self {
        Self { bytes: size.next_multiple_of(BLOCK), files: 1 }
    }

    /// What a file of `len` bytes takes more once it has grown by `more`.
    pub fn growth(len: u64, more: u64) -> Self {
        Self::file(len + more) - Self::file(len)
    }

    pub fn total(space: Space) -> Self {
        Self { bytes: space.total, files: if space.inodes == 0 { UNLIMITED } else { space.inodes } }
    }

    pub fn free(space: Space) -> Self {
        let files = if space.inodes == 0 { UNLIMITED } else { space.free_inodes };
        Self { bytes: space.free, files }
    }

    /// Whether it has at least as much of both.
    pub fn covers(self, other: Self) -> bool {
        self.bytes >= other.bytes && self.files >= other.files
    }

    /// The lesser of each.
    pub fn min(self, other: Self) -> Self {
        self.zip(other, u64::min)
    }

    /// The share of `whole` that it is, in bytes and then in files.
    pub fn shares_of(self, whole: Self) -> [f64; 2] {
        [(self.bytes, whole.bytes), (self.files, whole.files)]
            .map(|(part, whole)| part as f64 / whole.max(1) as f64)
    }

    fn zip(self, other: Self, join: fn(u64, u64) -> u64) -> Self {
        Self { bytes: join(self.bytes, other.bytes), files: join(self.files, other.files) }
    }
}

impl Add for Room {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.zip(other, u64::saturating_add)
    }
}

impl Sub for Room {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.zip(other, u64::saturating_sub)
    }
}

impl Mul<u64> for Room {
    type Output = Self;

    fn mul(self, factor: u64) -> Self {
        Self { bytes: self.bytes * factor, files: self.files * factor }
    }
}

impl Div<u64> for Room {
    type Output = Self;

    fn div(self, divisor: u64) -> Self {
        Self { bytes: self.bytes / divisor, files: self.files / divisor }
    }
}

impl Sum for Room {
    fn sum<I: Iterator<Item = Self>>(rooms: I) -> Self {
        rooms.fold(Self::NONE, Add::add)
    }
}
