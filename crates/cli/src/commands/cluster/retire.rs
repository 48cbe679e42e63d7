//! `shardroot cluster retire`

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::Serialize;
use shardroot_server::cluster::map;
use shardroot_wire::pb::{Overview, RetireRequest};

use crate::admin::controller::Controller;
use crate::admin::fleet::{Patience, Seeds};
use crate::output::Output;

const POLL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
#[command(after_help = "\
This returns once the partition serves no group, and goes on if it is interrupted. Leave the nodes \
running: they stop by themselves when their copies have been dropped and their history has expired.")]
pub struct Args {
    /// A pooled partition
    #[arg(long, value_name = "P")]
    partition: u32,
    /// Keep it after all, unless its last copy has been dropped
    #[arg(long)]
    cancel: bool,
    #[command(flatten)]
    patience: Patience,
    #[command(flatten)]
    seeds: Seeds,
}

#[derive(Serialize)]
struct Line {
    partition: u32,
    state: &'static str,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    out.line(&Line { partition: args.partition, state: crate::runtime::block_on(retire(&args))? })
}

async fn retire(&Args { partition, cancel, patience, ref seeds }: &Args) -> Result<&'static str> {
    let (fleet, mut map) = seeds.connect().await?;
    let mut controller = Controller::new(&fleet, &map, patience)?;
    controller
        .call(async |mut node| node.retire(RetireRequest { partition, cancel }).await)
        .await?;
    if cancel {
        return Ok("kept");
    }
    let (bar, mut progressed) = (crate::progress::items("moving ranges", 0), Instant::now());
    let (mut view, mut most) = (controller.overview(true).await?, 0);
    loop {
        let is_moving = view.moves.iter().any(|it| [it.from, it.to].contains(&partition));
        match view.retiring.iter().find(|it| it.partition == partition) {
            Some(left) if left.ranges == 0 && !is_moving => return Ok("emptied"),
            Some(left) => {
                most = most.max(left.ranges);
                bar.set_length(most.into());
                bar.set_position((most - left.ranges).into());
            }
            None => fleet.update(&mut map, map::CATALOGUE).await,
        }
        if map::placement(&map, partition).is_some_and(|it| it.retired.is_some()) {
            return Ok("removed");
        } else if is_moving {
            progressed = Instant::now();
        }
        ensure!(
            progressed.elapsed() < patience.timeout.0,
            "no range is leaving partition {partition}, and that goes on when it can. It needs another \
             with all its nodes, room, a free shard and the speed to keep up with callers, and a \
             damaged range cannot leave{}: see `cluster status`, or add --cancel",
            silent_copies(&view)
        );
        tokio::time::sleep(POLL).await;
        view = controller.overview(false).await?;
    }
}

fn silent_copies(view: &Overview) -> String {
    let lacking = view.missing.iter().map(|it| it.partition).filter(|it| *it != map::CATALOGUE);
    let names = BTreeSet::from_iter(lacking).into_iter().map(|it| format!("partition {it}"));
    let names = Vec::from_iter(names).join(", ");
    if names.is_empty() {
        return names;
    }
    format!(
        ". Nor can one with a copy in a partition that is down, and nodes are missing in {names}"
    )
}
