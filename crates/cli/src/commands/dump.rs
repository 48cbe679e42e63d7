//! `shardroot dump`

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail};
use serde::Serialize;
use shardroot_backup::Moment;
use shardroot_client::Client;
use shardroot_store::observer::{Cursor, Observer, Selection, Snapshot, give_way};
use shardroot_store::{Bytes, Item, Seq, ShardId};

use super::restore::parse_time;
use crate::args::{BackupKey, Durable, Place, Span, Target};
use crate::groups::dump::OBSERVER_LAG;
use crate::groups::{self, GroupArgs, Sealed};
use crate::json::{DumpSource, Field, HeadLine, key_mark};
use crate::output::{Output, ReaderGone};
use crate::{progress, runtime};

/// About how much of a shard's tables one thread reads at a time.
const PART_BYTES: u64 = 1 << 20;

#[derive(clap::Args)]
pub struct Args {
    /// Only these shards
    #[arg(long, value_name = "N", value_delimiter = ',', conflicts_with = "group")]
    shard: Vec<ShardId>,
    /// Only keys that begin with this; it may be given more than once
    #[arg(long)]
    prefix: Vec<OsString>,
    /// Give each key's `age_s`, which `load` keeps [default: where a retention rule holds, and in a
    /// plain store with --shard or --prefix]
    #[arg(long)]
    ages: bool,
    /// Give no ages, so that two dumps of one root are the same bytes. Loaded keys then count as new
    // It gains no speed. Off, because a load of such a dump postpones expiry. Turn it on to compare
    // dumps: journal/reads/safe-dumps-and-scans.md.
    #[arg(long, conflicts_with_all = ["ages", "shard", "prefix"])]
    no_ages: bool,
    /// Dump a directory even if its node may have saved more since
    // It gains no speed. Off, because an old root would pass for the present one. Turn it on when
    // any past root will do: journal/reads/observers.md.
    #[arg(long)]
    allow_stale: bool,
    /// Give in the first line the `cursor` from which `watch` goes on, and each key's `version`
    #[arg(long, conflicts_with_all = ["group", "durable"])]
    cursor: bool,
    /// Give the keys of every group that a pooled directory serves, by group and lane
    #[arg(long, conflicts_with_all = ["group", "shard", "cursor", "from"])]
    groups: bool,
    #[command(flatten)]
    sealed: Sealed,
    /// The dumps of the pool's other directories began within this time. --groups needs it once any
    /// group has left this directory, and fails if one left within it
    #[arg(long, value_name = "DURATION", requires = "groups")]
    within: Option<Span>,
    /// Dump a group even if letters that it has sent may not have arrived. No dump has those
    // It gains no speed. Off, because a copy made from such dumps loses those letters. Turn it on
    // when the cluster goes on and delivers them: journal/groups/kept-letters.md.
    #[arg(long, conflicts_with_all = ["shard", "cursor"])]
    without_letters: bool,
    /// Give the values that --group has ended under its legal holds, in that order. It needs the admin role
    #[arg(long, requires_all = ["group", "addr"])]
    #[arg(conflicts_with_all = ["dir", "from", "ages", "no_ages", "allow_stale", "without_letters"])]
    preserved: bool,
    /// Read --group from the backups that its cluster keeps here. Its shards pass through TMPDIR
    #[arg(long, value_name = "PLACE", group = "target", requires = "group")]
    #[arg(conflicts_with_all = ["shard", "cursor", "partition", "dir", "addr"])]
    from: Option<String>,
    /// As it was at this time, in UTC unless it has an offset [default: in the newest backup]
    #[arg(long, value_name = "TIME", conflicts_with_all = ["dir", "addr"], value_parser = parse_time)]
    #[arg(group = "may_be_in_flight")]
    at: Option<SystemTime>,
    #[command(flatten)]
    durable: Durable,
    #[command(flatten)]
    key: BackupKey,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    tenant: GroupArgs,
}

#[derive(Serialize)]
struct FirstLine {
    #[serde(flatten)]
    head: HeadLine,
    #[serde(skip_serializing_if = "Option::is_none")]
    cursor: Option<String>,
    #[serde(flatten)]
    source: Option<DumpSource>,
    /// A dump without ages marks no entry, so that those of equal data are the same bytes.
    #[serde(skip_serializing_if = "Option::is_none")]
    ends_at: Option<String>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    last: bool,
}

