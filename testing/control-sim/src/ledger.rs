//! Judges what clients were told.
//!
//! Each commit of a tenant counts one key up, appends to a log, and may count a key of another tenant up
//! by a letter. A tenant makes one request at a time, so its events have one order.
//!
//! - No key counts past 1, and none of a refused commit is ever there.
//! - What was saved or read stays, unless an operator was told of a [`Loss`] that covers it.
//! - What was lost stays lost, unless an operator was told that it would come back.
//! - A retry gives the first receipt, appended keys rise, and the letter of each kept commit arrives.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shardroot_client::{CommitError, Item, Outcome};

/// What an operator has given up, by a command that said so.
#[derive(Clone, Debug)]
pub struct Loss {
    pub partition: u32,
    /// It takes what the partition had from others, or gave them: any commit of a tenant that has
    /// moved to or from it, and letters to or from its tenants. Otherwise, what it saved itself.
    pub is_of_dealings: bool,
    /// Commits up to this `seq` are kept.
    pub above: u64,
    /// So are those that were saved before this time.
    pub since: Duration,
    /// When the command ended. What was there afterward stays.
    pub until: Duration,
    /// Commits that an earlier loss has taken may come back.
    pub revives: bool,
}

impl Loss {
    /// Whether it may touch the commits of a tenant that has been on those partitions.
    fn reaches(&self, homes: &BTreeSet<u32>) -> bool {
        homes.contains(&self.partition) && (!self.is_of_dealings || homes.len() > 1)
    }
}

/// One request, and its answer.
pub struct Event {
    pub began: Duration,
    pub ended: Duration,
    /// The partition that answered.
    pub partition: Option<u32>,
    pub kind: Kind,
}

pub enum Kind {
    /// The first try of a tenant's commit of that number, or a retry. With the tenant that it writes to.
    Commit(u64, Option<usize>, Outcome),
    /// All of the tenant's keys.
    Read(Vec<Item>),
}

/// What is known of one commit.
#[derive(Default)]
struct Fact {
    first_sent: Duration,
    last_sent: Duration,
    letter_to: Option<usize>,
    /// Where it was saved, at which `seq`, and by when.
    saved: Option<(Option<u32>, u64, Duration)>,
    last_seen: Duration,
    lost_at: Option<Duration>,
    /// When it was first refused, and why.
    refusal: Option<(Duration, String)>,
    /// It was refused at its first try, so no history can have it.
    is_void: bool,
    /// The highest appended key that had been read when it was first sent.
    must_follow: Option<(Vec<u8>, Duration)>,
}

#[derive(Default)]
struct Account {
    /// Each partition that has answered it.
    homes: BTreeSet<u32>,
    facts: BTreeMap<u64, Fact>,
    highest_key: Option<(Vec<u8>, Duration)>,
    /// Each letter that it was ever seen to have, by sender and number, with the last time before that it lacked it.
    letters_seen: BTreeMap<(usize, u64), Duration>,
    last_read_at: Duration,
    last_read: Vec<Item>,
}

pub struct Ledger {
    accounts: Vec<Account>,
    pub losses: Vec<Loss>,
    /// Appended keys go on above those of lost commits.
    is_pool: bool,
}

pub fn own_key(number: u64) -> String {
    format!("own/{number}")
}

pub fn letter_key(sender: usize, number: u64) -> String {
    format!("in/{sender}/{number}")
}

pub const LOG: &str = "log/";

fn text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into()
}

impl Ledger {
    pub fn new(tenants: usize, is_pool: bool) -> Self {
        Self {
            accounts: (0..tenants).map(|_| <_>::default()).collect(),
            losses: Vec::new(),
            is_pool,
        }
    }

