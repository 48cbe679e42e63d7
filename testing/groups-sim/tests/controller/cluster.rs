//! Machines that die and return, and a catalogue of one record. It checks each thing that a controller
//! does against what is true.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use fastrand::Rng;
use shardroot_groups::control::{Machines, Member, Node, Probed, Roster};
use shardroot_groups::fleet::{Ask, Call, Reply};
use shardroot_groups::{CATALOGUE, Fault, Fleet, Result, records};
use shardroot_store::observer::Origin;
use shardroot_store::{Answer, Expect, Head, Op, Reads, Seq, Versioned};

pub const PATIENCE: Duration = Duration::from_mins(10);
const REBUILD: Duration = Duration::from_mins(6);

/// One controller's way to the truth.
#[derive(Clone)]
pub struct Cluster {
    pub truth: Rc<RefCell<Truth>>,
    /// A machine that only this one cannot reach.
    pub blind_to: Option<String>,
}

#[derive(Default)]
pub struct Truth {
    pub now: Duration,
    pub rng: Rng,
    pub machines: BTreeMap<String, Machine>,
    /// Each member, with when it has or will have its copy.
    pub partitions: Vec<Vec<(Node, Duration)>>,
    /// As gossip has it.
    pub map: BTreeMap<u32, Vec<Node>>,
    pub roster: Roster,
    pub tally: BTreeSet<&'static str>,
    /// The last time that so many nodes were down that the brakes were due, and had been for a while.
    pub braked: Option<Duration>,
    /// One call in so many fails, and for as many the caller is paused.
    pub unlucky: u32,
    pub version: Seq,
}

#[derive(Default)]
pub struct Machine {
    pub zone: String,
    pub seat: Option<(u32, u64)>,
    /// Since when.
    pub down: Option<Duration>,
    /// It answers, but has fallen behind on a disk that fails.
    pub has_a_bad_disk: bool,
    /// The last time that it had been down for long enough.
    pub overdue: Option<Duration>,
}

impl Truth {
    pub fn is_sound(&self, (node, ready): &(Node, Duration)) -> bool {
        let machine = &self.machines[&node.addr];
        machine.down.is_none()
            && !machine.has_a_bad_disk
            && machine.seat.is_some_and(|it| it.1 == node.id)
            && *ready <= self.now
    }

    fn leader(&self, partition: u32) -> Option<&Node> {
        let mut sound = self.partitions[partition as usize].iter().filter(|it| self.is_sound(it));
        sound.nth(1).map(|(node, _)| node)
    }

    fn is_unlucky(&mut self) -> bool {
        self.rng.u32(..self.unlucky) == 0
    }

    fn save(&mut self, roster: Roster) {
        let duties = Vec::from_iter(roster.spares.iter().filter(|it| it.1.duty.is_some()));
        assert!(duties.len() <= (self.partitions.len() / 50).max(1), "too many rebuilds at once");
        self.tally.extend((duties.len() > 1).then_some("two at once"));
        for (addr, spare) in duties {
            let before = self.roster.spares.get(addr).and_then(|it| it.duty.as_ref());
            let Some(duty) = spare.duty.as_ref().filter(|it| Some(*it) != before) else { continue };
            // Its controller may have been paused since it looked.
            let overdue = self.machines[&duty.old.addr].overdue;
            assert!(
                overdue.is_some_and(|at| self.now < at + PATIENCE / 4),
                "a node was given up early"
            );
            assert!(self.braked.is_none_or(|at| self.now > at + PATIENCE / 2), "the brakes failed");
            assert_eq!(self.machines[addr].zone, duty.old.zone, "a spare left its zone");
            let is_wanted = |it: &(Node, _)| before.is_some_and(|before| before.old == it.0);
            assert!(
                !self.partitions.iter().flatten().any(is_wanted),
                "a spare was given out twice"
            );
        }
        (self.roster, self.version) = (roster, self.version + 1);
    }
}

impl Cluster {
    /// Gives `answer` late, or loses it.
    async fn carry<T>(&self, answer: Result<T>) -> Result<T> {
        let [is_late, is_lost] = [(); 2].map(|()| self.truth.borrow_mut().is_unlucky());
        if is_late {
            self.sleep(Duration::from_secs(self.random() % 40)).await;
        }
        if is_lost { Err(Fault::Unavailable("no answer".into())) } else { answer }
    }

