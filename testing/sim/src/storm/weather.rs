//! The faults that one process of a storm will meet.

use std::ops::Range;

use fastrand::Rng;
use shardroot_store::format::Dir;

use crate::{Call, CallKind, Fault, Machine, Survival};

/// Each kind of fault is on in only some runs: all at once would hide what each does alone.
pub(super) struct Weather {
    rng: Rng,
    /// Of these calls, one in this many fails.
    errors: Option<(Aim, u32)>,
    /// Of the calls that change the disk, these fail.
    outage: Option<(Range<u64>, Fault)>,
    changes: u64,
    short_transfers: bool,
    punches_lie: bool,
    /// Before one call in this many, the kernel fails a write-back or empties its cache.
    kernel_trouble: Option<u32>,
    /// The process ends after this many more of these calls.
    end: Option<(Aim, u64)>,
}

/// Some calls. Aiming gives a rare call, such as a directory's sync, its fair share of faults.
struct Aim {
    kind: Option<CallKind>,
    dir: Option<Dir>,
}

pub(super) fn survival(rng: &mut Rng) -> Survival {
    match rng.u8(..8) {
        0 => Survival::Nothing,
        1 => Survival::Everything,
        _ => Survival::Random,
    }
}

fn error(rng: &mut Rng) -> Fault {
    let torn = Fault::Torn(rng.usize(..5000) >> rng.u8(..8));
    [Fault::Fail, Fault::Fail, Fault::Full, Fault::FailAfter, torn][rng.usize(..5)]
}

impl Aim {
    /// An aim, and a number that is larger the more calls it covers.
    fn draw(rng: &mut Rng) -> (Self, u32) {
        use CallKind::*;
        let kinds = [Sync, Sync, Sync, Write, SyncDir, Rename, Remove, Punch, SetSize];
        let dirs = [Dir::Commits, Dir::Commits, Dir::Manifests, Dir::Logs, Dir::Tables];
        let kind = kinds.get(rng.usize(..13)).copied();
        let dir = dirs.get(rng.usize(..8)).copied();
        let most = match kind {
            None if dir.is_none() => 1000,
            None => 200,
            Some(Sync | Write) => 30,
            Some(_) => 6,
        };
        (Self { kind, dir }, rng.u32(..most) >> rng.u8(..4))
    }

    fn covers(&self, call: &Call) -> bool {
        // Changing or asking about a lock never reaches a disk.
        !matches!(call.kind, CallKind::Lock | CallKind::QueryLock)
            && self.kind.is_none_or(|kind| kind == call.kind)
            && self.dir.is_none_or(|dir| call.path.starts_with(dir.path()))
    }
}

impl Weather {
    pub fn draw(mut rng: Rng) -> Self {
        let start = rng.u64(..800) >> rng.u8(..5);
        Self {
            punches_lie: rng.get_seed().is_multiple_of(3),
            errors: rng.bool().then(|| Aim::draw(&mut rng)).map(|(aim, odds)| (aim, odds + 2)),
            outage: (rng.u8(..5) == 0).then(|| (start..start + rng.u64(1..60), error(&mut rng))),
            changes: 0,
            short_transfers: rng.u8(..5) == 0,
            kernel_trouble: (rng.u8(..3) == 0).then(|| rng.u32(4..100)),
            end: (rng.u8(..3) > 0).then(|| Aim::draw(&mut rng)).map(|(aim, n)| (aim, n.into())),
            rng,
        }
    }

    pub fn strike(&mut self, machine: &Machine, call: &Call) -> Fault {
        let rng = &mut self.rng;
        match self.end.as_mut().filter(|(aim, _)| aim.covers(call)) {
            Some((_, 0)) => return Fault::Kill,
            Some((_, left)) => *left -= 1,
            None => {}
        }
        if self.kernel_trouble.is_some_and(|odds| rng.u32(..odds) == 0) {
            match rng.bool() {
                true => drop(machine.disk().fail_write_back()),
                false => machine.disk().evict(),
            }
        }
        self.changes += u64::from(call.kind.changes_disk());
        match (&self.outage, &self.errors) {
            (Some((span, fault)), _)
                if call.kind.changes_disk() && span.contains(&self.changes) =>
            {
                *fault
            }
            (_, Some((aim, odds))) if aim.covers(call) && rng.u32(..*odds) == 0 => error(rng),
            _ if self.short_transfers && rng.bool() => Fault::Short(rng.usize(..3000)),
            _ if self.punches_lie && call.kind == CallKind::Punch => Fault::Lie,
            _ => Fault::None,
        }
    }
}
