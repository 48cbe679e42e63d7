//! Keeps a place readable by release 0.5.0, which refuses all of it after one record of format 5.
//!
//! While its partition may have such a member, a copy writes its backups in format 4. Only a store with
//! keys that are numbered ahead of its `seq` has no such form. It leaves the backups to that member.

use shardroot_store::Level;
use shardroot_store::format::VERSION;
use shardroot_store::image::Image;
use shardroot_store::observer::Snapshot;

use crate::record::Record;
use crate::{Error, Lease, Place, Result};

const _: () = Level::FOUR.assert_spoken();

fn may_have_old_peers(snapshot: &Snapshot) -> bool {
    snapshot.format() < VERSION || snapshot.levels().may_have_old_peers()
}

/// Fails if a schedule must leave the backups of `snapshot` to a node of release 0.5.0.
pub fn expect_readable_by_peers(snapshot: &Snapshot) -> Result<()> {
    let is_readable = !may_have_old_peers(snapshot) || snapshot.catalog().fits_format_4();
    is_readable.then_some(()).ok_or_else(refusal)
}

/// The format and the pages of the backup of `snapshot` that follows `last`.
pub(crate) fn describe(
    place: &Place,
    last: Option<&Record>,
    (snapshot, image): (&Snapshot, &Image),
) -> Result<(u32, Vec<Vec<u8>>)> {
    if may_have_old_peers(snapshot) {
        if let Some(pages) = image.pages_in_format_4() {
            return Ok((4, pages));
        } else if last.is_none_or(|it| it.version < VERSION) && Lease::read(place)?.0 > 0 {
            return Err(refusal());
        }
    }
    Ok((VERSION, image.pages()))
}

fn refusal() -> Error {
    Error::Invalid(
        "only a node of release 0.5.0 can make this partition's backups while it has one: start that \
         node, upgrade it, or run `cluster replace` on it. A backup by hand can go to a place of its own"
            .into(),
    )
}
