//! `backup`: makes, lists, checks and prunes backups.

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use serde_json::{Value, json};
use shardroot_backup::{
    Damage, Keep, Listed, Place, Scope, State, Work, expect_no_fork, has_new_key_first,
};
use shardroot_store::observer::Status;

use crate::args::{BackupKey, Durable, Size, Span, default_memory};
use crate::json::HeadLine;
use crate::output::Output;
use crate::progress;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    action: Option<Action>,
    /// The store's directory. It is only read
    #[arg(long, required = true)]
    dir: Option<PathBuf>,
    /// A folder, or s3://BUCKET/PREFIX with the usual AWS_* variables
    #[arg(long, required = true, value_name = "PLACE")]
    to: Option<String>,
    #[command(flatten)]
    durable: Durable,
    /// Rely on what earlier backups copied, without reading it back
    // Spares one read of the newest backup; not measured. Off, because a backup would build on
    // damage. Turn it on if `backup check` follows:
    // journal/bugs/908-backup-by-hand-builds-on-damage.md.
    #[arg(long)]
    skip_read_back: bool,
    /// Go on even if the directory may be behind its partition
    // It gains no speed. Off, because an old root would pass for the present one. Turn it on when
    // any past root will do: journal/reads/observers.md.
    #[arg(long)]
    allow_stale: bool,
    /// Make a first backup on the root file system or the store's own, or beneath what may be a mount point
    // It gains no speed. Off, because a volume that is not mounted would go unnoticed. Give it once,
    // and never in a script that repeats: journal/backups/first-backups.md.
    #[arg(long)]
    create: bool,
    /// Copy everything anew, and rely on no earlier backup
    #[arg(long)]
    full: bool,
    /// Leave out the commits since the last backup, so only this root can be restored
    #[arg(long)]
    skip_history: bool,
    /// Make this directory the one that the place follows, in place of another copy of the store
    #[arg(long)]
    take_over: bool,
    #[command(flatten)]
    key: BackupKey,
    #[command(flatten)]
    pace: Pace,
    #[command(flatten)]
    freshen: crate::args::Freshen,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the backups, and the roots that each covers
    List(Where),
    /// Read every byte of the backups, and name what is damaged
    Check {
        #[command(flatten)]
        place: Where,
        #[command(flatten)]
        pace: Pace,
    },
    /// Remove old backups. It is safe beside a running one
    #[command(group = clap::ArgGroup::new("rule").required(true).multiple(true))]
    Prune {
        #[command(flatten)]
        place: Where,
        /// Keep this many of the newest backups
        #[arg(long, group = "rule", value_name = "COUNT")]
        keep: Option<NonZeroU64>,
        /// Keep what is needed to restore any root this recent, such as 7d
        #[arg(long, group = "rule", value_name = "DURATION")]
        keep_within: Option<Span>,
        /// Only say what would be removed
        #[arg(long)]
        dry_run: bool,
    },
    /// Put a place, or all of a cluster's, under the first key of --backup-key. No data is copied
    Rekey(Where),
}

#[derive(clap::Args)]
struct Where {
    /// A folder, or s3://BUCKET/PREFIX. Scheduled backups are in partition-N under --backup-to
    #[arg(long, visible_alias = "to", value_name = "PLACE")]
    from: String,
    #[command(flatten)]
    key: BackupKey,
}

impl Where {
    fn open(&self) -> Result<Place> {
        self.key.apply()?;
        Ok(Place::open(&self.from)?)
    }
}

/// How hard a backup, check or restore works.
#[derive(clap::Args)]
pub struct Pace {
    /// The most bytes to read each second, such as 100MiB [default: no limit]
    #[arg(long, value_name = "SIZE", value_parser = Size::large)]
    rate: Option<Size>,
    /// How many packs or files to work on at once
    #[arg(long, default_value_t = Work::default().jobs)]
    jobs: usize,
}

impl Pace {
    /// With a progress bar, which goes when the result is dropped.
    pub fn work(&self, label: &str) -> Work {
        let bar = progress::bytes(label, 0);
        let progress = Box::new(move |done, total| {
            bar.set_length(total);
            bar.set_position(done);
        });
        let rate = self.rate.and_then(|rate| NonZeroU64::new(rate.0));
        Work { rate, jobs: self.jobs, progress, memory: default_memory() }
    }
}

pub fn run(args: Args, out: Output) -> Result<()> {
    match &args.action {
        None => make(&args, out),
        Some(Action::List(place)) => list(&place.open()?, out),
        Some(Action::Rekey(place)) => rekey(place, out),
        Some(Action::Check { place, pace }) => check(&place.open()?, pace, out),
        Some(Action::Prune { place, keep, keep_within, dry_run }) => {
            let (last, within) = (keep.unwrap_or(NonZeroU64::MIN), keep_within.map(|span| span.0));
            let place = place.open()?;
            let pruned = shardroot_backup::prune(&place, Keep { last, within }, *dry_run)?;
            out.line(&json!({
                "removed": pruned.removed,
                "kept": pruned.kept,
                "bytes_freed": pruned.bytes_freed,
                "dry_run": dry_run,
            }))
        }
    }
}

