//! Gets a stream's messages their turns, and keeps a [hog](super::census) to one caller's share.
//!
//! A message that is mostly a hog's waits as that group's, whichever process sent it. But a stream is
//! read in order, so light groups on the same one would wait too. There, what is over the hog's share
//! is refused instead.

use std::time::Duration;

use shardroot_store::Bytes;
use shardroot_wire::Sender;
use tokio::time::Instant;

use super::census::GroupId;
use super::line::Id;
use super::{LARGE, Share, Turn};

/// A refusal costs the node one part in this of what the commit would.
const REFUSAL: u64 = 4;
/// Hogs keep one part in this of the window. With a half, refusals and all, a stream never caught up.
const LEAST_PART: u64 = 8;
/// How long after a light group's commit a stream is taken to bring more.
const MIXED_FOR: Duration = Duration::from_millis(500);

/// One stream's.
pub(crate) struct Usher {
    share: Share,
    /// The name in its last identity. As a slice it would keep that whole message.
    client: Bytes,
    mixed_until: Instant,
    /// It has lately had a commit that must not be refused.
    patient_until: Instant,
}

/// A message's turns. Drop it when the message is answered.
pub(crate) struct Pass {
    turn: Turn,
    of_hogs: Vec<Turn>,
    /// For each commit, or empty if none is.
    refused: Vec<bool>,
}

impl Pass {
    pub fn cost(&self) -> u64 {
        self.of_hogs.iter().chain([&self.turn]).map(|turn| turn.ticket.cost).sum()
    }

    /// Whether the commit at `index` is over its group's share.
    pub fn refuses(&self, index: usize) -> bool {
        self.refused.get(index) == Some(&true)
    }
}

impl From<Turn> for Pass {
    fn from(turn: Turn) -> Self {
        Self { turn, of_hogs: Vec::new(), refused: Vec::new() }
    }
}

impl Usher {
    pub fn new(share: Share) -> Self {
        let now = Instant::now();
        Self { share, client: Bytes::new(), mixed_until: now, patient_until: now }
    }

    /// Waits until a message of groups' commits may go to the store, as [`Share::join`] does.
    /// `senders` is read only on a crowded node. None is refused if the caller `waits`.
    pub async fn admit(
        &mut self,
        (cost, room): (u64, u64),
        senders: impl Iterator<Item = Sender>,
        waits: bool,
    ) -> Pass {
        if !self.share.0.shares.is_crowded() {
            return self.share.join_for(None, cost, room).come().await.into();
        }
        let (now, commits) = (Instant::now(), self.weigh(cost, senders, waits));
        let may_refuse = now < self.mixed_until && now >= self.patient_until && cost < LARGE;
        let (hogs, is_mixed) = self.share.0.shares.count(&commits);
        if is_mixed {
            self.mixed_until = now + MIXED_FOR;
        }
        let cost_of = |hog| commits.iter().filter(|it| it.0 == hog).map(|it| it.1).sum::<u64>();
        if !may_refuse {
            let hog = hogs.into_iter().find(|&hog| 2 * cost_of(hog) > cost);
            return self.share.join_for(hog, cost, room).come().await.into();
        }
        let of_hogs: u64 = hogs.iter().map(|&hog| beyond_refusal(cost_of(hog))).sum();
        let mut pass = self.share.join_for(None, cost - of_hogs, room).come().await.into();
        for &hog in &hogs {
            self.ration(hog, hogs.len() as u64, &commits, &mut pass);
        }
        pass
    }

    /// Each commit's group, and its part of `cost`.
    fn weigh(
        &mut self,
        cost: u64,
        senders: impl Iterator<Item = Sender>,
        mut is_patient: bool,
    ) -> Vec<(GroupId, u64)> {
        let mut commits = Vec::from_iter(senders.map(|Sender { group, identity, bytes }| {
            // The store ends a stream at the first other name behind a refusal, and a caller's own
            // name counts as another in each range.
            if let Some((client, is_callers_own)) = identity {
                is_patient |= is_callers_own || client != self.client;
                if client != self.client {
                    self.client = Bytes::copy_from_slice(&client);
                }
            }
            (self.share.0.shares.group_id(&group), bytes as u64)
        }));
        if is_patient {
            self.patient_until = Instant::now() + MIXED_FOR;
        }
        let bytes: u64 = commits.iter().map(|it| it.1).sum();
        let overhead = cost.saturating_sub(bytes) / commits.len().max(1) as u64;
        commits.iter_mut().for_each(|it| it.1 += overhead);
        commits
    }

    /// Takes the first commits of `hog`, one of so many `hogs`, and refuses the rest. Together they
    /// get what the window has left.
    fn ration(&self, hog: GroupId, hogs: u64, commits: &[(GroupId, u64)], pass: &mut Pass) {
        let (shares, now) = (&self.share.0.shares, Instant::now());
        let (mut gate, id) = (shares.gate.lock(), Id { origin: hog, number: u64::MAX });
        let (line, size) = gate.line(0, now);
        let room = line.room_for(id, size / (LEAST_PART * hogs), size);
        let (mut taken, mut refused) = (0, 0);
        pass.refused.resize(commits.len(), false);
        for (index, &(_, cost)) in commits.iter().enumerate().filter(|(_, it)| it.0 == hog) {
            pass.refused[index] = taken >= room;
            match pass.refused[index] {
                true => refused += cost,
                false => taken += beyond_refusal(cost),
            }
        }
        if taken > 0 {
            let ticket = line.enter(id, taken);
            pass.of_hogs.push(Turn { shares: shares.clone(), ticket, call: None, began: now });
        }
        gate.hold_back(refused, now);
    }
}

fn beyond_refusal(cost: u64) -> u64 {
    cost - cost / REFUSAL
}
