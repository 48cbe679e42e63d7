//! Release 0.5.0 neither gives a move its [numbers](crate::numbers), nor takes them.
//!
//! A move from such a source is cancelled, since that cannot decode the ask. So is one that such a
//! mover carries on, since its own ask is refused.

use crate::{Fault, Result};

const OLD_TARGET: &str = "its target has a node of release 0.5.0, which would lose the numbers of \
                          deleted keys: finish the upgrade first";

/// The answer to a mover of 0.5.0.
pub(crate) fn refusal() -> Fault {
    Fault::Refused(OLD_TARGET.into())
}

/// Numbers wait until each of their target's nodes would keep them, unless callers would wait too.
pub(crate) fn check_target(may_have_old_peers: bool, is_sealed: bool) -> Result<()> {
    match (may_have_old_peers, is_sealed) {
        (false, _) => Ok(()),
        (true, false) => Err(Fault::Unavailable(OLD_TARGET.into())),
        (true, true) => Err(refusal()),
    }
}
