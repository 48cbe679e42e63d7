//! `shardroot cluster reconcile`

use anyhow::{Result, ensure};
use serde_json::json;
use shardroot_server::cluster::map::CATALOGUE;
use shardroot_wire::pb::{ReconcileRequest, Ruling};

use crate::admin::fleet::{Patience, Seeds};
use crate::admin::pool::Pool;
use crate::args::Consent;
use crate::output::Output;
use crate::{progress, runtime};

#[derive(clap::Args)]
#[command(after_help = "\
A recovered partition does this by itself for the copies that it has. Run it to find positions of \
which no copy is left. With --accept-data-loss it starts those empty. Every partition must answer.")]
pub struct Args {
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    patience: Patience,
    #[command(flatten)]
    seeds: Seeds,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let rulings = runtime::block_on(async {
        let ((fleet, map), _spinner) =
            (args.seeds.connect().await?, progress::spinner("reconciling"));
        let mut pool = Pool::new(&fleet, &map, CATALOGUE, args.patience)?;
        let mut reconcile = async |accept_data_loss| {
            let request = ReconcileRequest { accept_data_loss };
            pool.call(async |mut node| node.reconcile(request).await).await.map(|it| it.rulings)
        };
        let mut rulings = reconcile(args.consent.is_to_any()).await?;
        if !lost(&rulings).is_empty() && args.consent.lacking(&lost(&rulings)).is_none() {
            rulings.retain(|ruling| ruling.partition.is_some());
            rulings.extend(reconcile(true).await?);
        }
        anyhow::Ok(rulings)
    })?;
    for Ruling { positions, verdict, partition, tenure } in &rulings {
        let tenure = partition.and(Some(tenure));
        out.line(&json!({"positions": positions, "verdict": verdict, "partition": partition, "tenure": tenure}))?;
    }
    let flag = args.consent.lacking(&lost(&rulings));
    ensure!(
        lost(&rulings).is_empty(),
        "no copy is left of some positions, and their groups are not served: restore a later backup, \
         or start them empty with {}",
        flag.as_deref().unwrap_or("--accept-data-loss")
    );
    Ok(())
}

/// The positions of which no copy is left.
fn lost(rulings: &[Ruling]) -> Vec<String> {
    rulings.iter().filter(|it| it.partition.is_none()).map(|it| it.positions.clone()).collect()
}
