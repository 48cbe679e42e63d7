//! Commits whose letters a lone node of 0.5.0 may have posted, before it went back to an old disk.
//!
//! That release notes nothing in the catalogue. Its lone runs draw their lines, and so their fences, from
//! a range that no other run uses. A store's history, and each `born` that such a run gave, show that.

use shardroot_store::Store;
use shardroot_types::{Commit, Identity, Seq};

use crate::Seat;
use crate::records::Survey;

/// Such a run draws one of `LONE_LINES`, from here on.
const FIRST_LONE: u64 = 0xa10e << 48;
const LONE_LINES: u64 = 1 << 48;

/// Whether such a run has saved any commit of `store`.
pub fn was_lone(store: &Store) -> bool {
    store.has_line(|line| is_lone(line, 0))
}

/// Whether such a run may have posted the letters of `commit`, whose group `store` serves at `seat`.
pub fn may_lack_attempt((survey, store): (&Survey, &Store), seat: &Seat, commit: &Commit) -> bool {
    let Some(id) = commit.id.as_ref().filter(|_| !commit.letters.is_empty()) else { return false };
    id.revived == Identity::OF_LONE_NODE
        || match id.born {
            // A client puts 0 in the place of one that it could not send.
            None | Some(0 | Identity::FINDS_OUT) => survey.took_from_lone || was_lone(store),
            Some(born) => is_lone(born, seat.tenure),
        }
}

/// Whether `sum` may be such a run's line or fence, plus a `seq` that is not far beyond `most`.
fn is_lone(sum: u64, most: Seq) -> bool {
    sum.wrapping_sub(FIRST_LONE) < most.saturating_add(2 * LONE_LINES)
}
