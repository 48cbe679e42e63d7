//! `shardroot cluster add-partition`

use anyhow::{Result, anyhow};
use shardroot_control::admin::add_partition::{Addition, add};
use shardroot_control::admin::create::{self, Noting};
use shardroot_control::admin::fleet::Patience;
use shardroot_control::admin::off::Off;
use shardroot_control::admin::regions;
use shardroot_control::admin::seeding::Overrides;
use shardroot_control::admin::topology::{Machine, check_partition, parse_machine};
use shardroot_control::map;
use shardroot_store::limits;

use crate::admin::Seeds;
use crate::output::Output;
use crate::runtime::block_on;

#[derive(clap::Args)]
pub struct Args {
    /// Three blank nodes in three zones, or one lone node. One may hold a store to start from, such
    /// as a restored backup. With a standby region, give three more in its zones
    #[arg(value_name = "ZONE=HOST:PORT", required = true, value_parser = parse_machine)]
    nodes: Vec<Machine>,
    /// Shards in the new store [default: the first node's --shards, or as the other partitions have]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=i64::from(limits::SHARDS)))]
    shards: Option<u32>,
    /// Give it the number of partition P, which is lost. P's old nodes never serve again, and
    /// whatever they saved that the new nodes lack is gone
    #[arg(long, value_name = "P", value_parser = clap::value_parser!(u32).range(..i64::from(map::CATALOGUE)))]
    recreate: Option<u32>,
    /// Make it part of the pool that holds groups. It fills by itself
    // See `cluster up --groups` for why it is off, and journal/groups/moves.md.
    #[arg(long)]
    groups: bool,
    /// Add one that holds no groups, though all the others do. It can never be retired
    // It gains no speed. Off, because a forgotten --groups cannot be undone. Turn it on for data that
    // is placed by shard beside a pool: journal/bugs/1845-forgotten-flag-adds-a-partition-that-cannot-go.md.
    #[arg(long, conflicts_with = "groups")]
    plain: bool,
    #[command(flatten)]
    overrides: Overrides,
    #[command(flatten)]
    noting: Noting,
    #[command(flatten)]
    off: Off,
    #[command(flatten)]
    patience: Patience,
    #[command(flatten)]
    seeds: Seeds,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let check = |nodes: &[Machine]| {
        check_partition(nodes, if nodes.len() == 1 { 1 } else { 3 }).map_err(|why| anyhow!(why))
    };
    // Only the map tells which three of six are standbys.
    if args.nodes.len() != 6 {
        check(&args.nodes)?;
    }
    let placement = {
        let Args {
            nodes,
            shards,
            recreate,
            groups,
            plain,
            overrides,
            noting,
            off,
            patience,
            seeds,
        } = args;
        block_on(async {
            let (fleet, map) = seeds.connect().await?;
            let (nodes, standbys) = regions::part(&map, nodes, recreate.is_some())?;
            [&nodes, &standbys]
                .into_iter()
                .filter(|it| !it.is_empty())
                .try_for_each(|it| check(it))?;
            add(
                &fleet,
                map,
                &Addition {
                    nodes,
                    shards,
                    recreate,
                    groups,
                    plain,
                    overrides,
                    noting,
                    off,
                    patience,
                },
                standbys,
            )
            .await
        })?
    };
    out.line_as(&create::placement_json(&placement), || create::placement_text(&placement))
}
