//! `watch`: the change feed, from a directory or from a cluster.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::Path;
use std::thread;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Result, bail};
use serde::Serialize;
use shardroot_client::{Client, PoolCursor};
use shardroot_store::observer::{Change, Cursor, Feed, Observer, POLL_INTERVAL, Selection, Stale};
use shardroot_store::{Bytes, Group, Read, Seq, ShardId};

use crate::args::{Place, Target};
use crate::groups::GroupArgs;
use crate::json::{OpLine, Where, time_of};
use crate::output::{Lines, Output, Sink};
use crate::runtime::block_on;

/// Bytes of commits to print between flushes.
const CHUNK_BYTES: usize = 1 << 20;

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("start")))]
#[command(group(clap::ArgGroup::new("feed").args(["from", "since", "group", "groups"]).multiple(true).required(true)))]
#[command(group(clap::ArgGroup::new("pooled").args(["group", "groups"]).conflicts_with_all(["since", "until", "shard", "prefix", "dir", "partition"])))]
pub struct Args {
    /// Start after a `cursor`, the one in @FILE, or a seq of a plain store that was never restored
    #[arg(long, value_name = "CURSOR", group = "start", value_parser = read_cursor)]
    from: Option<Start>,
    /// Start after this time, such as 2027-01-04T09:30:00Z
    #[arg(long, value_name = "TIME", group = "start", value_parser = super::restore::parse_time)]
    since: Option<SystemTime>,
    /// Stop once this seq is reached [default: never]
    #[arg(long, value_name = "SEQ")]
    until: Option<Seq>,
    /// Stop at the root that is current at the start
    #[arg(long, conflicts_with = "until")]
    no_follow: bool,
    /// Show only these shards' operations, and only commits that have some
    #[arg(long, value_name = "N", value_delimiter = ',')]
    shard: Vec<ShardId>,
    /// Show only operations that may change a key with this prefix. Repeat it for several
    #[arg(long, value_name = "PREFIX")]
    prefix: Vec<OsString>,
    /// Follow every group of the pool. Without --from, a feed of groups starts now
    #[arg(long)]
    groups: bool,
    /// Print each group's keys before its commits, and again after a reset
    #[arg(long, requires = "pooled")]
    snapshot: bool,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    tenant: GroupArgs,
}

/// Which feed to print, and from where to where. [`Args`] describes its fields.
#[derive(Default)]
pub struct Wanted {
    pub from: Option<Start>,
    pub since: Option<SystemTime>,
    pub until: Option<Seq>,
    pub no_follow: bool,
    pub selection: Selection,
    /// With the lanes to follow, or none for all.
    pub group: Option<Group>,
    pub groups: bool,
    pub snapshot: bool,
}

#[derive(Clone)]
pub enum Start {
    Plain(Cursor),
    Pooled(PoolCursor),
}

impl Start {
    pub fn parse(text: &str) -> Result<Self> {
        let (plain, pooled) = (text.parse().map(Start::Plain), text.parse());
        Ok(pooled.map(Start::Pooled).or(plain)?)
    }
}

fn read_cursor(given: &str) -> Result<Start> {
    let text = given.strip_prefix('@').map_or(Ok(given.into()), std::fs::read)?;
    Start::parse(str::from_utf8(crate::json::without_mark(&text))?.trim())
}

/// The date of `--since`, until a later commit has come. The feed may start before that one: a node's
/// answer for a date may be early, and a directory may be behind.
struct Early(Option<u64>);

#[derive(Serialize)]
struct ChangeLine<'a> {
    seq: Seq,
    time: String,
    ops: Vec<OpLine<'a>>,
    cursor: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    stale: Option<bool>,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let Args { from, since, until, no_follow, shard, prefix, groups, snapshot, target, tenant } =
        args;
    let prefixes = prefix.into_iter().map(|prefix| prefix.into_vec().into()).collect();
    let selection = Selection { shards: shard, prefixes };
    let group = tenant.group().map(|it| Group { lanes: Vec::from_iter(tenant.lane()), ..it });
    let wanted = Wanted { from, since, until, no_follow, selection, group, groups, snapshot };
    match target.place_to_read()? {
        Place::Dir(dir) => watch_dir(&wanted, dir, out.lines()),
        Place::Remote(remote) => block_on(async {
            follow(&wanted, &remote.connect_to_show().await?, &mut out.lines()).await
        }),
    }
}

/// Prints a cluster's feed. Its first flush says that the feed has begun.
pub async fn follow(args: &Wanted, client: &Client, lines: &mut impl Sink) -> Result<()> {
    match args.is_of_groups() {
        true => watch_groups(args, client, lines).await,
        false => watch_cluster(args, client, lines).await,
    }
}

async fn watch_groups(args: &Wanted, client: &Client, lines: &mut impl Sink) -> Result<()> {
    let after = match args.from.clone() {
        Some(Start::Plain(_)) => {
            bail!(
                "groups move between stores, so no seq can start their feed: give one of its cursors"
            )
        }
        Some(Start::Pooled(cursor)) => Some(cursor),
        None => None,
    };
    let watch = client.watch_groups(args.group.clone(), after, args.snapshot)?;
    crate::groups::watch::print(watch, args.groups, !args.no_follow, lines).await
}

