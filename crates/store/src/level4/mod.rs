//! What a store needs only while a peer may run release 0.5.0.

use crate::Level;

const _: () = Level::FOUR.assert_spoken();

mod compacted;
