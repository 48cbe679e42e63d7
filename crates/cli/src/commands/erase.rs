//! `shardroot erase`

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;

use anyhow::{Context, Result};
use serde::Serialize;
use shardroot_store::{Commit, Group};

use super::compact;
use crate::args::Remote;
use crate::groups::letters::{NotUpgraded, drain, release};
use crate::json::{Failure, ResultLine};
use crate::output::Output;
use crate::runtime;
use crate::task::Task;

#[derive(clap::Args)]
#[command(mut_arg("addr", |addr| addr.required(true)))]
pub struct Args {
    /// The group's name
    #[arg(long, value_name = "G", conflicts_with = "partition")]
    group: OsString,
    #[command(flatten)]
    remote: Remote,
}

#[derive(Serialize)]
struct Line {
    #[serde(flatten)]
    saved: ResultLine,
    /// Whether the group had any key, unless its node could not say.
    #[serde(skip_serializing_if = "Option::is_none")]
    found: Option<bool>,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let group = Group::new(args.group.into_vec());
    runtime::block_on(async {
        let client = args.remote.connect().await?;
        Task::AllKeys(Some(&group)).begin(&client);
        client.group(group.clone()).locate().await?;
        let drained = match drain(&client, &group, &args.remote).await {
            Err(error) if error.is::<NotUpgraded>() => return Err(error),
            // The keys go all the same, since that may be what makes room for the letters.
            drained => drained,
        };
        let receipt = client.commit(Commit::erasing(group.clone())).await.map_err(Failure::from)?;
        let found = drained.as_ref().ok().copied().flatten();
        out.line(&Line { saved: ResultLine::Saved(receipt, <_>::default()), found })?;
        // It is no failure, since the same is true of a rerun, and of a group that is to be restored.
        if found == Some(false) {
            tracing::warn!("group \"{}\" had no key: check its name", group.name.escape_ascii());
        }
        drained.context("its keys are deleted, but more may arrive: run `erase` again")?;
        let compacted = async {
            let senders = release(&client, &group, true).await?;
            compact::group(&client, (&group, &senders), false, &args.remote, out).await
        };
        compacted
            .await
            .context("its keys are deleted, but not yet gone from disk: run `compact --group`")
    })
}