    /// Takes a tenant's next event. All losses that had begun by then must be known.
    pub fn enter(&mut self, tenant: usize, event: &Event) -> Result<(), String> {
        let homes = &mut self.accounts[tenant].homes;
        homes.extend(event.partition);
        let losses = Vec::from_iter(self.losses.iter().filter(|it| it.reaches(homes)).cloned());
        let entered = match &event.kind {
            Kind::Commit(number, letter_to, outcome) => {
                let account = &mut self.accounts[tenant];
                let fact = account.facts.entry(*number).or_insert_with(|| Fact {
                    first_sent: event.began,
                    letter_to: *letter_to,
                    must_follow: account.highest_key.clone(),
                    ..Fact::default()
                });
                fact.take(outcome, event, &losses).map_err(|why| format!("commit {number} {why}"))
            }
            Kind::Read(items) => self.read(tenant, items, event, &losses),
        };
        let Event { began, partition, .. } = event;
        entered.map_err(|why| format!("tenant {tenant}, at {began:.3?} from {partition:?}: {why}"))
    }

    fn read(
        &mut self,
        tenant: usize,
        items: &[Item],
        event: &Event,
        losses: &[Loss],
    ) -> Result<(), String> {
        let (account, mut present) = (&mut self.accounts[tenant], BTreeMap::new());
        for Item { key, value, version } in items {
            let name = text(key);
            let numbers = Vec::from_iter(name.split('/').filter_map(|it| it.parse::<u64>().ok()));
            if name.starts_with(LOG) {
                let fact = text(value).parse().ok().and_then(|it| account.facts.get_mut(&it));
                let floor = fact.ok_or(format!("nobody wrote {name}"))?.must_follow.take();
                let may_repeat = |time| {
                    let mut own =
                        self.losses.iter().filter(|it| account.homes.contains(&it.partition));
                    own.any(|it| it.until >= time && (!self.is_pool || it.is_of_dealings))
                };
                if let Some((floor, _)) =
                    floor.filter(|it| it.0[..] >= key[..] && !may_repeat(it.1))
                {
                    return Err(format!(
                        "commit {} appended {name}, after {}",
                        text(value),
                        text(&floor)
                    ));
                }
                continue;
            } else if value[..] != *b"1" {
                return Err(format!("{name} was applied {} times", text(value)));
            }
            match numbers[..] {
                [number] if account.facts.contains_key(&number) => {
                    _ = present.insert(number, *version)
                }
                [sender, number] => {
                    _ = account
                        .letters_seen
                        .entry((sender as usize, number))
                        .or_insert(account.last_read_at)
                }
                _ => return Err(format!("nobody wrote {name}")),
            }
        }
        if let Some(last) = items.iter().rfind(|it| it.key.starts_with(LOG.as_bytes())) {
            account.highest_key = Some((last.key.to_vec(), event.began));
        }
        (account.last_read, account.last_read_at) = (items.to_vec(), event.began);
        account.facts.iter_mut().try_for_each(|(number, fact)| {
            let judged = match present.get(number) {
                Some(&version) => fact.is_read(version, event, losses),
                None => fact.is_absent(event, losses),
            };
            judged.map_err(|why| format!("commit {number} {why}"))
        })
    }

    /// Fails if the letter of a refused commit has arrived.
    pub fn check_refusals(&self) -> Result<(), String> {
        for &(sender, number) in self.accounts.iter().flat_map(|it| it.letters_seen.keys()) {
            let fact = self.accounts[sender].facts.get(&number);
            if let Some((_, why)) = fact.and_then(|it| it.refusal.as_ref()) {
                return Err(format!(
                    "tenant {sender}'s commit {number} was {why}, but its letter came"
                ));
            }
        }
        Ok(())
    }

    /// A letter that the keys of its receiver lack, though those of its sender have its commit.
    pub fn letter_missing_from(
        &self,
        senders: &[BTreeSet<String>],
        receivers: &[BTreeSet<String>],
    ) -> Option<String> {
        self.accounts.iter().enumerate().find_map(|(sender, account)| {
            let mut kept =
                account.facts.iter().filter(|it| senders[sender].contains(&own_key(*it.0)));
            kept.find_map(|(&number, fact)| {
                let (to, key) = (fact.letter_to?, letter_key(sender, number));
                let homes = &account.homes | &self.accounts[to].homes;
                let mut losses = self
                    .losses
                    .iter()
                    .filter(|it| it.is_of_dealings && homes.contains(&it.partition));
                let is_given_up = losses.any(|it| it.until >= fact.first_sent);
                (!receivers[to].contains(&key) && !is_given_up)
                    .then(|| format!("tenant {to} lacks {key}, of {:.3?}", fact.first_sent))
            })
        })
    }

