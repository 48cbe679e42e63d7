//! Format 2, which releases 0.2.0 and 0.3.0 wrote.

mod clients;
mod loads;
mod manifest;
mod record;
mod shards;

pub use clients::{Client, Forgotten, Receipt, Trace};
pub use manifest::{Ages, Directory, Label, Manifest, Overview, PageRef, Timeline};
pub use record::{Placed, Position, Summary};
pub use shards::{Expiry, LogFile, ShardState, TableMeta, TableSet};
