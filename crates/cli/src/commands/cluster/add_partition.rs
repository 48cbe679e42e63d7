//! `shardroot cluster add-partition`

use anyhow::{Result, anyhow, bail, ensure};
use futures_util::future::join_all;
use shardroot_server::cluster::map;
use shardroot_store::limits;
use shardroot_wire::pb::{ClusterMap, Description, Placement};

use crate::admin::create;
use crate::admin::fleet::{self, ASKING, Fleet, Patience, Report, Seeds};
use crate::admin::seeding::{self, Overrides};
use crate::admin::topology::{Machine, check_partition, parse_machine};
use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// Three blank nodes in three zones, or one lone node. One may hold a store to start from, such
    /// as a restored backup
    #[arg(value_name = "ZONE=HOST:PORT", required = true, value_parser = parse_machine)]
    nodes: Vec<Machine>,
    /// Shards in the new store [default: the first node's --shards, or 4096]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=i64::from(limits::SHARDS)))]
    shards: Option<u32>,
    /// Give it the number of partition P, which is lost. P's old nodes never serve again, and
    /// whatever they saved that the new nodes lack is gone
    #[arg(long, value_name = "P")]
    recreate: Option<u32>,
    #[command(flatten)]
    overrides: Overrides,
    #[command(flatten)]
    patience: Patience,
    #[command(flatten)]
    seeds: Seeds,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let replicas = if args.nodes.len() == 1 { 1 } else { 3 };
    check_partition(&args.nodes, replicas).map_err(|why| anyhow!(why))?;
    let placement = crate::runtime::block_on(add(&args))?;
    out.line_as(&create::placement_json(&placement), || create::placement_text(&placement))
}

async fn add(args: &Args) -> Result<Placement> {
    let (fleet, mut map) = args.seeds.connect().await?;
    let name = map.cluster.clone().unwrap_or_default().name;
    let nodes = create::meet(&fleet, &name, &args.nodes, args.patience.timeout.0).await?;
    for copy in copies_of_partition_0(&fleet, &map).await {
        map::merge(&mut map, copy.placements);
    }
    let earlier_run = map.placements.iter().find(|it| {
        let seated = nodes
            .iter()
            .flat_map(|node| &node.seat)
            .any(|seat| it.hosts.iter().any(|host| host.id == seat.id));
        create::is_on(it, &args.nodes) && (it.version == 0 || seated)
    });
    let plan = match (earlier_run, args.recreate) {
        (Some(placement), number) if number.is_none_or(|it| it == placement.partition) => {
            placement.clone()
        }
        (_, Some(number)) => succeed(&fleet, &map, number, args, &nodes).await?,
        (_, None) => extend(&map, &args.nodes)?,
    };
    if plan.version > 0 {
        ensure!(
            args.recreate.is_none() || plan.generation > 0,
            "these nodes still hold partition {}: try `cluster force-recover`, or empty their directories",
            plan.partition
        );
        fleet.spread(&map).await;
        return Ok(plan);
    }
    check_unplaced(&map, &plan)?;
    let founder = create::founder(&plan, &nodes)?;
    seeding::check_number(plan.partition, founder, args.overrides)?;
    let founder = founder.addr.clone();
    map::merge(&mut map, [plan.clone()]);
    if args.recreate.is_none() {
        claim(&fleet, &map, &plan).await?;
    }
    create::create(&fleet, &mut map, &[(plan.partition, founder)], args.shards, args.patience)
        .await?;
    Ok(map::placement(&map, plan.partition).expect("it was just created").clone())
}

/// A plan for the next number.
fn extend(map: &ClusterMap, machines: &[Machine]) -> Result<Placement> {
    let last = map.placements.last().expect("a map has a partition");
    ensure!(
        last.version > 0,
        "an earlier command planned but did not finish {}. Run that again, or take its number \
         with --recreate {}",
        create::placement_text(last),
        last.partition
    );
    Ok(create::plan(last.partition + 1, 0, machines))
}

/// A plan that takes the place of a lost partition.
async fn succeed(
    fleet: &Fleet,
    map: &ClusterMap,
    number: u32,
    args: &Args,
    nodes: &[Description],
) -> Result<Placement> {
    let Some(lost) = map::placement(map, number) else {
        bail!("the cluster has no partition {number}: leave --recreate out to add one");
    };
    let reports = fleet.survey(lost, ASKING).await;
    if let Some((leader, _)) = fleet::leader(&reports) {
        bail!("partition {number} is not lost: {} leads it. Stop its nodes first", leader.addr);
    }
    // A partition that was only planned has nothing to lose.
    if lost.version > 0 && !args.overrides.accept_data_loss {
        check_nothing_is_given_up(number, nodes, &reports)?;
    }
    Ok(create::plan(number, create::generation_after(lost.generation), &args.nodes))
}

/// Refuses `new` nodes that hold nothing, or less than one of the `old` nodes is seen to hold.
fn check_nothing_is_given_up(number: u32, new: &[Description], old: &[Report]) -> Result<()> {
    let seq_of = |node: &Description| node.head.as_ref().map_or(0, |head| head.seq);
    let seed = new.iter().flat_map(|node| node.seed).map(|seed| seed.seq).max().unwrap_or(0);
    ensure!(
        seed > 0,
        "none of these nodes holds any commit, so partition {number} would start empty, and its \
         old nodes could never serve again. Start those, or restore a backup on one of these, or \
         add --accept-data-loss"
    );
    let mut answers = old.iter().filter_map(|report| report.answer.as_ref().ok());
    if let Some(ahead) = answers.find(|node| node.seat.is_some() && seq_of(node) > seed) {
        bail!(
            "{} still has partition {number} at seq {}, and these nodes only at {seed}: use \
             `cluster force-recover`, or add --accept-data-loss",
            ahead.addr,
            seq_of(ahead)
        );
    }
    Ok(())
}

fn check_unplaced(map: &ClusterMap, plan: &Placement) -> Result<()> {
    for (other, host) in plan.hosts.iter().filter_map(|host| fleet::find(map, &host.addr).ok()) {
        let (addr, number) = (&host.addr, other.partition);
        ensure!(number == plan.partition, "{addr} is a node of partition {number}: use another");
    }
    Ok(())
}

/// Makes sure that nobody else is giving out the same number. Each node keeps the first plan that
/// it hears of, so only one plan can reach most of partition 0's nodes.
async fn claim(fleet: &Fleet, map: &ClusterMap, plan: &Placement) -> Result<()> {
    let judges = &map.placements[0].hosts;
    join_all(judges.iter().map(|judge| fleet.share(&judge.addr, map))).await;
    let copies = copies_of_partition_0(fleet, map).await;
    let agree = copies.iter().filter(|copy| map::placement(copy, plan.partition) == Some(plan));
    ensure!(
        agree.count() * 2 > judges.len(),
        "cannot reserve the number {}: most of partition 0's nodes must be up, and nobody else \
         adding a partition. See `cluster status`, and try again",
        plan.partition
    );
    Ok(())
}

async fn copies_of_partition_0(fleet: &Fleet, map: &ClusterMap) -> Vec<ClusterMap> {
    let copies =
        join_all(map.placements[0].hosts.iter().map(|host| fleet.map_of(&host.addr))).await;
    copies.into_iter().flatten().filter(|copy| copy.cluster == map.cluster).collect()
}
