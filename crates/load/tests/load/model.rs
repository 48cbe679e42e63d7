//! A store in a map, which can be told to misbehave on one commit or read in ten.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use shardroot_load::{Reply, Session, Target};
use shardroot_store::*;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    LosesACommit,
    TearsACommit,
    FlipsABit,
    RepeatsASeq,
    MisreportsAVersion,
    AppliesARefusal,
    AppliesTwice,
    KeepsDeleted,
    LosesAnAppend,
    /// These two spoil every page of shard 0, where the room is.
    PageLacksItsFirst,
    PageHasAGap,
    IgnoresConditions,
    Refuses,
    LosesAReply,
    StallsOnce,
}

#[derive(Clone)]
pub struct Model(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    fault: Option<Fault>,
    data: BTreeMap<(ShardId, Bytes), Versioned>,
    commits: Vec<Commit>,
    seq: Seq,
}

impl Model {
    pub fn new(fault: Option<Fault>) -> Self {
        Self(Arc::new(Mutex::new(State { fault, ..State::default() })))
    }

    pub fn commits(&self) -> Vec<Commit> {
        self.0.lock().unwrap().commits.clone()
    }
}

impl Target for Model {
    fn session(&self) -> Box<dyn Session> {
        Box::new(self.clone())
    }
}

impl Session for Model {
    fn commit(&mut self, commit: Commit, reply: Reply) {
        reply.commit(self.0.lock().unwrap().commit(commit));
    }

    fn read(&mut self, reads: Vec<Read>, reply: Reply) {
        let state = self.0.lock().unwrap();
        reply.reads(Ok::<_, String>(reads.iter().map(|read| state.read(read)).collect()));
    }
}

impl State {
    fn commit(&mut self, commit: Commit) -> Outcome {
        self.commits.push(commit.clone());
        if self.fault == Some(Fault::StallsOnce) && self.seq == 0 {
            std::thread::sleep(Duration::from_millis(400));
        }
        let fault = self.fault.filter(|_| self.commits.len().is_multiple_of(10));
        let holds = |condition: &Condition| {
            let found = self.data.get(&(condition.shard, condition.key.clone()));
            condition.expect == found.map_or(Expect::Absent, |it| Expect::Version(it.version))
        };
        if fault != Some(Fault::IgnoresConditions) && !commit.conditions.iter().all(holds) {
            return Err(CommitError::Conflict("a condition failed".into()));
        }
        self.seq += u64::from(fault != Some(Fault::RepeatsASeq));
        let ops = match fault {
            Some(Fault::LosesACommit | Fault::Refuses) => Vec::new(),
            Some(Fault::TearsACommit) => commit.ops[..1].to_vec(),
            Some(Fault::AppliesTwice) => [commit.ops.clone(), commit.ops].concat(),
            _ => commit.ops,
        };
        ops.into_iter().for_each(|op| self.apply(op, fault));
        match fault {
            Some(Fault::Refuses | Fault::AppliesARefusal) => {
                Err(CommitError::Refused(Cause::Overloaded, String::new()))
            }
            Some(Fault::LosesAReply) => Err(CommitError::Unknown(Cause::Closed, String::new())),
            _ => Ok(Receipt {
                seq: self.seq,
                root: Root::default(),
                root_seq: self.seq,
                ahead: <_>::default(),
            }),
        }
    }

    fn apply(&mut self, op: Op, fault: Option<Fault>) {
        let version = self.seq - u64::from(fault == Some(Fault::MisreportsAVersion));
        match op {
            Op::Put { shard, key, value } => {
                let mut value = value.to_vec();
                value[0] ^= u8::from(fault == Some(Fault::FlipsABit));
                self.data.insert((shard, key), Versioned { value: value.into(), version });
            }
            Op::Add { shard, key, by } => {
                let old = self.data.get(&(shard, key.clone()));
                let old = old.map_or(0, |it| str::from_utf8(&it.value).unwrap().parse().unwrap());
                let value = (old + by).to_string().into();
                self.data.insert((shard, key), Versioned { value, version });
            }
            Op::Append { shard, prefix, value } => {
                let key = appended_key(&prefix, self.seq).into();
                if fault != Some(Fault::LosesAnAppend) {
                    self.apply(Op::Put { shard, key, value }, fault);
                }
            }
            _ if fault == Some(Fault::KeepsDeleted) => {}
            Op::Delete { shard, key } => drop(self.data.remove(&(shard, key))),
            Op::DeleteRange { shard, start, end, .. } => {
                self.data.extract_if((shard, start)..(shard, end.unwrap()), |_, _| true).count();
            }
            Op::PutAt { .. }
            | Op::PutWith { .. }
            | Op::DeleteAfter { .. }
            | Op::Expire { .. }
            | Op::SetRetention { .. }
            | Op::Backdate { .. } => {
                unreachable!("no load sends these")
            }
        }
    }

    fn read(&self, read: &Read) -> Answer {
        match read.clone() {
            Read::Get { shard, key } => Answer::Value(self.data.get(&(shard, key)).cloned()),
            Read::Scan(Scan { shard, start, end, reverse, limit, .. }) => {
                let range = self.data.range((shard, start)..(shard, end.unwrap()));
                let mut entries: Vec<_> = range
                    .map(|((_, key), it)| (key.clone(), it.clone()))
                    .map(|(key, Versioned { value, version })| Item { key, value, version })
                    .collect();
                if reverse {
                    entries.reverse();
                }
                match self.fault {
                    Some(Fault::PageLacksItsFirst) if shard == 0 && entries.len() > 2 => {
                        drop(entries.remove(0))
                    }
                    Some(Fault::PageHasAGap) if shard == 0 && entries.len() > 2 => {
                        drop(entries.remove(1))
                    }
                    _ => {}
                }
                entries.truncate(limit);
                Answer::Page(Page { entries, cursor: None })
            }
        }
    }
}
