//! `shardroot cluster status`

use anyhow::{Result, ensure};
use serde::Serialize;
use shardroot_control::admin::fleet::Report;
use shardroot_control::admin::health::{self, Problem, Severity};
use shardroot_control::admin::number;
use shardroot_control::admin::{catalogue, census, controller, regions, upgrade};
use shardroot_control::map::{self, CATALOGUE};
use shardroot_wire::pb::{MoveSummary, Overview, Retiring, Spare};

use crate::admin::{Seeds, fleet};
use crate::output::Output;

/// In a cluster with more partitions than this, people see only the problems unless they ask.
const SCREENFUL: usize = 10;

#[derive(clap::Args)]
pub struct Args {
    /// List every node, even in a large cluster. JSON always does
    #[arg(long)]
    all: bool,
    /// Ask only this partition's nodes, or those of the `catalogue`
    #[arg(long, value_name = "N", value_parser = number::parse)]
    partition: Option<u32>,
    /// Fail if there is any problem worse than a warning
    #[arg(long)]
    check: bool,
    /// Do not warn of partitions that have one copy and no scheduled backups
    #[arg(long)]
    backups_by_hand: bool,
    #[command(flatten)]
    seeds: Seeds,
}

#[derive(Serialize)]
struct Status {
    cluster: String,
    /// Every node serves and counts. There may be warnings.
    healthy: bool,
    problems: Vec<Problem>,
    partitions: Vec<Partition>,
    /// Empty if the cluster has none.
    catalogue: Vec<Node>,
    /// `None` if no leader of a catalogue answers.
    auto: Option<Auto>,
    /// Left out unless a region stands by.
    #[serde(flatten)]
    regions: Option<Regions>,
}

#[derive(Serialize)]
struct Regions {
    active_region: String,
    standby_region: String,
    can_take_over: bool,
}

#[derive(Serialize)]
struct Auto {
    #[serde(flatten)]
    settings: super::auto::Line,
    braked: bool,
    spares: Vec<Spare>,
    moves: Vec<MoveSummary>,
    retiring: Vec<Retiring>,
    /// What holds back a move or a retirement.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    waits: Vec<String>,
    unowned: String,
    load_ratio: f64,
    size_ratio: f64,
    #[serde(skip)]
    lines: Vec<String>,
}

#[derive(Serialize)]
struct Partition {
    partition: u32,
    nodes: Vec<Node>,
}

#[derive(Serialize)]
struct Node {
    addr: String,
    zone: String,
    role: &'static str,
    seq: Option<u64>,
    root: Option<String>,
    disk_free_bytes: Option<u64>,
    /// The cluster's level, as its partition has saved it.
    level: Option<u32>,
    release: Option<String>,
    /// A standby has every commit that was saved so long ago.
    #[serde(skip_serializing_if = "Option::is_none")]
    lag_ms: Option<u64>,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let status = crate::runtime::block_on(gather(&args))?;
    out.line_as(&status, || status.text(args.all))?;
    ensure!(status.healthy || !args.check, "the cluster has problems");
    Ok(())
}

async fn gather(args: &Args) -> Result<Status> {
    let fleet = fleet(&args.seeds.tls)?;
    let mut map = fleet.map_from(&args.seeds.addr, census::PATIENCE).await?;
    map.placements.retain(|placement| placement.retired.is_none());
    let whole = map.clone();
    if let Some(only) = args.partition {
        map.placements.retain(|placement| placement.partition == only);
        ensure!(
            !map.placements.is_empty(),
            "the cluster has no {}",
            map::name(only).trim_start_matches("the ")
        );
    }
    let (surveys, overview) =
        tokio::join!(census::take(&fleet, &map.placements), controller::glance(&fleet, &map));
    let (mut problems, mut partitions) =
        (Vec::from_iter(overview.iter().flat_map(controller::problems)), Vec::new());
    let surveys = surveys?;
    problems.extend(upgrade::problems(&map, &surveys));
    let mut can_take_over = true;
    for (placement, reports) in map.placements.iter().zip(surveys) {
        problems.extend(
            regions::problem(&whole, placement, &reports).inspect(|_| can_take_over = false),
        );
        problems.extend(health::problems(placement, &reports));
        if placement.partition == CATALOGUE {
            problems.extend(catalogue::problems(&fleet, &reports).await);
        }
        problems
            .extend(health::lack_of_backups(placement, &reports).filter(|_| !args.backups_by_hand));
        let nodes = reports.into_iter().map(Node::from).collect();
        partitions.push(Partition { partition: placement.partition, nodes });
    }
    problems.sort_by_key(|problem| (problem.severity, problem.partition));
    let cluster = map.cluster.unwrap_or_default().name;
    let healthy = problems.iter().all(|problem| problem.severity == Severity::Warning);
    let catalogue = partitions.pop_if(|it| it.partition == CATALOGUE).map_or(vec![], |it| it.nodes);
    let regions = whole.with_standby().map(|regions| Regions {
        active_region: regions.active.clone(),
        standby_region: regions.standby.clone(),
        can_take_over,
    });
    let auto = overview.map(Auto::from);
    Ok(Status { cluster, healthy, problems, partitions, catalogue, auto, regions })
}