fn watch_dir(args: &Wanted, dir: &Path, mut lines: Lines) -> Result<()> {
    let observer = Observer::open(dir)?;
    args.check_shards(observer.info().shards)?;
    let partition = observer.partition();
    let from = match args.cursor()? {
        Some(from) => from.in_partition(partition)?,
        None => Cursor::at(observer.info(), observer.seq_at(args.since_micros())?),
    };
    let (mut warned, mut early) = (None, args.early());
    let mut feed = observer.sifted_feed(from, early.selection(args).into())?;
    let until = args.last_seq(feed.status().head.seq);
    // Beyond the root, go on until the observer catches up or the feed says that it never will.
    let is_ahead = |feed: &Feed| feed.cursor().seq > feed.status().head.seq;
    loop {
        let stale = feed.status().stale;
        if let Some(why) = stale.filter(|_| is_ahead(&feed) && from.seq >= until) {
            let head = feed.status().head.seq;
            bail!("the directory is stale at seq {head}, short of {}: {why}", from.seq);
        }
        // A stale feed is silent, just like a quiet store's.
        if let Some(why) = stale.filter(|&why| stale != warned && why != Stale::Behind) {
            tracing::warn!("stale at seq {}: {why}", feed.status().head.seq);
        }
        warned = stale;
        if feed.cursor().seq >= until && !is_ahead(&feed) {
            return Ok(());
        }
        let mut changes = feed.advance(CHUNK_BYTES)?;
        let is_caught_up = changes.is_empty() && feed.is_caught_up();
        if let Some(seq) = early.drop_from(&mut changes).filter(|_| args.is_filtered()) {
            feed = observer
                .sifted_feed(Cursor { seq, ..feed.cursor() }, args.selection.clone().into())?;
            continue;
        }
        print(&mut lines, &changes, feed.cursor().in_partition(partition)?, until, |seq| {
            Some(feed.staleness_at(seq).is_some())
        })?;
        lines.flush()?;
        if is_caught_up {
            thread::sleep(POLL_INTERVAL);
        }
    }
}

async fn watch_cluster(args: &Wanted, client: &Client, lines: &mut impl Sink) -> Result<()> {
    args.check_shards(client.shards().await?)?;
    let mut cursor = match args.cursor()? {
        Some(from) => from,
        None => {
            let seq = client.seq_in_history_at(args.since_micros()).await?;
            client.cursor(seq).expect("the client has had an answer")
        }
    };
    let head = client.read(Vec::new()).await?.head.seq;
    cursor.check_reached(head)?;
    let until = args.last_seq(head);
    let mut early = args.early();
    let mut watch = client.watch_keys(cursor, early.selection(args));
    if cursor.seq >= until {
        // There is nothing to print, but only the node can tell whose cursor this is.
        return Ok(watch.next().await.map(drop)?);
    }
    while cursor.seq < until {
        let mut changes;
        (changes, cursor) = watch.next().await?;
        if let Some(seq) = early.drop_from(&mut changes).filter(|_| args.is_filtered()) {
            cursor.seq = seq;
            watch = client.watch_keys(cursor, args.selection.clone());
            continue;
        }
        print(lines, &changes, cursor, until, |_| None)?;
        lines.flush().await?;
    }
    Ok(())
}

/// Each line is judged as it is written, since the one before it may have waited for the reader.
/// `is_stale` gets the last `seq` that the reader has all commits up to, once it has that line.
fn print(
    lines: &mut impl Sink,
    changes: &[Change],
    cursor: Cursor,
    until: Seq,
    mut is_stale: impl FnMut(Seq) -> Option<bool>,
) -> Result<()> {
    let covered = changes.iter().skip(1).map(|next| next.seq - 1).chain([cursor.seq]);
    for (change @ &Change { seq, ref ops, .. }, covered) in
        changes.iter().take_while(|change| change.seq <= until).zip(covered)
    {
        let cursor = Cursor { seq, ..cursor }.to_string();
        lines.push(&ChangeLine {
            seq,
            time: time_of(change),
            ops: ops.iter().map(|op| OpLine::new(op, Where::Shard { shard: op.shard() })).collect(),
            cursor,
            stale: is_stale(covered),
        })?;
    }
    Ok(())
}

impl Early {
    /// Dates may go back, so the first later one is looked for in all shards.
    fn selection(&self, args: &Wanted) -> Selection {
        if self.0.is_some() { Selection::default() } else { args.selection.clone() }
    }

    /// Once, when it meets the first later commit, it gives the `seq` before that.
    fn drop_from(&mut self, changes: &mut Vec<Change>) -> Option<Seq> {
        let since = self.0?;
        changes.drain(..changes.iter().take_while(|it| it.wall_micros <= since).count());
        let first = changes.first()?;
        self.0 = None;
        Some(first.seq - 1)
    }
}

impl Wanted {
    pub fn is_of_groups(&self) -> bool {
        self.groups || self.group.is_some()
    }

    fn cursor(&self) -> Result<Option<Cursor>> {
        match self.from {
            Some(Start::Pooled(_)) => bail!("that cursor needs --group or --groups"),
            Some(Start::Plain(cursor)) => Ok(Some(cursor)),
            None => Ok(None),
        }
    }

    /// With `--since`, no feed sees them until a later commit has come.
    fn check_shards(&self, count: u32) -> shardroot_store::Result<()> {
        self.selection
            .shards
            .iter()
            .try_for_each(|&shard| Read::Get { shard, key: Bytes::new() }.validate(count))
    }

    fn is_filtered(&self) -> bool {
        self.selection != Selection::default()
    }

    fn early(&self) -> Early {
        Early(self.since.map(|_| self.since_micros()))
    }

    fn since_micros(&self) -> u64 {
        let since = self.since.and_then(|since| since.duration_since(UNIX_EPOCH).ok());
        since.unwrap_or_default().as_micros() as u64
    }

    fn last_seq(&self, head: Seq) -> Seq {
        if self.no_follow { head } else { self.until.unwrap_or(Seq::MAX) }
    }
}
