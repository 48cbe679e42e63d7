//! Lets the partition's [clock](crate::clock) count the time during which no process ran.
//!
//! The file `clock` has one reading of it, beside one of this machine's clocks. Within a
//! [line](crate::catalog::Lines) the partition's clock never loses time, so an open whose log ends in the
//! reading's line may count on from there. That works only in the same boot, in which a file needs no sync.

use std::time::Duration;

use parking_lot::Mutex;

use crate::catalog::Stopwatch;
use crate::disk::{Files, Handle, Mode};
use crate::env::Env;
use crate::format::batch::Summary;
use crate::format::{self, Name};

/// A reading is renewed so often, in microseconds, since machines' clocks drift apart.
const RENEWAL: u64 = 10_000_000;

/// The line and the time of the last reading that this process has written.
#[derive(Default)]
pub(crate) struct Anchor(Mutex<(u64, u64)>);

impl Anchor {
    /// Takes in a batch that has just been ordered or heard of. A failure only loses that time.
    pub fn note(&self, (env, files): (&Env, &Files), &Summary { line, elapsed, .. }: &Summary) {
        let mut last = self.0.lock();
        if line == 0 || (line == last.0 && elapsed < last.1 + RENEWAL) {
            return;
        }
        *last = (line, elapsed);
        let now = Stopwatch::default().resume(&*env.clock, Duration::ZERO);
        let bytes = format::seal(&(line, elapsed, now));
        let write =
            |file: Handle| file.write(&bytes, 0).and_then(|()| file.set_size(bytes.len() as u64));
        files.open(Name::Clock, Mode::Create).and_then(write).ok();
    }

    /// What the clock has at least, if the log ends in `line`. The last `manifest` shows whether the
    /// directory was written by this very machine, and not by a clone of it.
    pub fn time((env, files): (&Env, &Files), manifest: Name, line: u64) -> Option<u64> {
        let file = files.try_open(Name::Clock, Mode::Read).ok()??;
        if env.disk.unchanged_for(&manifest.path()).is_zero() {
            files.remove(Name::Clock).ok();
            return None;
        }
        let (its_line, elapsed, then): (u64, u64, Stopwatch) =
            format::unseal(&file.read_all().ok()?)?;
        let pause = then.resume(&*env.clock, Duration::MAX).since(then);
        (its_line == line).then(|| elapsed.saturating_add(pause.as_micros() as u64))
    }
}
