//! Decides which root to show, and until when it is known to be current.
//!
//! With a live node that is the root whose `seq` the watermark gives. A poll reads the headers of
//! the records up to it and the body of the last, and never a record beyond: that one may yet be
//! replaced. With no node, it is the last root that recovery's own reading proves was returned.

use std::sync::Arc;
use std::time::Duration;

use super::pin::{Fingerprint, look_again, moved_on};
use super::source::{Context, Source};
use super::status::{Stale, Status, is_recent};
use crate::catalog::{Info, Lineage};
use crate::format::manifest::Manifest;
use crate::format::record::{Header, Place, Position, Record};
use crate::layout::Layout;
use crate::log::Reader;
use crate::watermark::{self, Mark};
use crate::{Error, Head, Result, Seq};

/// From this many commits behind, a search of the commit log beats a walk along it.
const FAR: Seq = 16_384;

/// What one poll found.
#[derive(Clone)]
pub(super) struct Sight {
    pub head: Head,
    /// Everything returned before this time is in `head`.
    pub as_of: Result<Duration, Stale>,
    /// Where to read `head`, and its place in that log or a later one; or why it cannot be read.
    source: Result<(Arc<Source>, Position)>,
}

pub(super) struct Follower {
    context: Context,
    /// The store, and the last root shown. `None` until the first poll.
    shown: Option<(Info, Head)>,
    trail: Option<Trail>,
    /// The [line](crate::catalog::Lines) of the shown root.
    line: u64,
}

/// Who had the directory when a trail was started.
#[derive(Clone, Copy, PartialEq)]
enum Keeper {
    Node { run: u64 },
    Nobody { manifest: Fingerprint },
}

/// The way along one keeper's commit log.
struct Trail {
    keeper: Keeper,
    source: Arc<Source>,
    reader: Reader,
    /// A record that is known to be saved.
    at: Position,
    /// That root's line.
    line: u64,
    /// The last root up to there that is known to have been returned, and its line.
    returned: (Head, u64),
    tie: Tie,
    /// Only when there is no node.
    end: Option<End>,
}

/// How the last node left the commit log.
#[derive(Clone, Copy)]
struct End {
    last: Position,
    /// The last record, unless the manifest covers it.
    record: Option<(Place, Header)>,
    /// No later root can have been returned, here or by another copy.
    is_final: bool,
}

/// How a directory's history stands to the root that was last shown.
#[derive(Clone, Copy, PartialEq)]
enum Tie {
    Holds,
    /// It stops short. A replica may yet catch up.
    Short,
    /// It has another root there, or is another store.
    Differs,
}

impl Sight {
    pub fn status(&self, now: Duration) -> Status {
        let stale =
            self.as_of.map_or_else(Some, |as_of| (!is_recent(as_of, now)).then_some(Stale::Behind));
        Status { head: self.head, stale }
    }

    pub fn source(&self) -> Result<&(Arc<Source>, Position)> {
        self.source.as_ref().map_err(Error::clone)
    }
}

impl Follower {
    /// Finds the store in the directory, and shows its root.
    pub fn open(context: Context) -> Result<(Self, Info)> {
        let mut follower = Self { context, shown: None, trail: None, line: 0 };
        let info = follower.poll()?.source()?.0.overview.info;
        Ok((follower, info))
    }

    pub fn poll(&mut self) -> Result<Sight> {
        let files = self.context.files.clone();
        match (look_again(&files, || self.look()), self.shown) {
            (Err(Error::NoStore(_)), Some(_)) => Ok(self.blind(Stale::Replaced)),
            (Err(Error::Unavailable(_)), Some(_)) => Ok(self.blind(Stale::Behind)),
            // It may be half way through being removed or copied, so the observer lives on.
            (Err(error @ (Error::Damaged { .. } | Error::Io { .. })), Some(_)) => {
                Ok(Sight { source: Err(error), ..self.blind(Stale::Unreadable) })
            }
            (found, _) => found,
        }
    }

    /// Makes the next poll start over from the newest manifest.
    pub fn forget_trail(&mut self) {
        self.trail = None;
    }

