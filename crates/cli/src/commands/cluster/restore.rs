//! `shardroot cluster restore`

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use shardroot_control::admin::archive::Archive;
use shardroot_control::admin::create;
use shardroot_control::admin::fleet::Patience;
use shardroot_control::admin::init::with_catalogue;
use shardroot_control::admin::restore::{Restore, fit, rezone};
use shardroot_control::map;

use crate::admin::{fleet, read_topology, scratch};
use crate::args::{BackupKey, Consent, Remote, Size, Span, TlsArgs};
use crate::commands::restore::{InFlightArg, parse_time};
use crate::output::Output;

#[derive(clap::Args)]
#[command(after_help = "\
First run `shardroot serve --cluster NAME` on every machine, with an empty directory. The nodes
read the backups themselves, so they must see PLACE as this command does.")]
pub struct Args {
    /// The new machines, as for `cluster init` [default: those in the saved map]
    #[arg(value_name = "FILE")]
    topology: Option<PathBuf>,
    /// What the nodes had as --backup-to
    #[arg(long, value_name = "PLACE")]
    from: String,
    /// Restore each partition to a root saved by this time, in UTC unless it has an offset [default: its newest backup]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    at: Option<SystemTime>,
    #[command(flatten)]
    in_flight: InFlightArg,
    /// The most for each node to read each second [default: no limit]
    #[arg(long, value_name = "SIZE", value_parser = Size::large)]
    rate: Option<Size>,
    /// Print what would be restored where, without calling any node
    #[arg(long)]
    dry_run: bool,
    /// Replace the old cluster, under its name. Its places then refuse its old nodes
    // It gains no speed. Off, because a drill would displace the live cluster's backups. Turn it on
    // when the old cluster is gone: journal/backups/scheduled-backups.md.
    #[arg(long)]
    take_over: bool,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    noting: create::Noting,
    #[command(flatten)]
    key: BackupKey,
    #[command(flatten)]
    patience: Patience,
    #[command(flatten)]
    tls: TlsArgs,
}

pub fn run(mut args: Args, out: Output) -> Result<()> {
    args.noting.from.clone_from(&args.from);
    args.key.apply()?;
    let (fleet, archive) = (fleet(&args.tls)?, Archive::open(&args.from, scratch)?);
    let mut topology = fit(args.topology.as_deref().map(read_topology).transpose()?, &archive)?;
    // Without --take-over it is refused, and need not wait for any node.
    if args.topology.is_none() && args.take_over && !args.dry_run {
        topology = crate::runtime::block_on(rezone(&fleet, topology, args.patience))?;
    } else if args.topology.is_none() && args.dry_run {
        tracing::warn!(
            "these are the saved zones: a real run takes each node's own --zone, and may regroup the nodes"
        );
    }
    let restore = Restore {
        fleet: &fleet,
        archive: &archive,
        topology: &topology,
        at: args.at.map(|time| args.in_flight.at(time)),
        rate: args.rate.map_or(0, |size| size.0),
        consent: &args.consent,
        take_over: args.take_over,
        noting: &args.noting,
        patience: args.patience,
    };
    let (map, roots) = match args.dry_run {
        true => (
            with_catalogue(&fleet, restore.plan(), &topology),
            restore.roots(&Vec::from_iter(0..topology.listed as u32), &[])?,
        ),
        false => crate::runtime::block_beside(restore.run())?,
    };
    for placement in map.placements.iter().filter(|it| it.retired.is_none()) {
        let mut line = create::placement_json(placement);
        let mut text = create::placement_text(placement);
        if let Some(found) = roots.get(&placement.partition) {
            let made = humantime::format_rfc3339_seconds(found.made).to_string();
            text += &format!("  seq {} from backup {} of {made}", found.head.seq, found.backup);
            line["seq"] = found.head.seq.into();
            line["root"] = found.head.root.to_string().into();
            line["backup"] = found.backup.into();
            line["time"] = made.into();
        }
        out.line_as(&line, || text)?;
    }
    let catalogue = map::placement(&map, map::CATALOGUE).filter(|_| !args.dry_run);
    let Some(catalogue) = catalogue else { return Ok(()) };
    let addr = catalogue.hosts.iter().map(|host| host.addr.clone()).collect();
    let timeout = Some(Span(Duration::from_secs(20)));
    let remote = Remote {
        addr,
        partition: None,
        timeout,
        follower_reads: false,
        max_stale: None,
        tls: args.tls,
    };
    crate::commands::legal_hold::print_restored(&remote, out)
}
