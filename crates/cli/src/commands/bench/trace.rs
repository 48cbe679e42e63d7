//! Reads a trace file for its replay.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use shardroot_load::{Control, Report, Request, Target, replay};

use crate::json::{Asked, Input};

/// A trace whose first time is later than a year has dates, which count from that first one.
const YEAR_US: f64 = 365.0 * 86_400e6;

pub struct Trace {
    file: PathBuf,
    input: Input<File>,
    speed: f64,
    origin_us: Option<f64>,
    at_us: f64,
}

impl Trace {
    pub fn open(file: &Path, speed: f64) -> Result<Self> {
        let opened = File::open(file).with_context(|| format!("cannot open {}", file.display()))?;
        Ok(Self {
            file: file.into(),
            input: Input::new(opened),
            speed,
            origin_us: None,
            at_us: 0.0,
        })
    }

    pub fn replay(mut self, target: &dyn Target, shards: u32, control: Control) -> Result<Report> {
        let name = self.file.display().to_string();
        let mut requests = std::iter::from_fn(move || self.read(shards).transpose()).peekable();
        ensure!(requests.peek().is_some(), "{name} has no requests");
        replay(target, requests, control).context(name)
    }

    /// The next request and when it is due. One with no time is due with the one before.
    fn read(&mut self, shards: u32) -> Result<Option<(Duration, Request)>> {
        let Some(line) = self.input.read()?.transpose()? else { return Ok(None) };
        line.asked.validate(shards).map_err(|cause| self.input.mistake(cause))?;
        if let Some(at_us) = line.at_us {
            let origin = *self.origin_us.get_or_insert(if at_us > YEAR_US { at_us } else { 0.0 });
            self.at_us = if origin > 0.0 { (at_us - origin).max(0.0) } else { at_us };
        }
        let due = Duration::try_from_secs_f64(self.at_us / 1e6 / self.speed)
            .map_err(|_| self.input.mistake("`at_us` must be microseconds from the start"))?;
        let request = match line.asked {
            Asked::Commit(commit) => Request::Commit(commit),
            Asked::Read(read) => Request::Reads(vec![read]),
            Asked::Reads(reads) => Request::Reads(reads),
        };
        Ok(Some((due, request)))
    }
}
