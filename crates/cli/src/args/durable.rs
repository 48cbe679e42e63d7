//! `--durable`: reads all that a directory has saved, in place of the last root that a caller got.

use std::path::Path;

use anyhow::{Result, bail, ensure};
use shardroot_backup::InFlight;
use shardroot_store::env::Env;
use shardroot_store::observer::{Observer, ObserverOptions, Snapshot, Status};
use shardroot_store::{Error, Seq};

/// Which root of a directory a command reads.
#[derive(Clone, Copy, clap::Args)]
#[group(skip)]
pub struct Durable {
    /// Take all that --dir has saved, returned or not. After a crash that is the root that a reopen would report
    // It gains no speed. Off, because that root may never have been returned. Turn it on to read
    // the disk of a node that will not start again, or a quiet partition's letters:
    // journal/commits/returned.md.
    #[arg(long, requires = "dir", group = "may_be_in_flight")]
    durable: bool,
    /// If the last commits are not known to be saved: keep them, though their partition may have
    /// given them up, or drop them, though it may have saved them
    // It gains no speed. Off, because either may be the wrong root. Give it when no other copy is
    // left: journal/bugs/932-durable-backup-has-an-unsaved-commit.md.
    #[arg(long, value_name = "keep|drop", requires = "may_be_in_flight", value_parser = parse_in_flight)]
    pub in_flight: Option<InFlight>,
}

/// Reads the value of `--in-flight`.
pub fn parse_in_flight(text: &str) -> Result<InFlight, &'static str> {
    match text {
        "keep" => Ok(InFlight::Keep),
        "drop" => Ok(InFlight::Drop),
        _ => Err("write keep or drop"),
    }
}

impl Durable {
    /// Whether the root may be one that no caller got.
    pub fn is_given(self) -> bool {
        self.durable
    }

    /// Pins the root of `dir` that the flags name.
    pub fn snapshot(self, dir: &Path) -> Result<Snapshot> {
        if self.durable {
            return all_saved(dir, self.in_flight);
        }
        let snapshot = Observer::open(dir)?.snapshot()?;
        refuse_less_than_was_lost(dir, snapshot.status()).map(|()| snapshot)
    }
}

/// Refuses a returned root of a directory that may have the only copy of later commits. Whoever reads
/// it is about to empty it, and would take that root for all that it has.
pub fn refuse_less_than_was_lost(dir: &Path, Status { head, stale }: Status) -> Result<()> {
    if stale.is_some()
        && let Some(last) = further_if_left_behind(dir, head.seq)?
    {
        bail!(
            "a forced recovery went on without this node, whose log has commits from seq {} to {last} \
             that may have been saved. To read those too, stop it, and add --durable --in-flight keep",
            head.seq + 1
        );
    }
    Ok(())
}

/// Where the log of `dir` ends, if that is after `seq` and its partition has gone on without it.
fn further_if_left_behind(dir: &Path, seq: Seq) -> Result<Option<Seq>> {
    if !shardroot_server::is_left_behind(&Env::os(dir))? {
        return Ok(None);
    }
    let last = Snapshot::logged_seq(Env::os(dir), ObserverOptions::default())?;
    Ok(Some(last).filter(|&last| last > seq))
}

/// How often to ask a node that is starting or ending what it has saved.
const TRIES: u32 = 10;

/// `None` if the node has ended meanwhile, or says nothing yet.
fn by_its_nodes_word(dir: &Path) -> Result<Option<Snapshot>> {
    // A node says what it has saved only at its next tick.
    std::thread::sleep(crate::groups::dump::OBSERVER_LAG);
    let observer = Observer::open(dir)?;
    let (said, snapshot) = (observer.saved_seq()?, observer.all_saved()?);
    let is_whole = match said {
        Some(seq) => snapshot.head().seq >= seq,
        None => snapshot.status().stale.is_none(),
    };
    Ok(is_whole.then_some(snapshot))
}

/// A lone store goes on from all that its log has. A replica's may end with commits that no other got.
fn all_saved(dir: &Path, in_flight: Option<InFlight>) -> Result<Snapshot> {
    let mut tries = 0..TRIES;
    let logged = loop {
        match Snapshot::durable(Env::os(dir), ObserverOptions::default()) {
            Err(Error::Locked(_)) => {}
            snapshot => break snapshot?,
        }
        let dir_is_open = format!("a node has {} open", dir.display());
        ensure!(in_flight.is_none(), "{dir_is_open}: leave out --in-flight");
        ensure!(
            tries.next().is_some(),
            "{dir_is_open}, and does not say what it has saved: try again once it serves"
        );
        if let Some(snapshot) = by_its_nodes_word(dir)? {
            // Such a node never learns that its last commits were saved.
            if let Some(last) = further_if_left_behind(dir, snapshot.head().seq)? {
                bail!(
                    "{dir_is_open}, and cannot say whether its commits up to seq {last} were saved, \
                     since a forced recovery went on without it: stop it, and add --in-flight keep"
                );
            }
            return Ok(snapshot);
        }
    };
    if !logged.catalog().overview.replicated || in_flight == Some(InFlight::Keep) {
        return Ok(logged);
    }
    let observer = Observer::open(dir)?;
    let known = match observer.snapshot() {
        // The last root that was returned is no longer kept.
        Err(Error::Unavailable(_)) => observer.files_in_force()?,
        snapshot => snapshot?,
    };
    let (saved, last) = (known.head().seq, logged.head().seq);
    if saved >= last {
        return Ok(logged);
    }
    ensure!(
        in_flight.is_some(),
        "this replica has commits after seq {saved} that its partition may never save: use a \
         copy that runs. If none has them, add --in-flight keep for seq {last}, or --in-flight drop \
         for seq {saved}, which may lack saved commits"
    );
    Ok(known)
}
