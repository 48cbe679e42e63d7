//! Which root an answer holds at, and whether that root is current.

use std::fmt;
use std::time::Duration;

use crate::Head;

/// How old the node's word may be. The promise is a second, and the rest of it is left for the
/// caller to pass an answer on.
pub(super) const FRESH_FOR: Duration = Duration::from_millis(800);

/// A root that a commit returned, and whether the node may have gone on from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status {
    /// The root.
    pub head: Head,
    /// `None` if the root covers everything that the node had saved until a second ago.
    pub stale: Option<Stale>,
}

/// Why an observer cannot say that it is within a second of the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stale {
    /// No node has the directory open, and it crashed or is one copy of several.
    NoNode,
    /// The node has not vouched for any root since it started.
    Unreturned,
    /// The node is paused, overloaded or cut off from its partition, or it has saved a root that
    /// no caller has had.
    Silent,
    /// The observer itself was too slow.
    Behind,
    /// The directory is gone, is in another epoch, or no longer holds the root that was last shown.
    Replaced,
    /// The directory's log or manifest cannot be read. Any read gives the cause.
    Unreadable,
}

/// An answer, with the root that it holds at.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Observed<T> {
    /// The answer.
    pub value: T,
    /// Its root, and its freshness when it was given.
    pub status: Status,
}

/// Whether word that was current at `as_of` still is at `now`. Word from the future was given on
/// some other clock, and proves nothing.
pub(super) fn is_recent(as_of: Duration, now: Duration) -> bool {
    now.checked_sub(as_of).is_some_and(|age| age <= FRESH_FOR)
}

impl Stale {
    /// One word, for programs.
    pub fn name(self) -> &'static str {
        match self {
            Stale::NoNode => "no_node",
            Stale::Unreturned => "unreturned",
            Stale::Silent => "silent",
            Stale::Behind => "behind",
            Stale::Replaced => "replaced",
            Stale::Unreadable => "unreadable",
        }
    }
}

impl fmt::Display for Stale {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Stale::NoNode => {
                "no node is running here, and the store crashed or has other copies; start the node"
            }
            Stale::Unreturned => {
                "the node has returned no root since it started; send it an empty commit, as \
                 --addr beside --dir does"
            }
            Stale::Silent => {
                "the node is paused, overloaded or cut off from its partition, or no caller has had \
                 its last root, as after an expiry or a letter; send it an empty commit, as \
                 --addr beside --dir does"
            }
            Stale::Behind => "this reader took too long; try again",
            Stale::Unreadable => "the directory is damaged or half removed; `verify` says how",
            Stale::Replaced => {
                "the directory is gone, was replaced by another or an older copy, or went through \
                 a forced recovery; open it again to see what it holds now"
            }
        })
    }
}
