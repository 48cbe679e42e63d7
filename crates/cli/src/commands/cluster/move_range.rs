//! `shardroot cluster move`

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use indicatif::HumanBytes;
use serde::Serialize;
use shardroot_groups::records::Stage;
use shardroot_groups::{Position, Positions};
use shardroot_store::Group;
use shardroot_wire::pb::{MoveRequest, MoveStage, MoveState};

use crate::admin::fleet::{Patience, Seeds};
use crate::admin::pool::Pool;
use crate::args::{Size, Span};
use crate::output::Output;
use crate::{progress, runtime};

const POLL: Duration = Duration::from_millis(50);
/// A move's pause is saved just after its take, unless the target's leader changed.
const PAUSE_POLLS: u32 = 10;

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

#[derive(Serialize)]
struct Line {
    positions: String,
    from: u32,
    to: u32,
    #[serde(flatten)]
    end: End,
}

#[derive(Serialize)]
#[serde(untagged)]
enum End {
    Taken { tenure: u64, bytes: u64, pause_ms: Option<f64> },
    Cancelled { cancelled: bool },
    Needless { already_there: bool },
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
    out.line(&runtime::block_on(follow(&args, positions.to_string()))?)
}

async fn follow(args: &Args, positions: String) -> Result<Line> {
    let ((fleet, map), to) = (args.seeds.connect().await?, args.to);
    let mut pool = Pool::new(&fleet, &map, to, args.patience)?;
    let (rate, linger) = (args.move_rate.unwrap_or(0), args.linger.map(|it| it.0.as_micros()));
    let linger_micros = linger.map(|micros| micros.try_into().unwrap_or(u64::MAX));
    let request = MoveRequest {
        positions: positions.clone(),
        to,
        id: None,
        cancel: args.cancel,
        rate,
        linger_micros,
    };
    let mut ask = async |id| {
        let request = &MoveRequest { id, ..request.clone() };
        pool.call(async |mut node| node.r#move(request.clone()).await).await
    };

    let mut state = ask(None).await?;
    let MoveState { mut id, mut from, mut shards, .. } = state;
    let (bar, mut polls) = (progress::items("moving", 2 * u64::from(shards)), 0);
    let line = |from, end| Ok(Line { positions: positions.clone(), from, to, end });
    let mut progressed = Instant::now();
    loop {
        let (doing, done) = match state.stage() {
            MoveStage::None if args.cancel => {
                bail!("{positions} is not moving to partition {to}: see `shardroot ranges`")
            }
            MoveStage::None => return line(to, End::Needless { already_there: true }),
            MoveStage::Cancelled if args.cancel => {
                return line(from, End::Cancelled { cancelled: true });
            }
            // A move that has given way to this one may still seal the range, which ends its tenure.
            MoveStage::Cancelled if state.reason == Stage::OUTDATED => {
                state = ask(None).await?;
                MoveState { id, from, shards, .. } = state;
                bar.set_length(2 * u64::from(shards));
                continue;
            }
            MoveStage::Cancelled => bail!("the move was cancelled: {}", state.reason),
            MoveStage::Taken if state.pause_micros.is_some() || polls >= PAUSE_POLLS => {
                let pause_ms = state.pause_micros.map(|micros| micros as f64 / 1000.0);
                return line(
                    from,
                    End::Taken { tenure: state.tenure, bytes: state.bytes, pause_ms },
                );
            }
            MoveStage::Copying => ("copied", state.shards_done),
            MoveStage::Checking => ("to check", shards + state.shards_done),
            MoveStage::Following | MoveStage::Taken => ("to take over", 2 * shards),
        };
        polls += u32::from(state.stage() == MoveStage::Taken);
        bar.set_position(done.into());
        bar.set_message(format!("{} {doing}", HumanBytes(state.bytes)));
        tokio::time::sleep(POLL).await;
        let last = std::mem::replace(&mut state, ask(Some(id)).await?);
        if state != last {
            progressed = Instant::now();
        }
        ensure!(
            progressed.elapsed() < args.patience.timeout.0,
            "the move has made no progress, and goes on when it can: see `cluster status`, then run \
             this again, or add --cancel"
        );
    }
}
