//! `shardroot top`

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt::Write;

use anyhow::Result;
use bytesize::ByteSize;
use futures_util::future::join_all;
use serde::Serialize;
use shardroot_client::pb::{Taker, TopResponse};

use crate::args::{Remote, Span};
use crate::output::Output;
use crate::runtime;

#[derive(clap::Args)]
#[command(mut_arg("addr", |addr| addr.required(true)))]
#[command(mut_arg("follower_reads", |flag| flag.hide(true)))]
#[command(mut_arg("max_stale", |flag| flag.hide(true)))]
pub struct Args {
    /// How long to count, up to a minute
    #[arg(long = "for", value_name = "DURATION", default_value = "2s")]
    span: Span,
    /// Show the first N by commits, by reads and by bytes
    #[arg(long, value_name = "N", default_value = "5", value_parser = clap::value_parser!(u8).range(1..=100))]
    rows: u8,
    /// Count on every partition, and add them up
    #[arg(long, conflicts_with = "partition")]
    all: bool,
    #[command(flatten, next_help_heading = "Target")]
    remote: Remote,
}

#[derive(Serialize)]
struct Report {
    total: Row,
    callers: Vec<Row>,
    groups: Vec<Row>,
    shards: Vec<Row>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    partitions: Vec<Row>,
    /// Why some nodes are left out.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    uncounted: Vec<String>,
}

#[derive(Clone, Default, Serialize)]
struct Row {
    #[serde(skip_serializing_if = "String::is_empty")]
    name: String,
    commits_per_s: u64,
    reads_per_s: u64,
    bytes_per_s: u64,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let (mut nodes, mut partitions, mut errors) = (Vec::new(), Vec::new(), Vec::new());
    for (partition, counts) in runtime::block_on(args.count())? {
        let Ok(mut counts) = counts.map_err(|error| errors.push(error)) else { continue };
        if let Some(partition) = partition {
            let named = |it: &Taker| Taker { name: partition.to_string().into(), ..it.clone() };
            partitions.extend(counts.total.iter().map(named));
            for shard in &mut counts.shards {
                shard.name = format!("{partition}/{}", printable(&shard.name)).into();
            }
        }
        nodes.push(counts);
    }
    if nodes.is_empty() && !errors.is_empty() {
        return Err(errors.remove(0).into());
    }
    let table = |kind: fn(&TopResponse) -> &[Taker]| args.rank(nodes.iter().flat_map(kind));
    let report = Report {
        total: table(|it| it.total.as_slice()).pop().unwrap_or_default(),
        callers: table(|it| &it.callers),
        groups: table(|it| &it.groups),
        shards: table(|it| &it.shards),
        partitions: args.rank(partitions.iter()),
        uncounted: errors.iter().map(ToString::to_string).collect(),
    };
    out.in_partition(args.remote.partition).line_as(&report, || report.describe())
}

impl Args {
    /// What each node has counted. With `--all`, that comes with its partition.
    async fn count(&self) -> Result<Vec<(Option<u32>, shardroot_client::Result<TopResponse>)>> {
        let client = self.remote.connect().await?;
        let listed = if self.all { client.map().await?.partitions } else { Vec::new() };
        if listed.is_empty() {
            return Ok(client
                .top(self.span.0)
                .await?
                .into_iter()
                .map(|(_, it)| (None, it))
                .collect());
        }
        let counting = listed.iter().map(async |it| {
            let nodes = match client.partition(it.id).top(self.span.0).await {
                Ok(nodes) => Vec::from_iter(nodes.into_iter().map(|(_, counts)| counts)),
                Err(error) => vec![Err(error)],
            };
            nodes.into_iter().map(|counts| (Some(it.id), counts))
        });
        Ok(join_all(counting).await.into_iter().flatten().collect())
    }

    /// Adds up the nodes' counts, and keeps the first by each.
    fn rank<'a>(&self, takers: impl Iterator<Item = &'a Taker>) -> Vec<Row> {
        let mut sums = BTreeMap::<_, [u64; 3]>::new();
        for Taker { name, commits, reads, bytes } in takers {
            let sum = sums.entry(name).or_default();
            *sum = [sum[0] + commits, sum[1] + reads, sum[2] + bytes];
        }
        let (mut all, mut first) = (Vec::from_iter(sums), Vec::new());
        for by in 0..3 {
            all.sort_by_key(|(_, counts)| Reverse(counts[by]));
            first.extend(all.iter().take(self.rows.into()).filter(|(_, counts)| counts[by] > 0));
        }
        first.sort_by_key(|&(name, counts)| (Reverse(counts), name));
        first.dedup();
        let rate = |count| (count as f64 / self.span.0.as_secs_f64()).ceil() as u64;
        let row = |(name, counts): (&_, [u64; 3])| {
            let [commits_per_s, reads_per_s, bytes_per_s] = counts.map(rate);
            Row { name: printable(name), commits_per_s, reads_per_s, bytes_per_s }
        };
        first.into_iter().map(row).collect()
    }
}

/// A caller chooses a group's name, and must not reach the operator's terminal with it.
fn printable(name: &shardroot_client::Bytes) -> String {
    match str::from_utf8(name) {
        Ok(text) if !text.contains(char::is_control) => text.into(),
        _ => name.escape_ascii().to_string(),
    }
}

impl Report {
    fn describe(&self) -> String {
        let total = [Row { name: "all".into(), ..self.total.clone() }];
        let tables = [
            ("", &total[..]),
            ("partition", &self.partitions),
            ("caller", &self.callers),
            ("group", &self.groups),
            ("shard", &self.shards),
        ];
        let mut text = String::new();
        for (kind, rows) in tables.into_iter().filter(|(_, rows)| !rows.is_empty()) {
            let _ = writeln!(
                text,
                "\n{kind:24} {:>10} {:>10} {:>12}",
                "commits/s", "reads/s", "written/s"
            );
            for Row { name, commits_per_s, reads_per_s, bytes_per_s } in rows {
                let bytes = ByteSize(*bytes_per_s).to_string();
                let _ =
                    writeln!(text, "{name:24} {commits_per_s:>10} {reads_per_s:>10} {bytes:>12}");
            }
        }
        text.extend(self.uncounted.iter().map(|why| format!("\nnot counted: {why}")));
        text.trim_end().into()
    }
}
