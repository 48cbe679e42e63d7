//! `shardroot cluster move`

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;

use anyhow::{Result, anyhow};
use shardroot_control::admin::fleet::Patience;
use shardroot_control::admin::moves::follow;
use shardroot_groups::{Position, Positions};
use shardroot_store::Group;
use shardroot_wire::pb::MoveRequest;

use crate::admin::Seeds;
use crate::args::{Size, Span};
use crate::output::Output;
use crate::runtime;

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("what").required(true).args(["group", "range"])))]
#[command(after_help = "The move goes on if this is interrupted. Run it again to follow it.")]
pub struct Args {
    /// Move this group alone
    #[arg(long, value_name = "G")]
    group: Option<OsString>,
    /// Move these positions: some or all of one range's, as `shardroot ranges` prints them
    #[arg(long, value_name = "FIRST-LAST")]
    range: Option<Positions>,
    /// The partition to move to
    #[arg(long, value_name = "P")]
    to: u32,
    /// End that move instead, unless it is done
    #[arg(long, conflicts_with_all = ["move_rate", "linger"])]
    cancel: bool,
    /// The most to copy each second [default: as `cluster auto` has it]
    #[arg(long, value_name = "SIZE", value_parser = rate)]
    move_rate: Option<u64>,
    /// How long the source keeps its copy, at least [default: as `cluster auto` has it]
    #[arg(long, value_name = "DURATION")]
    linger: Option<Span>,
    #[command(flatten)]
    patience: Patience,
    #[command(flatten)]
    seeds: Seeds,
}

pub fn rate(text: &str) -> Result<u64, String> {
    let Size(bytes) = Size::large(text)?;
    Some(bytes).filter(|&bytes| bytes > 0).ok_or("give a rate above 0".into())
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let positions = match args.group.clone().map(|name| Group::new(name.into_vec())) {
        Some(group) => {
            group.check().map(|()| Position::of(&group.name).into()).map_err(|why| anyhow!(why))?
        }
        None => args.range.clone().expect("one of the two is required"),
    };
    let linger = args.linger.map(|it| it.0.as_micros().try_into().unwrap_or(u64::MAX));
    let request = MoveRequest {
        positions: positions.to_string(),
        to: args.to,
        id: None,
        cancel: args.cancel,
        rate: args.move_rate.unwrap_or(0),
        linger_micros: linger,
    };
    out.line(&runtime::block_on(async {
        let (fleet, map) = args.seeds.connect().await?;
        follow(&fleet, &map, request, args.patience).await
    })?)
}