    /// Fails if a letter has come after its commit was lost for good.
    pub fn check_undone_letters(&self) -> Result<(), String> {
        for (&(sender, number), &lacked_at) in self.accounts.iter().flat_map(|it| &it.letters_seen)
        {
            let fact = &self.accounts[sender].facts[&number];
            let is_settled = |lost_at| {
                fact.last_sent < lost_at && self.losses.iter().all(|it| it.until < lost_at)
            };
            if fact.lost_at.is_some_and(|it| it < lacked_at && is_settled(it)) {
                return Err(format!(
                    "{} came after {lacked_at:.3?}, from an undone history",
                    letter_key(sender, number)
                ));
            }
        }
        Ok(())
    }

    /// The keys of a tenant's last read.
    pub fn keys(&self, tenant: usize) -> BTreeSet<String> {
        self.accounts[tenant].last_read.iter().map(|it| text(&it.key)).collect()
    }

    /// How many commits are kept, and how many were lost.
    pub fn totals(&self) -> [usize; 2] {
        let facts = || self.accounts.iter().flat_map(|it| it.facts.values());
        [
            facts().filter(|it| it.is_kept()).count(),
            facts().filter(|it| it.lost_at.is_some()).count(),
        ]
    }
}

/// Each method takes only the losses that reach the commit's tenant.
impl Fact {
    fn is_kept(&self) -> bool {
        self.saved.is_some() && self.lost_at.is_none()
    }

    fn take(&mut self, outcome: &Outcome, event: &Event, losses: &[Loss]) -> Result<(), String> {
        self.last_sent = event.ended;
        match outcome {
            Ok(receipt) => {
                // A history that comes back has its own receipt for it.
                self.saved.take_if(|it| {
                    it.1 > receipt.seq
                        && losses
                            .iter()
                            .any(|loss| loss.revives && (it.2..event.ended).contains(&loss.until))
                });
                // A bare identity saves a lost commit anew.
                if self.saved.is_some_and(|it| it.1 != receipt.seq) {
                    let why =
                        |why| format!("has a second receipt, at seq {}, and {why}", receipt.seq);
                    self.is_absent(event, losses).map_err(why)?;
                }
                if self.lost_at.take().is_some() {
                    self.saved = None;
                }
                self.is_there(event.partition, receipt.seq, event, losses)
            }
            Err(CommitError::Unknown(..)) => Ok(()),
            Err(refusal) => {
                self.is_void |= event.began == self.first_sent;
                self.refusal.get_or_insert((
                    event.ended,
                    format!("refused at {:.3?} ({refusal})", event.ended),
                ));
                self.is_absent(event, losses)
                    .map_err(|why| format!("was refused ({refusal}), and {why}"))
            }
        }
    }

    fn is_read(&mut self, version: u64, event: &Event, losses: &[Loss]) -> Result<(), String> {
        // A retry with no answer may have saved a lost commit anew.
        let is_anew = self.saved.is_some_and(|it| it.1 != version && it.2 < self.last_sent);
        if is_anew && self.is_absent(event, losses).is_ok() {
            (self.saved, self.lost_at) = (None, None);
        }
        self.is_there(None, version, event, losses)
    }

    fn is_there(
        &mut self,
        at: Option<u32>,
        seq: u64,
        event: &Event,
        losses: &[Loss],
    ) -> Result<(), String> {
        let may_revive = |time| losses.iter().any(|it| it.revives && it.until >= time);
        // The history that refused it has been given up for one that had saved it.
        self.refusal.take_if(|it| {
            !self.is_void
                && losses
                    .iter()
                    .any(|loss| loss.revives && (it.0..event.ended).contains(&loss.until))
        });
        if let Some((_, why)) = &self.refusal {
            return Err(format!("is applied, though it was {why}"));
        } else if let Some(time) = self.lost_at.take().filter(|it| !may_revive(*it)) {
            return Err(format!("has come back, though it was gone at {time:.3?}"));
        }
        self.saved.get_or_insert((at, seq, event.ended));
        self.last_seen = event.began;
        Ok(())
    }

