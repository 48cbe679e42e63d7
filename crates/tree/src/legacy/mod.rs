//! The shapes that released formats stored, and how they become the current ones.
//!
//! Postcard has no field names, so a type cannot read what an earlier shape of it wrote. The types
//! here never change. Each format converts to the next, so a change to a current type needs only
//! a change to its conversion from the last released format, which the compiler asks for.
//!
//! Small types that all formats share, such as `Head` and `Span`, are not copied. Copy one here
//! before changing it: the tests that open the releases' files fail otherwise.

pub mod v1;
pub mod v2;
mod v3;
mod v4_overview;
mod v4_shards;
pub(crate) mod v4_tables;

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::de::DeserializeOwned;

use crate::format::VERSION;

/// A shape that became `Next` in the following format.
pub trait Upgrade<Next> {
    /// Converts it.
    fn upgrade(self) -> Next;
}

/// A type that is stored by itself, and the shape that it had in each earlier format.
pub trait Versioned: DeserializeOwned {
    /// Its shape in format 1.
    type V1: DeserializeOwned + Upgrade<Self::V2>;
    /// Its shape in format 2.
    type V2: DeserializeOwned + Upgrade<Self>;

    /// Takes one in format 3, where most had the shape that they had in format 4.
    fn take_v3(bytes: &[u8]) -> Option<(Self, &[u8])> {
        Self::take_v4(bytes)
    }

    /// Takes one in format 4, where most had the shape that they have now.
    fn take_v4(bytes: &[u8]) -> Option<(Self, &[u8])> {
        take(bytes, std::convert::identity)
    }

    /// Takes one off the front of `bytes`, which are in format `version`.
    fn take_as(version: u32, bytes: &[u8]) -> Option<(Self, &[u8])> {
        match version {
            1 => take(bytes, |old: Self::V1| old.upgrade().upgrade()),
            2 => take(bytes, Self::V2::upgrade),
            3 => Self::take_v3(bytes),
            4 => Self::take_v4(bytes),
            VERSION => take(bytes, std::convert::identity),
            _ => None,
        }
    }

    /// Reads `bytes`, which are in format `version`.
    fn decode_as(version: u32, bytes: &[u8]) -> Option<Self> {
        Self::take_as(version, bytes).map(|(it, _)| it)
    }
}

fn take<T: DeserializeOwned, U>(bytes: &[u8], convert: fn(T) -> U) -> Option<(U, &[u8])> {
    postcard::take_from_bytes(bytes).ok().map(|(it, rest)| (convert(it), rest))
}

const _: () = assert!(VERSION == 5, "`Versioned` must read the format that this one follows");

/// The shape of something that a format did not store. No bytes decode as it.
#[derive(serde::Deserialize)]
pub enum Absent {}

impl<T> Upgrade<T> for Absent {
    fn upgrade(self) -> T {
        match self {}
    }
}

impl<Old: Upgrade<New>, New> Upgrade<Option<New>> for Option<Old> {
    fn upgrade(self) -> Option<New> {
        self.map(Old::upgrade)
    }
}

impl<Old: Upgrade<New>, New> Upgrade<Vec<New>> for Vec<Old> {
    fn upgrade(self) -> Vec<New> {
        self.into_iter().map(Old::upgrade).collect()
    }
}

impl<Old: Upgrade<New>, New> Upgrade<Arc<[New]>> for Vec<Old> {
    fn upgrade(self) -> Arc<[New]> {
        self.into_iter().map(Old::upgrade).collect()
    }
}

impl<K: Ord, Old: Upgrade<New>, New> Upgrade<BTreeMap<K, New>> for BTreeMap<K, Old> {
    fn upgrade(self) -> BTreeMap<K, New> {
        self.into_iter().map(|(key, old)| (key, old.upgrade())).collect()
    }
}
