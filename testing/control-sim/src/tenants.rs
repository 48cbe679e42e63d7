//! The clients. Each tenant has a group, or a shard of a plain partition, and makes one request at a time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardroot_client::{
    Answer, Client, Commit, CommitError, Config, Group, Identity, Op, Read, Scan,
};
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::fleet::CLIENTS;
use crate::ledger::{Event, Kind, LOG, letter_key, own_key};
use crate::story::{chance, now, pick, secs, some_time};

pub const COUNT: usize = 4;
const TIMEOUT: Duration = Duration::from_secs(5);

/// What the tenants and the director share.
#[derive(Default)]
pub struct Board {
    /// Addresses to start a client from. Some may be of nodes that have left.
    pub seeds: Vec<String>,
    pub orders: Orders,
    /// They hardly pause until then, so that a fault meets commits on their way.
    pub rush_until: Duration,
    /// Each tenant's events that the ledger has yet to take.
    pub events: [Vec<Event>; COUNT],
    /// When each tenant's last answered read began, and its last saved commit.
    pub last_read: [Duration; COUNT],
    pub last_saved: [Duration; COUNT],
    /// When the last commit that each partition has saved began.
    pub saved_in: BTreeMap<u32, Duration>,
    pub last_errors: [String; COUNT],
    pub under_way: usize,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Orders {
    #[default]
    Rest,
    Read,
    Write,
}

struct Tenant {
    index: usize,
    /// With none, it has a group.
    partition: Option<u32>,
    board: Arc<Mutex<Board>>,
    client: Option<Client>,
    count: u64,
    /// Commits under identities of their own, each with the time at which to send it again.
    retries: Vec<(Duration, Sent)>,
}

#[derive(Clone)]
struct Sent {
    number: u64,
    letter_to: Option<usize>,
    commit: Commit,
    is_retry: bool,
}

pub fn group_name(tenant: usize) -> String {
    format!("g{tenant}")
}

/// Starts them, on groups, or else spread over so many `plain` partitions.
pub fn start(board: &Arc<Mutex<Board>>, plain: Option<usize>) {
    for index in 0..COUNT {
        let (partition, seed) = (plain.map(|count| (index % count) as u32), fastrand::u64(..));
        let (board, client, retries) = (board.clone(), None, Vec::new());
        let tenant = Tenant { index, partition, board, client, count: 0, retries };
        std::thread::spawn(move || {
            fastrand::seed(seed);
            CLIENTS[index % CLIENTS.len()].enter();
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.expect("a runtime").block_on(tenant.live());
        });
    }
}

impl Tenant {
    async fn live(mut self) {
        let pace = pick(&[0.3, 1.0, 3.0]);
        loop {
            let is_rushed = now() < self.board.lock().rush_until;
            sleep(some_time(if is_rushed { 0.4 } else { pace })).await;
            let orders = {
                let mut board = self.board.lock();
                board.under_way += 1;
                board.orders
            };
            // Only a client that has heard nothing would believe a node that has gone back.
            if chance(0.1) {
                self.client = None;
            }
            let due = self.retries.iter().position(|it| it.0 <= now());
            match (orders, due) {
                (Orders::Rest, _) => {}
                (Orders::Write, Some(due)) => {
                    let sent = self.retries.swap_remove(due).1;
                    self.send(sent).await;
                }
                (Orders::Write, _) if chance(0.7) => self.write().await,
                _ => self.read().await,
            }
            self.board.lock().under_way -= 1;
        }
    }

    fn client(&mut self) -> Client {
        let make = || {
            let mut seeds = self.board.lock().seeds.clone();
            fastrand::shuffle(&mut seeds);
            seeds.truncate(fastrand::usize(1..4));
            let (partition, follower_reads) = (self.partition, chance(0.3));
            let config =
                Config { partition, timeout: TIMEOUT, follower_reads, ..Config::default() };
            Client::new(seeds, config).expect("they are addresses")
        };
        self.client.get_or_insert_with(make).clone()
    }

