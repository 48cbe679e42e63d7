//! `verify`: reads every saved byte of a directory, and names what is damaged.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use serde::Serialize;
use serde_json::json;
use shardroot_store::Error;
use shardroot_store::audit::{self, Damage};
use shardroot_store::env::Env;
use shardroot_store::observer::{Observer, ObserverOptions, Snapshot, give_way};

use crate::json::HeadLine;
use crate::output::Output;
use crate::progress;

/// How many damaged files the closing error names. The results name all of them.
const NAMED: usize = 5;
/// How many roots are tried, if the node keeps ending their pins.
const TRIES: usize = 3;

#[derive(clap::Args)]
pub struct Args {
    /// A store's directory. It is only read, and its node may be running
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    freshen: crate::args::Freshen,
}

#[derive(Serialize)]
struct Summary {
    #[serde(flatten)]
    head: HeadLine,
    files: u64,
    bytes: u64,
    damaged: usize,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    args.freshen.run(&args.dir)?;
    give_way();
    let (mut damage, mut kept) = (Vec::new(), Vec::new());
    let report = until_held(|| check(&args.dir, &mut damage, &mut kept));
    let report = report
        .map(Some)
        .or_else(|error| Damage::try_from(error).map(|more| damage.push(more)).map(|()| None))?;
    damage.extend(report.iter().flat_map(|report| report.damage.clone()));
    let remedy = if damage.is_empty() {
        "only observers need that, and any commit, even an empty one, moves them past it"
    } else {
        "repair the store from a peer or restore a backup"
    };
    damage.append(&mut kept);
    damage.sort_by(|a, b| a.file.cmp(&b.file));
    damage.dedup_by(|a, b| a.file == b.file);

    for Damage { file, shard, detail } in &damage {
        out.line(&json!({ "error": "damaged", "shard": shard, "file": file, "message": detail }))?;
    }
    if let Some(report) = report {
        let (files, bytes) = (report.files, report.bytes);
        out.line(&Summary { head: report.status.into(), files, bytes, damaged: damage.len() })?;
    }
    if damage.is_empty() {
        return Ok(());
    }
    let name = |Damage { file, shard, .. }: &Damage| match shard {
        Some(shard) => format!("{} (shard {shard})", file.display()),
        None => file.display().to_string(),
    };
    let mut names: Vec<String> = damage.iter().take(NAMED).map(name).collect();
    names.extend((damage.len() > NAMED).then(|| format!("and {} more", damage.len() - NAMED)));
    bail!("damaged: {}; {remedy}", names.join(", "))
}

/// Runs `check` again if the node ends its pin. Any root will do, and the next is past what was in the way.
fn until_held<T>(mut check: impl FnMut() -> Result<T, Error>) -> Result<T, Error> {
    for _ in 1..TRIES {
        match check() {
            Err(Error::Unavailable(why)) => tracing::warn!("starting again, since {why}"),
            ended => return ended,
        }
    }
    check()
}

/// Checks the latest root. If the commit log is damaged, the last checkpoint can still be checked.
/// Damage to what is kept only for observers goes in `kept`.
fn check(
    dir: &Path,
    damage: &mut Vec<Damage>,
    kept: &mut Vec<Damage>,
) -> Result<audit::Report, Error> {
    let mut observer = None;
    let snapshot = Observer::open(dir)
        .and_then(|it| observer.insert(it).files_in_force())
        .or_else(|error| {
            damage.push(Damage::try_from(error)?);
            Snapshot::checkpointed(Env::os(dir), ObserverOptions::default())
        })?;
    let bar = progress::bytes("verifying", audit::bytes_to_verify(&snapshot)?);
    let mut report = audit::verify(&snapshot, move |bytes| bar.inc(bytes))?;
    if let Some(observer) = observer {
        *kept = audit::verify_kept(&observer, &snapshot)?;
    }
    // It checks all that is saved, but like any observer it names only a root that was returned.
    report.status.head = snapshot.catalog().overview.returned();
    Ok(report)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_check_whose_pin_is_ended_starts_again_but_not_for_ever() {
        for (ended, passes) in [(0, true), (TRIES - 1, true), (TRIES, false)] {
            let mut pins = (0..ended).map(|_| Error::Unavailable("this snapshot is gone".into()));
            assert_eq!(until_held(|| pins.next().map_or(Ok(()), Err)).is_ok(), passes);
            assert_eq!(pins.count(), 0);
        }
    }
}
