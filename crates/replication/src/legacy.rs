//! Reads the memberships that releases up to 0.5.0 wrote, which name no levels.
//!
//! Each release added its fields at the end, behind marks that the earlier ones passed over.

use crate::membership::{Guards, Membership};

/// Marks a membership as catalogued. A reservation begins with a node's id, which is never 0.
const CATALOGUED: &[u8] = &[0];

/// Comes before a membership's guards. No reservation begins so.
const GUARDED: &[u8] = &[1, 0, 2];

pub(crate) fn decode(bytes: &[u8]) -> Option<Membership> {
    let ((seats, removed, seed_index, forming), rest) = postcard::take_from_bytes(bytes).ok()?;
    let (catalogued, rest) = rest.strip_prefix(CATALOGUED).map_or((false, rest), |it| (true, it));
    let guarded = rest.strip_prefix(GUARDED).map(postcard::take_from_bytes);
    let (guards, rest) = guarded.unwrap_or(Ok((Guards::default(), rest))).ok()?;
    Some(Membership {
        seats,
        removed,
        seed_index,
        forming,
        catalogued,
        guards,
        reservation: postcard::from_bytes(rest).ok(),
        ..Membership::default()
    })
}