fn rekey(all: &Where, out: Output) -> Result<()> {
    let own = Ok(Some(all.open()?));
    let numbers = Place::partitions_under(&all.from)?.into_iter();
    let all_places = [own].into_iter().chain(numbers.map(|it| Place::of_partition(&all.from, it)));
    let places: Vec<_> = all_places.filter_map(Result::transpose).collect::<Result<_, _>>()?;
    // One is enough, since a place that was made after the file changed has had no other key.
    let signs: Vec<_> = places.iter().map(has_new_key_first).collect::<Result<_, _>>()?;
    let is_meant = signs.into_iter().flatten().max();
    ensure!(
        is_meant.with_context(|| format!("{} has no encrypted backups", all.from))?,
        "{} is under the first key of --backup-key, so nothing was changed: keep that key, put the \
         new one on a line above it, and run this again",
        all.from
    );
    for place in places {
        if shardroot_backup::rekey(&place)? {
            out.line(&json!({"rekeyed": place.to_string()}))?;
        }
    }
    Ok(())
}

fn make(args: &Args, out: Output) -> Result<()> {
    args.key.apply()?;
    let (dir, to) = args.dir.as_ref().zip(args.to.as_ref()).expect("both are required");
    args.freshen.run(dir)?;
    let snapshot = args.durable.snapshot(dir)?;
    let status = snapshot.status();
    if let Some(stale) = status.stale.filter(|_| !args.allow_stale && !args.durable.is_given()) {
        bail!(
            "{} is stale: {stale}. Pass --allow-stale for the last root that a commit returned, \
             or --durable for all that it has saved",
            dir.display()
        );
    }
    let scope =
        Scope { full: args.full, skip_history: args.skip_history, take_over: args.take_over };
    if let Some(doubt) = Place::doubt(to, dir).filter(|_| !args.create) {
        bail!("{doubt}. To start backups there all the same, add --create");
    }
    let place = Place::create(to)?;
    let back_up = match args.skip_read_back {
        true => shardroot_backup::backup,
        false => shardroot_backup::backup_checked,
    };
    let result = back_up(snapshot, &place, scope, &args.pace.work("backup"));
    let made = match &result {
        Err(shardroot_backup::Error::Gap { made, .. }) => **made,
        Ok(made) => *made,
        Err(_) => return Ok(result.map(drop)?),
    };
    let head = HeadLine::from(Status { head: made.head, ..status });
    let rest = json!({
        "bytes_copied": made.bytes_copied,
        "backup": made.number,
        "from_seq": made.from_seq,
    });
    out.line(&Joined { head, rest })?;
    Ok(result.map(drop)?)
}

#[derive(serde::Serialize)]
struct Joined {
    #[serde(flatten)]
    head: HeadLine,
    #[serde(flatten)]
    rest: Value,
}

fn list(place: &Place, out: Output) -> Result<()> {
    let listed = shardroot_backup::list(place)?;
    if listed.is_empty() {
        tracing::warn!("{place} has no backups. If it is a node's --backup-to, add /partition-N");
    }
    if let Err(fork) = expect_no_fork(place) {
        tracing::warn!("{fork}");
    }
    for Listed { number, state } in listed {
        match state {
            State::Complete { head, epoch, partition, from_seq, time, store_bytes } => {
                let time = UNIX_EPOCH + Duration::from_micros(time);
                let time = humantime::format_rfc3339_seconds(time).to_string();
                let line = json!({
                    "backup": number,
                    "state": "complete",
                    "seq": head.seq,
                    "root": head.root.to_string(),
                    "from_seq": from_seq,
                    "epoch": epoch,
                    "partition": partition,
                    "time": time,
                    "store_bytes": store_bytes,
                });
                let (seq, size) = (head.seq, ByteSize(store_bytes));
                out.line_as(&line, || {
                    format!("{number:>4}  {time}  seq {from_seq} to {seq}  {size}")
                })
            }
            State::Incomplete { bytes } => {
                let line = json!({ "backup": number, "state": "incomplete", "bytes": bytes });
                out.line_as(&line, || format!("{number:>4}  running or interrupted"))
            }
            State::Damaged(Damage { object, detail, .. }) => {
                let line = json!({ "backup": number, "state": "damaged", "object": object, "detail": detail });
                out.line_as(&line, || format!("{number:>4}  damaged: {object}: {detail}"))
            }
        }?;
    }
    Ok(())
}

fn check(place: &Place, pace: &Pace, out: Output) -> Result<()> {
    let checked = shardroot_backup::check(place, &pace.work("check"))?;
    for Damage { object, detail, backups } in &checked.damage {
        out.line(&json!({ "damaged": object, "detail": detail, "backups": backups }))?;
    }
    let unforked = expect_no_fork(place);
    out.line(&json!({
        "ok": checked.damage.is_empty() && unforked.is_ok(),
        "whole": checked.whole,
        "bytes_checked": checked.bytes,
    }))?;
    let names: Vec<&str> = checked.damage.iter().take(10).map(|it| it.object.as_str()).collect();
    ensure!(
        names.is_empty(),
        "damage in {place}, at {}: make a new backup with --full",
        names.join(", ")
    );
    Ok(unforked?)
}