#[derive(Serialize)]
struct Entry<'a> {
    shard: ShardId,
    #[serde(flatten)]
    key: Field<'a>,
    #[serde(flatten)]
    value: Field<'a>,
    #[serde(skip_serializing_if = "Option::is_none")]
    age_s: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    version: Option<Seq>,
    /// A dump with ages is for moving keys, and marks its last line so that `load` can miss it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    last: bool,
}

impl Args {
    fn selection(&self) -> Selection {
        let prefixes = self.prefix.iter().map(|prefix| prefix.clone().into_vec().into());
        Selection { shards: self.shard.clone(), prefixes: prefixes.collect() }
    }

    /// Gives a whole dump ages if its keys expire. Other stores' stay the same for one root.
    fn heeding_rules(self, has_rules: impl FnOnce() -> Result<bool>) -> Result<Self> {
        Ok(Self { ages: self.has_ages() || (!self.no_ages && has_rules()?), ..self })
    }

    fn has_ages(&self) -> bool {
        self.ages || self.selection() != Selection::default()
    }

    fn first_line(
        &self,
        head: HeadLine,
        at: Option<Cursor>,
        shards: u32,
        (is_empty, last): (bool, Option<&(ShardId, Bytes)>),
    ) -> FirstLine {
        let ends_at = last.filter(|_| !self.has_ages()).map(|(shard, key)| key_mark(*shard, key));
        let origin = at.and_then(|at| at.origin).filter(|_| self.has_ages());
        let source = origin.map(|origin| DumpSource::new(origin, shards, self.target.partition()));
        let cursor = at.filter(|_| self.cursor).map(|at| at.to_string());
        FirstLine { head, cursor, source, ends_at, last: is_empty }
    }

    fn entry<'a>(
        &self,
        shard: ShardId,
        item: &'a Item,
        age: Option<Duration>,
        is_last: bool,
    ) -> Entry<'a> {
        Entry {
            shard,
            key: Field::Key(&item.key),
            value: Field::Value(&item.value),
            age_s: age.map(|age| age.as_secs()),
            version: self.cursor.then_some(item.version),
            last: is_last && self.has_ages(),
        }
    }
}

/// Whoever reads a dump from a pipe does not learn its exit status, so a failure is a line too.
pub fn run(args: Args, out: Output) -> Result<()> {
    let printed = print(args, out);
    if let Some(error) = printed.as_ref().err().filter(|error| !error.is::<ReaderGone>()) {
        out.line(&serde_json::json!({"error": "incomplete", "message": format!("{error:#}")})).ok();
    }
    printed
}

fn print(args: Args, out: Output) -> Result<()> {
    let mut group = args.tenant.group();
    group.iter_mut().for_each(|group| group.lanes.extend(args.tenant.lane()));
    if let Some(group) = group.take_if(|_| args.preserved) {
        return super::legal_hold::dump(
            &args.target.remote,
            group,
            &args.selection().prefixes,
            out,
        );
    }
    let (has_groups, prefixes) = (group.is_some() || args.groups, args.selection().prefixes);
    let (ages, without_letters) =
        ((args.ages || args.no_ages).then_some(args.ages), args.without_letters);
    let dump = groups::dump::Dump { group, prefixes, without_letters, ages, out };
    match args.target.place_to_read()? {
        _ if let Some(from) = &args.from => {
            args.key.apply()?;
            dump.of_backups(
                from,
                args.at.map(|time| Moment { time, in_flight: args.durable.in_flight }),
            )
        }
        Place::Remote(_) if args.groups => {
            bail!("--groups needs --dir: a cluster dumps one --group")
        }
        Place::Remote(remote) if has_groups => dump.of_cluster(remote),
        Place::Dir(dir) if has_groups => {
            let started = Instant::now();
            // Another directory may have shown a seal whose move this one does not show yet.
            if args.groups && !args.sealed.sealed && !args.allow_stale {
                std::thread::sleep(OBSERVER_LAG);
            }
            // Whoever rescues a group from a lost node wants what that directory has.
            let stands_alone = args.allow_stale || (args.durable.is_given() && !args.groups);
            let within = args.within.map(|it| it.0).or(stands_alone.then_some(Duration::ZERO));
            let all_saved = || match args.durable.is_given() {
                true => observe(dir, &args),
                false => Ok(Observer::open(dir)?.all_saved()?),
            };
            dump.of_directory(
                || observe(dir, &args),
                all_saved,
                args.sealed.sealed,
                (within, started),
            )
        }
        Place::Dir(dir) => dump_dir(dir.to_owned(), args, out),
        Place::Remote(remote) => {
            let client = runtime::block_on(remote.connect_to_show())?;
            let has_rules = || {
                let why = "cannot tell whether these keys expire: add --ages, or --no-ages";
                Ok(!runtime::block_on(client.retention()).context(why)?.is_empty())
            };
            runtime::block_on(dump_cluster(&client, &args.heeding_rules(has_rules)?, out))
        }
    }
}

