//! Where and when a node backs up its partition.

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ValueHint;
use shardroot_backup::{Keys, Place};
use shardroot_server::Backups;

use super::{Size, Span};

/// The schedule's flags.
#[derive(Clone, Debug, Default, PartialEq, clap::Args)]
#[command(next_help_heading = "Backups")]
pub struct BackupArgs {
    /// Back up under this folder or s3://BUCKET/PREFIX. Give all of a cluster's nodes the same
    #[arg(long, value_name = "PLACE", value_hint = ValueHint::AnyPath)]
    backup_to: Option<String>,
    /// The time from the start of one backup to the next [default: 15m]
    #[arg(long, value_name = "DURATION")]
    backup_every: Option<Span>,
    /// Prune all but what is needed to restore any root this recent [default: 7d]
    #[arg(long, value_name = "DURATION")]
    backup_keep: Option<Span>,
    /// The most that a backup reads each second [default: no limit]
    #[arg(long, value_name = "SIZE", value_parser = Size::large)]
    backup_rate: Option<Size>,
    #[command(flatten)]
    key: BackupKey,
}

/// `--backup-key FILE`
#[derive(Clone, Debug, Default, PartialEq, clap::Args)]
pub struct BackupKey {
    /// Encrypt backups, and read only encrypted ones. Each line is a key of 64 hex digits
    // It hides backups from whoever reads their place, for 14% more CPU. Off, because a lost key loses
    // them all. Turn it on wherever others can read that place: journal/backups/backup-keys.md.
    #[arg(long, value_name = "FILE")]
    backup_key: Option<PathBuf>,
}

impl BackupKey {
    /// Checks the file, and has every place use it.
    pub fn apply(&self) -> Result<()> {
        Ok(self.backup_key.clone().map_or(Ok(()), Keys::use_file)?)
    }
}

impl BackupArgs {
    /// The schedule that they make, if any.
    pub fn settings(mut self) -> Result<Option<Backups>> {
        // A node that makes no backups may still restore one.
        std::mem::take(&mut self.key).apply()?;
        let Some(to) = self.backup_to.clone() else {
            ensure!(self == Self::default(), "say where backups go, with --backup-to");
            return Ok(None);
        };
        // A place that is only out of reach must not keep a node from serving.
        Place::check_spelling(&to)?;
        let period = self.backup_every.map_or(Duration::from_mins(15), |span| span.0);
        let keep = self.backup_keep.map_or(Duration::from_hours(7 * 24), |span| span.0);
        ensure!(period >= Duration::from_secs(1), "--backup-every must be at least 1s");
        ensure!(keep >= period, "--backup-keep must be at least --backup-every");
        let rate = self.backup_rate.and_then(|size| NonZeroU64::new(size.0));
        Ok(Some(Backups { to, period, keep, rate }))
    }
}
