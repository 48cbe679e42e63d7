//! Writes a membership that release 0.5.0 can read. It has no place for any later field.

use crate::legacy::{CATALOGUED, GUARDED};
use crate::membership::{Guards, Membership};

pub(crate) fn encode(membership: &Membership) -> postcard::Result<Vec<u8>> {
    let Membership { seats, removed, seed_index, forming, guards, .. } = membership;
    let mut bytes = postcard::to_stdvec(&(seats, removed, seed_index, forming))?;
    bytes.extend(CATALOGUED.iter().filter(|_| membership.catalogued));
    if *guards != Guards::default() {
        bytes.extend(GUARDED);
        bytes = postcard::to_extend(guards, bytes)?;
    }
    membership.reservation.iter().try_fold(bytes, |bytes, it| postcard::to_extend(it, bytes))
}
