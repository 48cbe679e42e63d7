//! Copies a store's state into another directory. Restore and a replica's catch-up both do this.
//!
//! An [`Image`] describes the state at one root, and a [`Source`] serves its bytes from a pinned
//! snapshot. At the destination, [`Staging`] works out what is lacking, takes those bytes in any
//! order, checks every file, and then installs the image in one step. [`Steps`] takes it there a few
//! shards at a time. Nothing here knows how the bytes travel.

mod describe;
mod install;
mod lineage;
mod plan;
mod progress;
mod request;
mod salvage;
mod source;
mod staging;
mod steps;
mod stock;

pub(crate) use crate::install_marks::{check_not_dismantled, is_installing};
pub use describe::{Blob, BlobKind, Image};
pub(crate) use install::finish_install;
pub use install::{start_epoch, start_epoch_after, start_epoch_at};
pub use lineage::Course;
pub use request::{Piece, Request};
pub use salvage::Salvage;
pub use source::Source;
pub use staging::Staging;
pub use steps::{Steps, discard_staged, is_dismantled};

use crate::env::Env;
use crate::{Result, ShardId};

/// The subdirectory in which a restore builds its store. No store is created beside it.
pub const WORKSHOP: &str = "restoring";

/// Brings the closed or missing store in `env` to the state of `source`, fetching the `damaged`
/// shards whole. Gives the bytes fetched.
pub fn copy(source: &Source, env: &Env, damaged: &[ShardId]) -> Result<u64> {
    let staging = Staging::begin(env, source.image().clone(), damaged)?;
    let requests = staging.requests(4 << 20);
    for request in &requests {
        staging.put(request, &source.read(request)?)?;
    }
    staging.install()?;
    Ok(requests.iter().map(Request::bytes).sum())
}
