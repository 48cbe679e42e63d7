//! Turns a folder's `trials.jsonl` into its table and its plot.

use std::path::Path;

use anyhow::{Context, Result};
use serde::Deserialize;

use crate::plot;
use crate::summary::{self, ReadTrial, Trial};

#[derive(Deserialize)]
#[serde(untagged)]
enum Line {
    Commits(Trial),
    Reads(ReadTrial),
}

pub fn write(dir: &Path) -> Result<()> {
    let file = dir.join("trials.jsonl");
    let text = std::fs::read(&file).with_context(|| format!("cannot read {}", file.display()))?;
    let (mut trials, mut reads) = (Vec::new(), Vec::new());
    for line in serde_json::Deserializer::from_slice(&text).into_iter() {
        match line? {
            Line::Commits(trial) => trials.push(trial),
            Line::Reads(trial) => reads.push(trial),
        }
    }
    let summary = summary::markdown(&trials, &reads);
    print!("\n{summary}");
    std::fs::write(dir.join("summary.md"), summary)?;
    plot::draw(&trials, &dir.join("latency.svg"))
}
