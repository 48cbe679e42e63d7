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
    /// With none, any partition's commits and letters may be gone.
    pub partition: Option<u32>,
    /// Commits up to this `seq` are kept.
    pub above: u64,
    /// So are those that were saved before this time.
    pub since: Duration,
    /// When the command ended. What was there afterward stays.
    pub until: Duration,
    /// Commits that an earlier loss has taken may come back.
    pub revives: bool,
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
    /// The highest appended key that had been read when it was first sent.
    must_follow: Option<(Vec<u8>, Duration)>,
}

#[derive(Default)]
struct Account {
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
        let entered = match &event.kind {
            Kind::Commit(number, letter_to, outcome) => {
                let account = &mut self.accounts[tenant];
                let fact = account.facts.entry(*number).or_insert_with(|| Fact {
                    first_sent: event.began,
                    letter_to: *letter_to,
                    must_follow: account.highest_key.clone(),
                    ..Fact::default()
                });
                fact.take(outcome, event, &self.losses)
                    .map_err(|why| format!("commit {number} {why}"))
            }
            Kind::Read(items) => self.read(tenant, items, event),
        };
        let Event { began, partition, .. } = event;
        entered.map_err(|why| format!("tenant {tenant}, at {began:.3?} from {partition:?}: {why}"))
    }

    fn read(&mut self, tenant: usize, items: &[Item], event: &Event) -> Result<(), String> {
        let (account, mut present) = (&mut self.accounts[tenant], BTreeMap::new());
        for Item { key, value, version } in items {
            let name = text(key);
            let numbers = Vec::from_iter(name.split('/').filter_map(|it| it.parse::<u64>().ok()));
            if name.starts_with(LOG) {
                let fact = text(value).parse().ok().and_then(|it| account.facts.get_mut(&it));
                let floor = fact.ok_or(format!("nobody wrote {name}"))?.must_follow.take();
                let may_repeat = |time| {
                    self.losses
                        .iter()
                        .any(|it| it.until >= time && (!self.is_pool || it.partition.is_none()))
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
                Some(&version) => fact.is_there(None, version, event, &self.losses),
                None => fact.is_absent(event, &self.losses),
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
                let mut losses = self.losses.iter().filter(|it| it.partition.is_none());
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
                self.refusal.get_or_insert((
                    event.ended,
                    format!("refused at {:.3?} ({refusal})", event.ended),
                ));
                self.is_absent(event, losses)
                    .map_err(|why| format!("was refused ({refusal}), and {why}"))
            }
        }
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
            losses.iter().any(|loss| loss.revives && (it.0..event.ended).contains(&loss.until))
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
            loss.partition.zip(partition).is_none_or(|(ours, theirs)| ours == theirs)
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
