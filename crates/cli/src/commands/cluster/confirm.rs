//! `shardroot cluster confirm`

use anyhow::Result;
use serde_json::json;
use shardroot_control::admin::confirm::{Confirmation, RISK, confirm};
use shardroot_control::admin::fleet::Patience;
use shardroot_control::admin::number::Number;
use shardroot_control::map;

use crate::admin::Seeds;
use crate::output::Output;
use crate::runtime::block_on;

#[derive(clap::Args)]
#[command(after_help = RISK)]
pub struct Args {
    /// The node that asks for it in `cluster status`
    #[arg(value_name = "HOST:PORT")]
    node: String,
    #[command(flatten)]
    patience: Patience,
    #[command(flatten)]
    seeds: Seeds,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let (partition, (leader, seq)) = {
        let Args { node, patience, seeds } = args;
        block_on(async {
            let (fleet, map) = seeds.connect().await?;
            confirm(&fleet, map, &seeds.addr, &Confirmation { node, patience }).await
        })?
    };
    let result = json!({"partition": Number(partition), "leader": leader, "seq": seq});
    out.line_as(&result, || format!("{leader} leads {}, from seq {seq}", map::name(partition)))
}
