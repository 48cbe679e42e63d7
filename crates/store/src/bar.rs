//! What keeps a read from showing a key after its deadline, while that key's delete is late.

use shardroot_types::timers::index::{self, Due};

use crate::tree::Lookup;
use crate::{Answer, Error, Page, Read, Result, Scan, ShardId};

/// A scan waits rather than pass over more keys that have expired.
const MOST_LEFT_OUT: usize = 4096;

/// Timers that must be gone before some reads are answered. Until then those find nothing at hand.
#[derive(Clone, Debug)]
pub struct Bar {
    /// Where they would be.
    pub late: Scan,
    /// Some are likely to be there, so a quick read does not look.
    pub is_likely: bool,
    /// Set if their copy is [indexed](index). Only reads that find one of their keys then wait.
    pub by_key: Option<ByKey>,
}

/// Times on a copy's clock, by which a read judges the marks of the keys that it has found.
#[derive(Clone, Copy, Debug)]
pub struct ByKey {
    /// It waits for a key whose deadline is before this.
    pub until: u64,
    /// Unless that is before this, and it leaves the key out. Only a stale read does.
    pub sure: u64,
}

/// What becomes of a key that a read has found.
#[derive(PartialEq, Eq)]
enum Verdict {
    Shows,
    Gone,
    Waits,
}

impl Bar {
    /// What a read that has waited in vain is told.
    pub const MESSAGE: &str = "keys of this group have expired, and are still being deleted: retry";

    /// That as an error.
    pub fn error() -> Error {
        Error::Unavailable(Self::MESSAGE.into())
    }

    /// Whether `error` is that one.
    pub fn has_caused(error: &Error) -> bool {
        matches!(error, Error::Unavailable(why) if why == Self::MESSAGE)
    }
}

impl ByKey {
    /// Takes the keys that are surely gone out of the `answer` to `read`, and says whether it may then be
    /// given. `ask` answers at the same root, and its failure to do so ends this too.
    pub(crate) fn sift(
        self,
        (read, answer): (&Read, &mut Answer),
        ask: &mut impl FnMut(Read) -> Result<Lookup<Answer>>,
    ) -> Result<Lookup<bool>> {
        match (read, answer) {
            (Read::Get { shard, key }, Answer::Value(found @ Some(_))) => {
                Ok(self.judge(*shard, key, ask)?.map(|verdict| {
                    found.take_if(|_| verdict == Verdict::Gone);
                    verdict != Verdict::Waits
                }))
            }
            (Read::Scan(scan), Answer::Page(page)) => self.sift_page(scan, page, ask),
            _ => Ok(Lookup::Found(true)),
        }
    }

    /// The same for a `page` of a snapshot, which `ask` reads. It fails where that would wait.
    pub fn sift_at(
        self,
        (scan, page): (&Scan, &mut Page),
        ask: impl Fn(Read) -> Result<Answer>,
    ) -> Result<()> {
        match self.sift_page(scan, page, &mut |read| ask(read).map(Lookup::Found))? {
            Lookup::Found(true) => Ok(()),
            _ => Err(Bar::error()),
        }
    }

    /// Only takes out of `page` the keys that are surely gone, however short that leaves it.
    pub fn thin(
        self,
        (shard, page): (ShardId, &mut Page),
        ask: impl Fn(Read) -> Result<Answer>,
    ) -> Result<()> {
        for item in std::mem::take(&mut page.entries) {
            let verdict = self.judge(shard, &item.key, &mut |read| ask(read).map(Lookup::Found))?;
            page.entries.extend((!matches!(verdict, Lookup::Found(Verdict::Gone))).then_some(item));
        }
        Ok(())
    }

    /// A page that has lost keys is filled up again, so it is as if they had been deleted.
    fn sift_page(
        self,
        scan: &Scan,
        page: &mut Page,
        ask: &mut impl FnMut(Read) -> Result<Lookup<Answer>>,
    ) -> Result<Lookup<bool>> {
        macro_rules! found {
            ($lookup:expr) => {
                match $lookup? {
                    Lookup::Found(found) => found,
                    other => return Ok(other.map(|_| false)),
                }
            };
        }
        let (mut next, mut left_out) = (std::mem::take(page), 0);
        loop {
            let before = left_out;
            for item in next.entries {
                match found!(self.judge(scan.shard, &item.key, ask)) {
                    Verdict::Shows => page.entries.push(item),
                    Verdict::Gone if left_out < MOST_LEFT_OUT => left_out += 1,
                    _ => return Ok(Lookup::Found(false)),
                }
            }
            page.cursor = next.cursor;
            let Some(rest) = scan.clone().after(page).filter(|_| left_out > before) else { break };
            let rest = rest.limit(left_out - before);
            let Answer::Page(more) = found!(ask(Read::Scan(rest))) else {
                unreachable!("it scans")
            };
            next = more;
        }
        // A cursor names a key too.
        let Some(cursor) = &page.cursor else { return Ok(Lookup::Found(true)) };
        Ok(self.judge(scan.shard, cursor, ask)?.map(|verdict| verdict != Verdict::Waits))
    }

    fn judge(
        self,
        shard: ShardId,
        key: &[u8],
        ask: &mut impl FnMut(Read) -> Result<Lookup<Answer>>,
    ) -> Result<Lookup<Verdict>> {
        let Some(mark) = index::mark(key) else { return Ok(Lookup::Found(Verdict::Shows)) };
        ask(Read::Get { shard, key: mark.into() })?.and_then(|found| {
            let Answer::Value(Some(mark)) = found else { return Ok(Lookup::Found(Verdict::Shows)) };
            let why = || Error::Invalid("a key's deadline cannot be read by this release".into());
            Ok(Lookup::Found(match Due::decode(&mark.value).ok_or_else(why)?.deadline {
                deadline if deadline < self.sure => Verdict::Gone,
                deadline if deadline < self.until => Verdict::Waits,
                _ => Verdict::Shows,
            }))
        })
    }
}
