//! `shardroot cluster force-recover`

use anyhow::Result;
use serde_json::json;
use shardroot_control::admin::fleet::Patience;
use shardroot_control::admin::force_recover::{Recovery, recover};
use shardroot_control::admin::number::{self, Number};
use shardroot_control::admin::off::Off;

use crate::admin::Seeds;
use crate::args::Consent;
use crate::output::Output;
use crate::runtime::block_on;

#[derive(clap::Args)]
pub struct Args {
    /// The partition that waits, or `catalogue`
    #[arg(long, value_name = "P", value_parser = number::parse)]
    partition: u32,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    off: Off,
    /// If an earlier forced recovery has parted the nodes that answer: one of the side to go on from
    #[arg(long, value_name = "HOST:PORT")]
    keep: Option<String>,
    /// Let a sole survivor take commits before a second node has caught up. They are lost if its
    /// disk is
    // It ends the outage sooner, by the time of a copy. Off, because one disk then holds saved
    // commits. Turn it on when that is the smaller risk: journal/control/leases.md.
    #[arg(long)]
    one_copy: bool,
    #[command(flatten)]
    patience: Patience,
    #[command(flatten)]
    seeds: Seeds,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let (leader, seq) = {
        let Args { partition, consent, off, keep, one_copy, patience, seeds } = args;
        block_on(async {
            let (fleet, map) = seeds.connect().await?;
            recover(
                &fleet,
                map,
                &seeds.addr,
                &Recovery { partition, consent, off, keep, one_copy, patience },
            )
            .await
        })?
    };
    out.line_as(&json!({"partition": Number(args.partition), "leader": leader, "seq": seq}), || {
        format!("{leader} leads, from seq {seq}. Now replace any lost nodes: `cluster replace`")
    })
}