    fn is_absent(&mut self, event: &Event, losses: &[Loss]) -> Result<(), String> {
        let Some((partition, seq, time)) = self.saved else { return Ok(()) };
        let covers = |loss: &Loss| {
            (loss.is_of_dealings || partition.is_none_or(|it| it == loss.partition))
                && seq > loss.above
                && time >= loss.since
                && self.last_seen <= loss.until
        };
        if self.lost_at.is_none() && !losses.iter().any(covers) {
            let seen = self.last_seen;
            return Err(format!(
                "is gone. {partition:?} saved it at seq {seq} by {time:.3?}, and it was there at {seen:.3?}"
            ));
        }
        self.lost_at.get_or_insert(event.began);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use shardroot_client::Cause;

    use super::*;
    use crate::story::secs;

    fn at(second: u64, partition: u32, kind: Kind) -> Event {
        Event { began: secs(second), ended: secs(second), partition: Some(partition), kind }
    }

    fn has_it() -> Kind {
        Kind::Read(vec![Item { key: own_key(1).into(), value: "1".into(), version: 5 }])
    }

    fn sent() -> Kind {
        Kind::Commit(1, Some(1), Err(CommitError::Unknown(Cause::Unreachable, String::new())))
    }

    fn refused() -> Kind {
        Kind::Commit(1, None, Err(CommitError::Refused(Cause::Fenced, String::new())))
    }

    /// Tenant 0 has those events, and at second 10 partition 0 goes back to seq `above`.
    fn judged(above: u64, events: &[Event]) -> Result<Ledger, String> {
        let mut ledger = Ledger::new(2, true);
        let (since, until) = (secs(0), secs(10));
        for (is_of_dealings, above) in [(false, above), (true, 0)] {
            ledger.losses.push(Loss {
                partition: 0,
                is_of_dealings,
                above,
                since,
                until,
                revives: true,
            });
        }
        events.iter().try_for_each(|it| ledger.enter(0, it)).map(|()| ledger)
    }

    #[test]
    fn a_recovery_excuses_only_its_own_later_commits_and_groups_that_moved() {
        let is_excused = |above, from, to| {
            let lost = [at(1, from, sent()), at(2, from, has_it()), at(11, to, Kind::Read(vec![]))];
            judged(above, &lost).is_ok()
        };
        assert!(is_excused(4, 0, 0) && is_excused(5, 1, 0) && is_excused(5, 0, 1));
        assert!(!is_excused(5, 0, 0) && !is_excused(0, 1, 1) && !is_excused(0, 1, 2));
    }

    #[test]
    fn a_lost_commit_that_a_retry_has_saved_anew_must_stay() {
        let anew = Kind::Read(vec![Item { key: own_key(1).into(), value: "1".into(), version: 9 }]);
        let events = [at(1, 0, sent()), at(2, 0, has_it()), at(11, 0, sent()), at(12, 0, anew)];
        let mut ledger = judged(4, &events).unwrap();
        assert_eq!(ledger.accounts[0].facts[&1].saved.unwrap().1, 9);
        assert!(ledger.enter(0, &at(13, 0, Kind::Read(vec![]))).is_err());
    }

    #[test]
    fn a_recovery_excuses_no_letter_between_bystanders() {
        for (home, is_excused) in [(0, true), (1, false)] {
            let ledger = judged(5, &[at(1, home, sent()), at(2, home, has_it())]).unwrap();
            let keys = [ledger.keys(0), ledger.keys(1)];
            assert_eq!(ledger.letter_missing_from(&keys, &keys).is_none(), is_excused);
        }
    }

    #[test]
    fn only_a_retry_in_a_revived_partition_may_apply_after_its_refusal() {
        let retried = |home| [at(1, home, sent()), at(2, home, refused()), at(11, home, has_it())];
        assert!(judged(0, &retried(0)).is_ok());
        assert!(judged(0, &retried(1)).is_err());
        assert!(judged(0, &retried(0)[1..]).is_err());
    }
}
