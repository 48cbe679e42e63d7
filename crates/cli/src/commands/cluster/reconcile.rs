//! `shardroot cluster reconcile`

use anyhow::{Result, ensure};
use serde_json::json;
use shardroot_control::admin::fleet::Patience;
use shardroot_control::admin::moves::{lost, reconcile};
use shardroot_wire::pb::Ruling;

use crate::admin::Seeds;
use crate::args::Consent;
use crate::output::Output;
use crate::runtime;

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
        let (fleet, map) = args.seeds.connect().await?;
        reconcile(&fleet, &map, &args.consent, args.patience).await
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
