//! What can befall the nodes in the middle of a phase.

use std::fs;
use std::path::Path;
use std::sync::mpsc::Receiver;
use std::time::Instant;

use serde_json::{Value, json};

use crate::nodes::Nodes;
use crate::support::Signal;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Chore {
    /// Nothing
    Steady,
    /// The leader is killed and started again
    Crash,
    /// The leader is stopped cleanly and started again
    Restart,
    /// A follower loses its disk, and is rebuilt until the phase ends. It then stays down
    Rebuild,
    /// A first backup of the last node runs until the phase ends
    Backup,
}

impl Chore {
    /// Does it to `nodes`, which hold `bytes` each, and gives its figures. The phase lasts until
    /// `end` is closed.
    pub fn run(self, nodes: &mut Nodes, bytes: u64, end: &Receiver<()>) -> Value {
        let started = Instant::now();
        let copied_to = |dir: &Path| {
            end.recv().ok();
            let rate = bytes_under(dir) as f64 / started.elapsed().as_secs_f64();
            json!({"mb_per_s": (rate / 1e6).round(), "hours_extrapolated": bytes as f64 / rate / 3600.0})
        };
        match self {
            Self::Steady => Value::Null,
            Self::Crash => nodes.restart(Signal::KILL),
            Self::Restart => nodes.restart(Signal::TERM),
            Self::Rebuild => nodes.while_rebuilding(copied_to),
            Self::Backup => nodes.while_backing_up(copied_to),
        }
    }
}

/// Files may come and go meanwhile.
fn bytes_under(dir: &Path) -> u64 {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten();
    let sized = entries.filter_map(|entry| Some((entry.path(), entry.metadata().ok()?)));
    sized.map(|(path, it)| if it.is_dir() { bytes_under(&path) } else { it.len() }).sum()
}