    /// One attempt. If it fails, the next starts a new trail.
    fn look(&mut self) -> Result<Sight> {
        let old = self.trail.take();
        let asked = self.context.env.clock.monotonic();
        let (keeper, mark) = self.keeper()?;
        let shown = self.shown.map(|(_, head)| head);
        let kept = match old {
            Some(mut trail) if trail.keeper == keeper => {
                trail.serves(mark, shown)?.then_some(trail)
            }
            _ => None,
        };
        let is_new = kept.is_none();
        let mut trail = kept.map_or_else(|| self.start_trail(keeper, mark), Ok)?;
        if let (Tie::Holds, Some(mark)) = (trail.tie, mark) {
            trail.advance(mark.seq)?;
        }
        let (head, line) = trail.returned;
        // The word and the records must have come from the same directory.
        if (is_new || (trail.tie == Tie::Holds && Some(head) != shown))
            && self.keeper()?.0 != keeper
        {
            return Err(moved_on());
        }

        let overview = &trail.source.overview;
        let sight = if trail.tie == Tie::Holds {
            assert!(shown.is_none_or(|it| it.seq <= head.seq), "an observer never goes backward");
            (self.shown, self.line) = (Some((overview.info, head)), line);
            let as_of = trail.as_of(mark, asked, self.context.env.clock.monotonic());
            Sight { head, as_of, source: Ok((trail.source.clone(), trail.at)) }
        } else {
            self.blind(Stale::Replaced)
        };
        self.trail = Some(trail);
        Ok(sight)
    }

    fn blind(&self, why: Stale) -> Sight {
        let (_, head) = self.shown.expect("with nothing shown yet, any directory will do");
        Sight { head, as_of: Err(why), source: Err(Error::Unavailable(why.to_string())) }
    }

    fn keeper(&self) -> Result<(Keeper, Option<Mark>)> {
        let files = &self.context.files;
        Ok(match watermark::read(files)? {
            Some(mark) => {
                // A store that is still open after the mark was read is the one that made it.
                let own = self.context.own();
                let seq = own.map_or(mark.seq, |store| store.saved_seq());
                (Keeper::Node { run: mark.run }, Some(Mark { seq, ..mark }))
            }
            None => (Keeper::Nobody { manifest: Fingerprint::newest(files)? }, None),
        })
    }

    fn start_trail(&self, keeper: Keeper, mark: Option<Mark>) -> Result<Trail> {
        let files = &self.context.files;
        let (mut manifest, known, end, epoch) = if mark.is_some() {
            let manifest = Manifest::read(files, Layout::newest_generation(files)?)?;
            let known = manifest.overview.clone();
            (manifest, known, None, watermark::epoch(files)?)
        } else {
            let mut layout = Layout::open(files)?;
            layout.read_to_end()?;
            let record =
                layout.unreturned.back().map(|(record, _)| (record.start(), record.header));
            let end = End { last: layout.last(), record, is_final: is_final(&layout) };
            let epoch = layout.catalog.overview.info.epoch;
            (layout.manifest, layout.catalog.overview, Some(end), epoch)
        };
        // A forced recovery may have come since the checkpoint.
        manifest.overview.info.epoch = manifest.overview.info.epoch.max(epoch);
        let source = Source::new(self.context.clone(), manifest.overview);
        let (reader, tie) = (source.reader(), Tie::Holds);
        let (at, head) = (known.position, known.returned());
        let (line, returned) = (known.lines.of(at.head.seq), (head, known.lines.of(head.seq)));
        let mut trail = Trail { keeper, reader, source, at, line, returned, tie, end };
        if let Some((info, shown)) = self.shown {
            let saved = at.head.seq.max(mark.map_or(0, |mark| mark.seq));
            let is_short = saved < shown.seq;
            let holds = trail.source.overview.info == info
                && if is_short { trail.walk_to(shown)? } else { trail.reach(shown, self.line)? };
            if holds && shown.seq > head.seq {
                trail.returned = (shown, self.line);
            }
            trail.tie = match holds {
                true => Tie::Holds,
                false if is_short => Tie::Short,
                false => Tie::Differs,
            };
            // A checkpoint meanwhile may have taken the records that were looked for.
            if trail.tie != Tie::Holds && Layout::newest_generation(files)? != manifest.generation {
                return Err(moved_on());
            }
        }
        Ok(trail)
    }
}

