//! Notes the newest backup's number apart from its record, so that the record's loss shows.
//!
//! ```text
//! leases/newest = seal(number)
//! ```
//!
//! It is written only once that record is durable, so it may be too low and is never too high.

use shardroot_store::format::{seal, unseal};

use crate::error::if_whole;
use crate::{Place, Result};

pub const NOTE: &str = "leases/newest";

/// The backup stands even in a place that is now full, or takes no object twice.
pub fn note(place: &Place, number: u64) {
    // Without the first, there is nothing to fall back to. But a note may have outlived all records.
    if (number > 1 || noted(place).is_ok_and(|noted| noted > number))
        && let Err(error) = place.put(NOTE, seal(&number).into())
    {
        tracing::warn!("a restore will not notice if this backup's record goes missing: {error}");
    }
}

/// Notes that the record `number` has gone missing, for a caller that removes the only other sign.
pub fn note_missing(place: &Place, number: u64) -> Result<()> {
    place.put(NOTE, seal(&number).into())
}

/// 0 if there is no whole note, as in a place of release 0.4.0.
pub fn noted(place: &Place) -> Result<u64> {
    Ok(if_whole(place.get(NOTE))?.and_then(|bytes| unseal(&bytes)).unwrap_or(0))
}