    fn answer(&self, ask: Ask) -> Result<Reply> {
        let mut truth = self.truth.borrow_mut();
        let Ask::Commit { conditions, ops, .. } = ask else {
            let found = Versioned { value: records::encode(&truth.roster), version: truth.version };
            let head = Head { seq: truth.version, root: Default::default() };
            return Ok(Reply::Read(Reads { head, answers: vec![Answer::Value(Some(found))] }));
        };
        if conditions.iter().any(|it| it.expect != Expect::Version(truth.version)) {
            truth.tally.insert("rivalled");
            return Err(Fault::Changed("a conflict".into()));
        }
        let [Op::Put { value, .. }] = &ops[..] else { panic!("it writes only the roster") };
        truth.save(records::decode(value).unwrap());
        Ok(Reply::Commit(truth.version))
    }

    fn swap(&self, leader: &str, old: u64, new: Node) -> Result<()> {
        let truth = &mut *self.truth.borrow_mut();
        let partition = truth.machines[leader].seat.expect("it has led").0;
        let at = truth.partitions[partition as usize].iter().position(|it| it.0.id == old);
        let at = at.filter(|_| truth.leader(partition).is_some_and(|it| it.addr == leader));
        let at = at.ok_or(Fault::Unavailable("it does not lead that node".into()))?;
        let is_used = truth.partitions.iter().flatten().any(|it| it.0.addr == new.addr);
        assert!(!is_used, "a spare is in two partitions");
        let member = &mut truth.partitions[partition as usize][at];
        truth.tally.insert(if member.1.is_zero() { "replaced" } else { "spare replaced" });
        *member = (new, truth.now + REBUILD);
        Ok(())
    }
}

impl Fleet for Cluster {
    async fn call(&self, partition: u32, Call { ask, .. }: Call) -> Result<(Origin, Reply)> {
        if partition != CATALOGUE {
            return Err(Fault::Plain(partition));
        }
        self.carry(Ok(())).await?;
        Ok((Origin { id: 1, epoch: 1 }, self.carry(self.answer(ask)).await?))
    }

    fn partitions(&self) -> Vec<u32> {
        self.placements().into_keys().collect()
    }

    fn now(&self) -> Duration {
        self.truth.borrow().now
    }

    async fn sleep(&self, span: Duration) {
        let due = self.now() + span;
        poll_fn(|_| if self.now() >= due { Poll::Ready(()) } else { Poll::Pending }).await;
    }

    fn random(&self) -> u64 {
        self.truth.borrow_mut().rng.u64(..)
    }
}

impl Machines for Cluster {
    fn placements(&self) -> BTreeMap<u32, Vec<Node>> {
        self.truth.borrow().map.clone()
    }

    fn is_mixed(&self) -> bool {
        false
    }

    async fn probe(&self, addr: &str) -> Option<Probed> {
        let truth = self.truth.borrow();
        let Machine { seat, down: None, has_a_bad_disk, .. } = truth.machines[addr] else {
            return None;
        };
        let member = |it: &(Node, Duration)| {
            let (node, is_healthy) = (it.0.clone(), truth.is_sound(it));
            Member { node, votes: is_healthy, is_leaving: false, is_healthy }
        };
        let led = seat.filter(|seat| truth.leader(seat.0).is_some_and(|it| it.id == seat.1));
        let leads = led.map(|it| (1, truth.partitions[it.0 as usize].iter().map(member).collect()));
        let progress = [seat.map_or(0, |_| truth.now.as_secs()), 0];
        (self.blind_to.as_deref() != Some(addr)).then_some(Probed {
            seat,
            has_a_bad_disk,
            is_old: false,
            disk_bytes: 1,
            progress,
            leads,
        })
    }

    async fn replace(&self, leader: &str, old: u64, new: Node) -> Result<()> {
        self.carry(Ok(())).await?;
        self.carry(self.swap(leader, old, new)).await
    }

    async fn remove(&self, _: u32, _: Seq) -> Result<()> {
        panic!("nothing was retired")
    }
}