impl From<Overview> for Auto {
    fn from(view: Overview) -> Self {
        let (lines, settings) =
            (controller::lines(&view), view.settings.unwrap_or_default().into());
        let Overview {
            braked,
            spares,
            moves,
            retiring,
            waits,
            unowned,
            load_ratio,
            size_ratio,
            ..
        } = view;
        Self {
            settings,
            braked,
            spares,
            moves,
            retiring,
            waits,
            unowned,
            load_ratio,
            size_ratio,
            lines,
        }
    }
}

impl From<Report> for Node {
    fn from(report: Report) -> Self {
        let (role, answer) = (report.role().name(), report.answer.ok());
        let head = answer.as_ref().and_then(|it| shardroot_wire::parse_head(it.head.as_ref()).ok());
        Self {
            zone: report.host.given_zone().unwrap_or_default().into(),
            addr: report.host.addr,
            role,
            seq: head.map(|head| head.seq),
            root: head.map(|head| head.root.to_string()),
            disk_free_bytes: answer.as_ref().map(|it| it.disk_free_bytes),
            level: head.and(answer.as_ref()).map(|it| it.levels().level.number()),
            lag_ms: answer.as_ref().and_then(|it| it.lag_ms),
            release: answer.map(|it| it.release),
        }
    }
}

impl Status {
    fn text(&self, all: bool) -> String {
        let nodes: Vec<_> = self
            .partitions
            .iter()
            .flat_map(|it| it.nodes.iter().map(|node| (it.partition.to_string(), node)))
            .chain(self.catalogue.iter().map(|node| ("catalogue".into(), node)))
            .collect();
        let problem = |Problem { severity, partition, message }: &Problem| {
            format!(
                "{:<8}  {}: {message}",
                format!("{severity:?}").to_uppercase(),
                map::name(partition.0)
            )
        };
        let mut lines: Vec<_> = self.problems.iter().map(problem).collect();
        lines.push(format!(
            "cluster {}: partitions {}, nodes {}, problems {}",
            self.cluster,
            self.partitions.len(),
            nodes.len(),
            self.problems.len()
        ));
        if let Some(Regions { active_region, standby_region, can_take_over }) = &self.regions {
            let can = if *can_take_over { "can" } else { "cannot" };
            let lag = nodes.iter().filter_map(|(_, node)| node.lag_ms).max();
            let lag = lag.map(|ms| format!(", longest lag {ms} ms")).unwrap_or_default();
            lines.push(format!("{active_region} is active, {standby_region} {can} take over{lag}"));
        }
        let auto = self.auto.as_ref().map_or(&[][..], |auto| &auto.lines);
        let (shown, rest) = auto.split_at(if all { auto.len() } else { auto.len().min(SCREENFUL) });
        lines.extend_from_slice(shown);
        lines.extend((!rest.is_empty()).then(|| format!("and {} more", rest.len())));
        if all || self.partitions.len() <= SCREENFUL {
            let width = |of: fn(&Node) -> &str| {
                nodes.iter().map(|(_, it)| of(it).len()).fold(4, usize::max)
            };
            let (addr_width, zone_width) = (width(|it| &it.addr), width(|it| &it.zone));
            let row = |[partition, addr, zone, role, seq, free, level, release]: [&str; 8]| {
                format!(
                    "{partition:>9}  {addr:addr_width$}  {zone:zone_width$}  {role:10}  {seq:>14}  {free:>10}  {level:>5}  {release}"
                )
            };
            lines.extend([
                String::new(),
                row(["partition", "node", "zone", "role", "seq", "disk free", "level", "release"]),
            ]);
            for (partition, node) in &nodes {
                let seq = node.seq.map_or("-".into(), |seq| seq.to_string());
                let free = node
                    .disk_free_bytes
                    .map_or("-".into(), |it| bytesize::ByteSize(it).to_string());
                lines.push(row([
                    partition,
                    &node.addr,
                    &node.zone,
                    node.role,
                    &seq,
                    &free,
                    &node.level.map_or("-".into(), |level| level.to_string()),
                    node.release.as_deref().unwrap_or("-"),
                ]));
            }
        }
        lines.join("\n")
    }
}

#[cfg(test)]
mod tests {
    use shardroot_wire::pb::{Description, Host};

    use super::*;

    #[test]
    fn people_see_each_node_s_release() {
        let answer = Ok(Description { release: "9.8.7".into(), ..Description::default() });
        let nodes = vec![Node::from(Report { host: Host::default(), answer })];
        let partitions = vec![Partition { partition: 0, nodes }];
        let status = Status {
            cluster: "c".into(),
            healthy: true,
            problems: vec![],
            partitions,
            catalogue: vec![],
            auto: None,
            regions: None,
        };
        assert!(status.text(true).ends_with("9.8.7"));
    }
}
