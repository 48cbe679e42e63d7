//! `shardroot cluster confirm`

use anyhow::{Result, ensure};
use serde_json::json;
use shardroot_control::admin::confirm::{Confirmation, RISK, confirm, confirm_all};
use shardroot_control::admin::fleet::{Patience, list};
use shardroot_control::admin::number::Number;
use shardroot_control::map;

use crate::admin::Seeds;
use crate::args::Consent;
use crate::output::Output;
use crate::runtime::block_on;

#[derive(clap::Args)]
#[command(after_help = RISK)]
pub struct Args {
    /// The node that asks for it in `cluster status`
    #[arg(value_name = "HOST:PORT", required_unless_present = "all")]
    #[arg(conflicts_with_all = ["all", "accept_data_loss"])]
    node: Option<String>,
    /// Every partition that asks, also one that lacks a node which has not started, as after a power cut
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    patience: Patience,
    #[command(flatten)]
    seeds: Seeds,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let Args { node, consent, patience, seeds, .. } = args;
    let results = block_on(async {
        let (fleet, map) = seeds.connect().await?;
        let Some(node) = node else { return confirm_all(&fleet, map, &consent, patience).await };
        Ok(vec![Ok(confirm(&fleet, map, &seeds.addr, &Confirmation { node, patience }).await?)])
    })?;
    if results.is_empty() {
        tracing::warn!("nothing was confirmed, since no partition asks for it");
    }
    for (partition, (leader, seq)) in results.iter().flatten() {
        let result = json!({"partition": Number(*partition), "leader": leader, "seq": seq});
        out.line_as(&result, || {
            format!("{leader} leads {}, from seq {seq}", map::name(*partition))
        })?;
    }
    let failures =
        Vec::from_iter(results.into_iter().filter_map(|it| Some(format!("{:#}", it.err()?))));
    ensure!(failures.is_empty(), "some partitions still wait:{}", list(&failures));
    Ok(())
}
