//! `shardroot cluster reconcile`

use anyhow::{Result, ensure};
use serde_json::json;
use shardroot_server::cluster::map::CATALOGUE;
use shardroot_wire::pb::{ReconcileRequest, Ruling};

use crate::admin::fleet::{Patience, Seeds};
use crate::admin::pool::Pool;
use crate::output::Output;
use crate::{progress, runtime};

#[derive(clap::Args)]
#[command(after_help = "\
A recovered partition does this by itself for the copies that it has. Run it to find positions of \
which no copy is left. Every partition must answer.")]
pub struct Args {
    /// Start the positions of which no copy is left, empty
    #[arg(long)]
    accept_data_loss: bool,
    #[command(flatten)]
    patience: Patience,
    #[command(flatten)]
    seeds: Seeds,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let rulings = runtime::block_on(async {
        let ((fleet, map), _spinner) =
            (args.seeds.connect().await?, progress::spinner("reconciling"));
        let request = ReconcileRequest { accept_data_loss: args.accept_data_loss };
        let mut pool = Pool::new(&fleet, &map, CATALOGUE, args.patience)?;
        pool.call(async |mut node| node.reconcile(request).await).await
    })?;
    for Ruling { positions, verdict, partition, tenure } in &rulings.rulings {
        let tenure = partition.and(Some(tenure));
        out.line(&json!({"positions": positions, "verdict": verdict, "partition": partition, "tenure": tenure}))?;
    }
    ensure!(
        rulings.rulings.iter().all(|ruling| ruling.partition.is_some()),
        "no copy is left of some positions, and their groups are not served: restore a later backup, \
         or start them empty with --accept-data-loss"
    );
    Ok(())
}
