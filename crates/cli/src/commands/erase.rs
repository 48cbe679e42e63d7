//! `shardroot erase`

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;

use anyhow::Result;
use serde::Serialize;
use shardroot_store::{Commit, Group};

use crate::args::Remote;
use crate::json::{Failure, ResultLine};
use crate::output::Output;
use crate::task::Task;
use crate::{progress, runtime};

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

/// What the compactions came to.
#[derive(Serialize)]
struct Compacted {
    copies: usize,
    /// The kinds of all that still has the values, and each copy that is away.
    held_by: BTreeSet<String>,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let group = Group::new(args.group.into_vec());
    runtime::block_on(async {
        let client = args.remote.connect().await?;
        Task::AllKeys(Some(&group)).begin(&client);
        let erasure = client.begin_erasure(&group).await?;
        let receipt = client.commit(Commit::erasing(group.clone())).await.map_err(Failure::from)?;
        let found = erasure.has_keys();
        out.line(&Line { saved: ResultLine::Saved(receipt, <_>::default()), found })?;
        // It is no failure, since the same is true of a rerun, and of a group that is to be restored.
        if found == Some(false) {
            tracing::warn!("group \"{}\" had no key: check its name", group.name.escape_ascii());
        }
        let spinner = progress::spinner("compacting");
        let reports = erasure.finish().await?;
        drop(spinner);
        let brief = |why: &String| match why.split_once(':') {
            Some((kind, _)) if kind != "away" => kind.into(),
            _ => why.clone(),
        };
        let line = Compacted {
            copies: BTreeSet::from_iter(reports.iter().map(|it| &it.0)).len(),
            held_by: reports.iter().flat_map(|it| &it.1.held_by).map(brief).collect(),
        };
        let held = super::compact::list(&line.held_by);
        out.line_as(&line, || format!("compacted on {} copies{held}", line.copies))
    })
}
