//! What a load does to its group's idempotency keys.

use std::pin::pin;

use anyhow::{Context, Result};
use futures_util::TryStreamExt;
use shardroot_client::{Error, GroupReader};
use shardroot_groups::once::Later;
use shardroot_store::Seq;

/// The group of `reader` is about to get its own dump of `seq`. If it is empty, that restores it, and
/// no key may go on saying that a later commit is saved. If it `overwrites` one that is not, nothing shows
/// how much of those will stay. Any load may bring back commits whose keys an earlier restore has ended.
/// It says whether the load must call [`finish`], if the dump has the whole group.
pub async fn take_back(reader: &GroupReader, seq: Seq, overwrites: bool) -> Result<bool> {
    let later = match pin!(reader.lanes(b"")).try_next().await? {
        None => Later::Go,
        Some(_) if overwrites => Later::MayStay,
        Some(_) => Later::Stay,
    };
    let why = match reader.take_back_keys(seq, later).await {
        Ok(true) => return Ok(later == Later::Stay),
        Ok(false) | Err(Error::Denied(_)) if later == Later::Stay => return Ok(false),
        Ok(false) => "its leader runs release 0.6.0".into(),
        Err(Error::Denied(why)) => why,
        Err(error) => return Err(error).context("nothing was loaded"),
    };
    tracing::warn!(
        "if the group had commits after this dump, their idempotency keys stand for up to eleven \
         minutes, and a repeat applies nothing: {why}"
    );
    Ok(false)
}

/// A load that only adds has saved all of the dump of `seq`, so a replay must not send its letters again.
pub async fn finish(reader: &GroupReader, seq: Seq) -> Result<()> {
    let done = reader.take_back_keys(seq, Later::Stayed).await;
    done.map(drop).context("the load is incomplete: run it again")
}
