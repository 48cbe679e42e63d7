//! `restore`: rebuilds a store from its backups.

use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::Result;
use jiff::fmt::temporal::Pieces;
use jiff::tz::Offset;
use serde_json::json;
use shardroot_backup::{InFlight, Moment, Place, Target};

use super::backup::Pace;
use crate::args::BackupKey;
use crate::args::parse_in_flight;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// A folder, or s3://BUCKET/PREFIX with the usual AWS_* variables
    #[arg(long, value_name = "PLACE")]
    from: String,
    /// Where to build the store: a new or empty directory
    #[arg(long)]
    dir: PathBuf,
    /// Restore the root at this seq [default: the newest backup's]
    #[arg(long)]
    seq: Option<u64>,
    /// Restore a root saved by this time, such as "2027-01-04 13:30:00" in UTC, or with an offset
    #[arg(long, value_name = "TIME", conflicts_with_all = ["seq", "backup"])]
    #[arg(value_parser = parse_time)]
    at: Option<SystemTime>,
    #[command(flatten)]
    in_flight: InFlightArg,
    /// Use only this backup, by its number in `backup list`
    #[arg(long, value_name = "NUMBER")]
    backup: Option<u64>,
    #[command(flatten)]
    key: BackupKey,
    #[command(flatten)]
    pace: Pace,
}

#[derive(clap::Args)]
pub(super) struct InFlightArg {
    /// If commits were in flight at that time: keep them, though they may have been saved later, or
    /// drop them, though they may have been saved by then
    // It gains no speed. Off, because either may be the wrong root. Give it once that time has been
    // refused: journal/bugs/138-restore-at-gives-a-root-saved-later.md.
    #[arg(long, value_name = "keep|drop", requires = "at", value_parser = parse_in_flight)]
    in_flight: Option<InFlight>,
}

impl InFlightArg {
    pub fn at(&self, time: SystemTime) -> Moment {
        Moment { time, in_flight: self.in_flight }
    }
}

/// A date and a time of day, in UTC unless it has an offset.
pub fn parse_time(text: &str) -> Result<SystemTime, &'static str> {
    let parse = || {
        // ISO 8601 would read `13-05` as an hour and an offset.
        let has_minutes = text.get("2027-01-04 13".len()..)?.starts_with(':');
        let pieces = Pieces::parse(text).ok().filter(|_| has_minutes)?;
        // A zone's name alone would need a database of zones.
        let in_utc = pieces.time_zone_annotation().is_none().then_some(Offset::UTC);
        let offset = pieces.to_numeric_offset().or(in_utc)?;
        offset.to_timestamp(pieces.date().to_datetime(pieces.time()?)).ok()?.try_into().ok()
    };
    parse().ok_or("write a time like 2027-01-04T13:30:00 in UTC, or like 2027-01-04T15:30:00+02:00")
}

pub fn run(args: Args, out: Output) -> Result<()> {
    args.key.apply()?;
    let place = Place::open(&args.from)?;
    let target = match args.at {
        Some(time) => Target::at(&place, args.in_flight.at(time))?,
        None => Target { backup: args.backup, seq: args.seq },
    };
    let restored =
        shardroot_backup::restore(&place, target, &args.dir, &args.pace.work("restore"))?;
    if let Some(incomplete) = restored.incomplete {
        tracing::warn!(
            "backup {incomplete} is incomplete; this is from backup {}",
            restored.backup
        );
    }
    out.line(&json!({
        "seq": restored.head.seq,
        "root": restored.head.root.to_string(),
        "shards": restored.info.shards,
        "epoch": restored.info.epoch,
        "backup": restored.backup,
        "partition": restored.partition,
    }))
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, UNIX_EPOCH};

    use super::*;

    #[test]
    fn an_offset_counts_with_or_without_a_fraction() {
        let noon = UNIX_EPOCH + Duration::from_hours(12);
        for (text, millis) in [
            ("1970-01-01 12:00:00", 0),
            ("1970-01-01T12:00:00.25Z", 250),
            ("1970-01-01T14:00:00+02:00", 0),
            ("1970-01-01T14:00:00.500000+02:00", 500),
            ("1970-01-01 06:30:00.001-05:30", 1),
        ] {
            assert_eq!(parse_time(text), Ok(noon + Duration::from_millis(millis)), "{text}");
        }
    }

    #[test]
    fn an_hour_and_an_offset_are_not_taken_for_a_time() {
        assert!(parse_time("2027-01-04 13-05").is_err());
        assert!(parse_time("2027-01-04 13:05").is_ok());
    }

    #[test]
    fn a_time_that_could_be_misread_is_refused() {
        for text in ["2027-01-04", "2027-01-04 13:30:00.5 CET", "2027-01-04T13:30:00[Asia/Tokyo]"] {
            assert!(parse_time(text).is_err(), "{text}");
        }
    }
}
