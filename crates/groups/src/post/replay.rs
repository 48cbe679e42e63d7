//! Judges a letter whose stub is at its receiver already.
//!
//! Its commit was either saved a second time, after its sender went back, or is a new one that uses a key
//! again. A second letter applies only if the receiver has gone back too, and lacks all that the first one
//! did. If it has only some of that, or [its loads](super::reloads) leave that open, the letter is set aside.
//!
//! Each such letter leaves its *arrivals* beside the stub, whose version no longer tells when it applied.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardroot_types::{Answer, Blank, Group, Op, Page, Read, Seq, Versioned, once};

use super::reloads::{Effect, Has, Reloads};
use super::{Envelope, Outbox};
use crate::fleet::reply;
use crate::records::{self, Site};
use crate::{Fleet, Pool, Position, Result, Seat, Translator, keys};

const IN_PART: &str = "it has applied before, and a load since then may have left only part of it: \
                       apply by hand what is missing";
const MAY_REPEAT: &str = "an equal letter has applied under its idempotency key, and its sender has had \
                          a load since: apply it by hand unless it is a replay of that one";

/// What to do with such a letter.
pub(super) struct Replay {
    pub ruling: Ruling,
    /// Its commit puts this own key and value.
    pub arrivals: (Bytes, Bytes),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Ruling {
    Apply,
    Drop,
    /// With the reason.
    SetAside(&'static str),
}

/// The `seq`s at which a letter has applied.
#[derive(Serialize, Deserialize)]
struct Arrivals {
    earlier: Vec<Seq>,
    /// This record's version is one too.
    has_applied: bool,
    /// Those of the keyed letters before the last. A restore may bring back the commit of any.
    ids: Vec<Seq>,
}

/// A letter that has met its stub.
pub(super) struct Double<'a> {
    pub outbox: &'a Outbox,
    pub from: (Site, &'a Seat),
    pub to: (Site, &'a Seat),
    pub id: Seq,
    pub letter: &'a Envelope,
    /// The stub's key and value.
    pub stub: (Bytes, Seq),
    /// The id of the last letter that had that stub, if it is keyed.
    pub last_id: Option<Seq>,
}

impl Double<'_> {
    /// The ruling holds only while the stub has that value.
    pub async fn judge<F: Fleet>(&self, pool: &Pool<F>) -> Result<Replay> {
        let (shard, key) = (self.to.1.copy.first_shard, [&self.stub.0[..], b"-"].concat());
        let gets = [self.stub.0.clone(), key.clone().into()].map(|key| Read::Get { shard, key });
        let loads = Read::Scan(Reloads::scan(self.to.1.copy, &self.outbox.to));
        let mut answers = read(pool, self.to.0, gets.into_iter().chain([loads]).collect()).await?;
        let loads = Reloads::new(page(answers.pop())?)?;
        let (arrivals, mut ids) = match (value(answers.pop())?, value(answers.pop())?) {
            (Some(found), _) => {
                let Arrivals { mut earlier, has_applied, ids } = records::decode(&found.value)?;
                earlier.extend(has_applied.then_some(found.version));
                (earlier, ids)
            }
            (None, stub) => (Vec::from_iter(stub.map(|it| it.version)), Vec::new()),
        };
        ids.extend(self.last_id);
        let replay = |ruling, earlier, ids| {
            let arrivals = Arrivals { earlier, has_applied: ruling == Ruling::Apply, ids };
            Replay { ruling, arrivals: (key.clone().into(), records::encode(&arrivals)) }
        };
        let is_new = self.is_new(pool, &ids).await?;
        if is_new == Has::Yes {
            return Ok(replay(Ruling::Apply, Vec::new(), Vec::new()));
        }
        let has = match arrivals.last() {
            Some(last) if !loads.reach(*last) => Has::Yes,
            _ => self.has_effects(pool, &loads, &arrivals).await?,
        };
        let ruling = match (has, is_new) {
            (Has::No, _) => Ruling::Apply,
            (Has::Unknown, _) => Ruling::SetAside(IN_PART),
            (Has::Yes, Has::No) => Ruling::Drop,
            (Has::Yes, _) => Ruling::SetAside(MAY_REPEAT),
        };
        Ok(replay(ruling, arrivals, ids))
    }

    /// Whether its sender had the commit of one of the earlier `ids` too, when it saved this one.
    async fn is_new<F: Fleet>(&self, pool: &Pool<F>, ids: &[Seq]) -> Result<Has> {
        let is = |it| if it { Has::Yes } else { Has::No };
        let Some((_, time)) = self.letter.keyed else {
            // Within a course the sender's receipts decide what is a retry.
            return Ok(is(self.stub.1 == self.letter.course));
        };
        let is_late = time.saturating_sub(self.stub.1) >= once::LIFE.as_micros() as u64;
        let (true, Some(name), [_, ..]) = (is_late, self.outbox.sender_name(), ids) else {
            return Ok(is(is_late));
        };
        let scan = vec![Read::Scan(Reloads::scan(self.from.1.copy, name))];
        let loads = Reloads::new(page(read(pool, self.from.0, scan).await?.pop())?)?;
        // After its store went back, an earlier id may be the higher.
        let earlier = Vec::from_iter(ids.iter().map(|it| self.id.min(*it)));
        Ok(loads.has(&earlier, (None, Effect::NewKey), self.id))
    }

    /// Whether the receiver has what the letter did at those `arrivals`.
    async fn has_effects<F: Fleet>(
        &self,
        pool: &Pool<F>,
        loads: &Reloads,
        arrivals: &[Seq],
    ) -> Result<Has> {
        let Envelope { lanes, ops, .. } = self.letter;
        let group = Group { lanes: lanes.clone(), ..Group::new(self.outbox.to.clone()) };
        let mut all = None::<Has>;
        for op in ops {
            let (lane, key) = keys::of_op(op).expect("it changes keys");
            let effect = match op {
                Op::Append { .. } | Op::DeleteAfter { is_appended: true, .. } => Effect::NewKey,
                Op::PutWith { blanks, .. } if Blank::length(blanks, true) > 0 => Effect::NewKey,
                Op::DeleteRange { .. } | Op::Expire { .. } => Effect::Range,
                _ => Effect::Key(self.version_of(pool, &group, lane, key).await?),
            };
            let lane = group.lane_name(lane).expect("`post` checked it");
            let has = loads.has(arrivals, (Some(lane), effect), Seq::MAX);
            all = Some(all.map_or(has, |it| it.and(has)));
            if all == Some(Has::Unknown) {
                break;
            }
        }
        Ok(all.unwrap_or(Has::Yes))
    }

    /// One key is read at a time, since each may have the largest value.
    async fn version_of<F: Fleet>(
        &self,
        pool: &Pool<F>,
        group: &Group,
        shard: u32,
        key: &Bytes,
    ) -> Result<Option<Seq>> {
        let mut get = vec![Read::Get { shard, key: key.clone() }];
        let to = (group, Position::of(&group.name));
        Translator::default().reads(to, self.to.1.copy, &mut get).expect("`post` checked it");
        Ok(value(read(pool, self.to.0, get).await?.pop())?.map(|it| it.version))
    }
}

async fn read<F: Fleet>(pool: &Pool<F>, site: Site, reads: Vec<Read>) -> Result<Vec<Answer>> {
    Ok(pool.read(site.partition, Some(site.origin), reads).await?.1.answers)
}

fn page(answer: Option<Answer>) -> Result<Page> {
    Ok(reply!(answer, Some(Answer::Page(page)) => page))
}

fn value(answer: Option<Answer>) -> Result<Option<Versioned>> {
    Ok(reply!(answer, Some(Answer::Value(found)) => found))
}