fn observe(dir: &Path, args: &Args) -> Result<Snapshot> {
    give_way();
    let snapshot = args.durable.snapshot(dir)?;
    let must_be_fresh = !args.allow_stale && !args.durable.is_given();
    if let Some(stale) = snapshot.status().stale.filter(|_| must_be_fresh) {
        let seq = snapshot.head().seq;
        bail!(
            "the directory is stale: {stale}. To dump it at seq {seq}, add --allow-stale. \
             That may lack its last commits: for all that it has saved, add --durable"
        );
    }
    Ok(snapshot)
}

fn dump_dir(dir: PathBuf, args: Args, out: Output) -> Result<()> {
    let (observer, snapshot) = (Observer::open(&dir)?, &observe(&dir, &args)?);
    let args = &args.heeding_rules(|| Ok(snapshot.may_have_rules()))?;
    let mut ranges = snapshot.select(&args.selection())?;
    let ages = args.has_ages().then(|| snapshot.ages()).transpose()?;
    let last = snapshot.last_key(&args.selection());
    let is_empty = matches!(last, Ok(None));
    let last = match last {
        // What comes before the damage is still given.
        Err(_) if !args.has_ages() => None,
        last => last?,
    };
    let (info, status) = (snapshot.info(), snapshot.status());
    let line = snapshot.catalog().overview.lines.of(status.head.seq);
    let at = Some(
        Cursor { line, ..Cursor::at(info, status.head.seq) }.in_partition(observer.partition())?,
    );
    out.line(&args.first_line(status.into(), at, info.shards, (is_empty, last.as_ref())))?;
    let shards = ranges.shards_left();
    let bar = progress::beside_results(progress::items("shards", shards as u64));
    let ranges = std::iter::from_fn(|| {
        bar.set_position((shards - ranges.shards_left()) as u64);
        ranges.next()
    });
    let scans = ranges.flat_map(|range| match range {
        Ok(all) if args.prefix.is_empty() => {
            snapshot.split(all.shard, PART_BYTES).into_iter().map(Ok).collect()
        }
        range => vec![range],
    });
    out.in_parallel(scans, |scan, lines| {
        let scan = scan?;
        let shard = scan.shard;
        snapshot.items(scan).try_for_each(|item| {
            let item = item?;
            let age = ages.as_ref().map(|ages| ages.of_entry(shard, &item));
            let is_last = last.as_ref().is_some_and(|(of, key)| (*of, key) == (shard, &item.key));
            lines.push(&args.entry(shard, &item, age, is_last))
        })
    })
}

async fn dump_cluster(client: &Client, args: &Args, out: Output) -> Result<()> {
    let mut dump = match args.has_ages() {
        true => client.dump_with_ages(&args.selection()).await?,
        false => client.dump().await?,
    };
    // Its answer gives the cursor a line.
    client.read(Vec::new()).await?;
    let (at, shards) = (client.cursor(dump.head.seq), client.shards().await?);
    let mut next = dump.next().await?;
    let ending = (next.is_none(), dump.last_key.as_ref());
    out.line(&args.first_line(HeadLine::new(dump.head), at, shards, ending))?;
    let _spinner = progress::beside_results(progress::spinner("dump"));
    let mut lines = out.lines();
    while let Some((shard, item)) = next {
        let age = dump.age();
        next = dump.next().await?;
        lines.push(&args.entry(shard, &item, age, next.is_none()))?;
    }
    lines.flush()
}