impl Trail {
    /// Whether what was found at the start still stands, given that the keeper is the same.
    fn serves(&mut self, mark: Option<Mark>, shown: Option<Head>) -> Result<bool> {
        if let Some(End { last, record, .. }) = self.end {
            // A node may have come and gone, or a copy with the same manifest been put in place.
            self.reader.close();
            let found = record.map(|(place, _)| self.reader.header(place)).transpose()?.flatten();
            let is_there = found == record.map(|(_, header)| header);
            return Ok(is_there && self.reader.next(&last)?.is_none());
        }
        let caught_up = mark.zip(shown).is_some_and(|(mark, shown)| mark.seq >= shown.seq);
        Ok(!(self.tie == Tie::Short && caught_up))
    }

    /// Moves up to `shown`, if whole records lead there. It was returned, even if a crash has left
    /// the log with no proof of that. A search would not do: after a failed sync, the log may have
    /// that record and lack an earlier one.
    fn walk_to(&mut self, shown: Head) -> Result<bool> {
        let (mut at, mut line) = (self.at, self.line);
        while at.head.seq < shown.seq
            && let Some((record, _)) = self.reader.next(&at)?
        {
            (at, line) = (record.position(), record.summary.line);
        }
        if at.head == shown {
            (self.at, self.line) = (at, line);
        }
        Ok(at.head == shown)
    }

    /// Looks for `shown` in the history that this directory has returned, and moves up to it.
    fn reach(&mut self, shown: Head, line: u64) -> Result<bool> {
        let checkpointed = self.source.overview.position;
        let known = [self.returned.0, self.at.head, checkpointed.head];
        if let Some(&known) = known.iter().find(|known| known.seq == shown.seq) {
            return Ok(known == shown);
        }
        if shown.seq == 0 {
            return Ok(true);
        }
        match self.reader.find(|header| header.seq >= shown.seq)? {
            Some((record, _)) if record.summary.base_seq() < shown.seq => {
                if record.summary.head == shown && shown.seq > self.at.head.seq {
                    self.move_to(&record);
                }
                Ok(record.summary.head == shown)
            }
            // History no longer reaches back to it, if it was ever there.
            _ => Ok(checkpointed.head.seq > shown.seq
                && self.source.overview.lines.lineage(shown, line) == Lineage::Follows),
        }
    }

    /// Moves to the root that ends at `seq`, which the node says was returned.
    fn advance(&mut self, seq: Seq) -> Result<()> {
        if seq > self.at.head.seq {
            self.go_on_to(seq)?;
        }
        if seq == self.at.head.seq {
            self.returned = (self.at.head, self.line);
        } else if seq > self.returned.0.seq
            // It was returned late, as by a retry. If history has passed it, it stays hidden.
            && let Some((record, _)) = self.reader.find(|header| header.seq >= seq)?
            && record.header.seq == seq
        {
            self.returned = (record.summary.head, record.summary.line);
        }
        Ok(())
    }

    fn go_on_to(&mut self, seq: Seq) -> Result<()> {
        let found = if seq - self.at.head.seq < FAR {
            self.reader.skip_to(&self.at, seq)?
        } else {
            self.reader.find(|header| header.seq >= seq)?
        };
        let record = found.map(|(record, _)| record).filter(|record| record.header.seq == seq);
        self.move_to(&record.ok_or_else(|| super::source::unreadable(seq))?);
        Ok(())
    }

    /// `record` must be the first to reach its `seq`, and so have commits.
    fn move_to(&mut self, record: &Record) {
        (self.at, self.line) = (record.position(), record.summary.line);
    }

    /// Until when `returned` is known to be current, by a word that was read between `asked` and `now`.
    fn as_of(&self, mark: Option<Mark>, asked: Duration, now: Duration) -> Result<Duration, Stale> {
        let Some(mark) = mark else {
            return self.end.filter(|end| end.is_final).map(|_| asked).ok_or(Stale::NoNode);
        };
        let as_of = mark.as_of.ok_or(Stale::Unreturned)?;
        let was_recent = is_recent(as_of, asked) || (asked..=now).contains(&as_of);
        if was_recent && self.returned.0.seq >= mark.seq { Ok(as_of) } else { Err(Stale::Silent) }
    }
}

/// Whether a directory that was read to its end holds the last root that anyone has returned.
pub(super) fn is_final(layout: &Layout) -> bool {
    layout.closed_cleanly() && !layout.manifest.overview.replicated
}