    fn group(&self) -> Option<Group> {
        self.partition.is_none().then(|| Group::new(group_name(self.index)))
    }

    /// Its group's only lane, or its shard.
    fn shard(&self) -> u32 {
        self.partition.map_or(0, |_| self.index as u32)
    }

    async fn write(&mut self) {
        self.count += 1;
        let (number, shard, mut letter_to) = (self.count, self.shard(), None);
        let mut commit = Commit::new().add(shard, own_key(number), 1);
        // Only the store then knows which keys it has given out.
        commit = match chance(0.15) {
            true => commit.delete_range(shard, LOG, "log0"),
            false => commit.append(shard, LOG, number.to_string()),
        };
        if let Some(group) = self.group() {
            letter_to = chance(0.6).then(|| fastrand::usize(..COUNT));
            for to in letter_to.iter() {
                let op = Op::Add { shard: 0, key: letter_key(self.index, number).into(), by: 1 };
                commit = commit.send(Group::new(group_name(*to)), vec![op]);
            }
            commit = commit.in_group(group);
        }
        let (name, client) = (format!("t{}-{number}", self.index), self.client());
        commit.id = match (fastrand::u32(..4), self.group()) {
            (0, _) => Some(Identity::new(name, 1)),
            (1, Some(group)) => client.group(group).identity(name, 1).await.ok(),
            (1, None) => client.identity(name, 1).await.ok(),
            _ => None,
        };
        self.send(Sent { number, letter_to, commit, is_retry: false }).await;
    }

    async fn send(&mut self, sent: Sent) {
        let (began, (done, answer)) = (now(), oneshot::channel());
        self.client().submit_located(sent.commit.clone(), |it, at| drop(done.send((it, at))));
        let (outcome, partition) = answer.await.expect("each commit ends");
        match &outcome {
            // A retry may only have been told of an earlier save.
            Ok(_) if sent.is_retry => {}
            Ok(_) => {
                let mut board = self.board.lock();
                board.last_saved[self.index] = began;
                board.saved_in.extend(self.partition.or(partition).map(|it| (it, began)));
            }
            Err(error) => self.note(error),
        }
        let is_unknown = matches!(outcome, Err(CommitError::Unknown(..)));
        let is_worth_asking = if is_unknown { chance(0.8) } else { outcome.is_ok() && chance(0.4) };
        self.record(began, partition, Kind::Commit(sent.number, sent.letter_to, outcome));
        if sent.commit.id.is_some() && is_worth_asking {
            self.retries.push((now() + secs(1) + some_time(60.0), Sent { is_retry: true, ..sent }));
        }
    }

    async fn read(&mut self) {
        let (began, (done, answer)) = (now(), oneshot::channel());
        let (client, all) =
            (self.client(), vec![Read::Scan(Scan::all(self.shard()).limit(10_000))]);
        match self.group() {
            Some(group) => client.group(group).submit_read(all, |it, at| drop(done.send((it, at)))),
            None => client.submit_read(all, |it| drop(done.send((it, None)))),
        }
        let (answers, partition) = answer.await.expect("each read ends");
        match answers.map(|mut it| it.answers.pop()) {
            Ok(Some(Answer::Page(page))) if page.cursor.is_none() => {
                self.record(began, partition, Kind::Read(page.entries));
                self.board.lock().last_read[self.index] = began;
            }
            Ok(_) => fail!("a scan of tenant {} gave no whole page", self.index),
            Err(error) => self.note(&error),
        }
    }

    /// It then starts another client, as the manual says to do after a recovery.
    fn note(&mut self, error: &dyn std::error::Error) {
        self.board.lock().last_errors[self.index] = error.to_string();
        self.client.take_if(|_| chance(0.7));
    }

    fn record(&self, began: Duration, partition: Option<u32>, kind: Kind) {
        let event = Event { began, ended: now(), partition: self.partition.or(partition), kind };
        self.board.lock().events[self.index].push(event);
    }
}
