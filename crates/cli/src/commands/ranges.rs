//! `shardroot locate` and `shardroot ranges`

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;

use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, stream};
use serde::Serialize;
use shardroot_client::{Client, Location};
use shardroot_store::Group;
use shardroot_wire::Right;
use shardroot_wire::pb::RangeState;

use crate::args::{Place, Target};
use crate::json::Field;
use crate::output::Output;
use crate::runtime;

#[derive(clap::Args)]
pub struct LocateArgs {
    /// The group's name
    #[arg(long, value_name = "G", conflicts_with = "partition")]
    group: OsString,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Args)]
pub struct RangesArgs {
    #[command(flatten)]
    target: Target,
}

#[derive(Serialize)]
struct Located<'a> {
    #[serde(flatten)]
    group: Field<'a>,
    position: String,
    partition: u32,
    tenure: u64,
    /// Text, since most readers of JSON keep only 53 bits of a number.
    born: String,
}

#[derive(Serialize)]
struct Range<'a> {
    positions: &'a str,
    partition: u32,
    shards: u32,
    tenure: u64,
    state: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    bytes: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    from: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    to: Option<u32>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    stale: bool,
}

pub fn locate(args: LocateArgs, out: Output) -> Result<()> {
    let name = args.group.into_vec();
    let reader = connect(&args.target)?.group(Group::new(name.clone()));
    let Location { position, partition, tenure } = runtime::block_on(reader.locate())?;
    out.line(&Located {
        group: Field::Group(&name),
        position: position.to_string(),
        partition,
        tenure,
        born: runtime::block_on(reader.born())?.to_string(),
    })
}

pub fn ranges(args: RangesArgs, out: Output) -> Result<()> {
    let client = connect(&args.target)?;
    let tls = args.target.remote.tls.load()?;
    let sizes = tls.is_none_or(|it| it.check_grant(Right::Read, None).is_ok());
    runtime::block_on(async {
        let partitions = match args.target.remote.partition {
            Some(only) => vec![only],
            None => client.map().await?.created(),
        };
        let ask = async |partition| (partition, client.partition(partition).ranges(sizes).await);
        let (mut lists, mut failure, mut has_pool) =
            (stream::iter(partitions).map(ask).buffered(64), None, false);
        while let Some((partition, list)) = lists.next().await {
            let Ok(mut list) = list.map_err(|error| failure = failure.take().or(Some(error)))
            else {
                continue;
            };
            has_pool |= !list.plain;
            list.ranges.sort_by(|left, right| left.positions.cmp(&right.positions));
            for range in &list.ranges {
                let (state, from, to) = match range.state() {
                    RangeState::Incoming => ("incoming", range.peer, None),
                    RangeState::Owned => ("owned", None, None),
                    RangeState::Sealed => ("sealed", None, range.peer),
                    RangeState::Left => ("left", None, None),
                };
                let (positions, shards, tenure) = (&range.positions, range.shards, range.tenure);
                let (bytes, stale) = (sizes.then_some(range.bytes), range.stale);
                out.line(&Range {
                    positions,
                    partition,
                    shards,
                    tenure,
                    state,
                    bytes,
                    from,
                    to,
                    stale,
                })?;
            }
        }
        failure.map_or(Ok(()), Err)?;
        ensure!(
            has_pool,
            "no groups are held here: they need partitions that were made with --groups"
        );
        Ok(())
    })
}

fn connect(target: &Target) -> Result<Client> {
    let Place::Remote(remote) = target.place_to_read()? else {
        bail!("only a running cluster knows where groups are: give --addr");
    };
    runtime::block_on(remote.connect_to_show())
}
