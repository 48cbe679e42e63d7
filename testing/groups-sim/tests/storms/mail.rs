//! Letters between the tenants. They arrive in a lane that nothing else uses.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use shardroot_groups::fleet::Carry;
use shardroot_groups::records::Part;
use shardroot_groups::{
    Courier, Filed, Finder, Letters, Outbox, Pool, Position, Positions, Translator, Wanted,
};
use shardroot_store::{Answer, Commit, CommitError, Group, Read, Scan};

use crate::network::Network;
use crate::partition::Partition;
use crate::storm::Storm;
use crate::tenant::Tenant;

pub struct Mail {
    /// Rivals, each with its own knowledge of routes.
    couriers: [Rc<Courier<Network>>; 2],
    /// By sender and receiver: each letter's number, and whether it must arrive.
    sent: BTreeMap<(usize, usize), BTreeMap<u64, bool>>,
    count: u64,
    has_restores: bool,
    pub has_erasures: bool,
    rng: Rng,
}

/// One in so many letters cannot apply.
const UNFIT: u64 = 7;

impl Mail {
    pub fn new(network: &Network, seed: u64) -> Self {
        let couriers = [(); 2].map(|()| Rc::new(Courier::new(Pool(network.clone()))));
        Self {
            couriers,
            sent: BTreeMap::new(),
            count: 0,
            has_restores: false,
            has_erasures: false,
            rng: Rng::with_seed(!seed),
        }
    }

    pub fn note_restore(&mut self) {
        self.has_restores = true;
    }

    /// Any letter of this `tenant` so far may be undone. Those to it must still arrive.
    pub fn note_revival(&mut self, tenant: usize) {
        let own = self.sent.range_mut((tenant, 0)..(tenant + 1, 0));
        own.flat_map(|it| it.1.values_mut()).for_each(|must| *must = false);
    }
}

impl Storm {
    pub fn stir_mail(&mut self) {
        let Some(mail) = &mut self.mail else { return };
        let [from, to] = [(); 2].map(|()| mail.rng.usize(..self.tenants.len()));
        let outbox = Outbox::new(&self.tenants[from].group.name, &self.tenants[to].group.name);
        match mail.rng.u8(..8) {
            0 => self.post(from, to),
            1..4 => self.start_courier(&outbox),
            4 if mail.has_erasures => self.start_courier(&outbox.disowned()),
            5 if mail.has_erasures => self.disown(from, &outbox),
            _ => {}
        }
    }

    /// As an erasure of the sender does. Its commit may be late, or lost.
    fn disown(&mut self, from: usize, outbox: &Outbox) {
        let (site, seat) = self.routes[from].last().unwrap().clone();
        let store = self.partitions[site.partition as usize].store.clone();
        if let Ok(Some((commit, _))) = Letters::new(seat.copy, |it| store.scan(it)).disown(outbox) {
            self.count("disowned");
            let commit = commit.under(seat.deed, seat.tenure);
            self.command(async move |pool| drop(pool.commit(site, commit, Carry::Nothing).await));
        }
    }

    fn post(&mut self, from: usize, to: usize) {
        let (mail, (site, seat)) = (self.mail.as_mut().unwrap(), self.routes[from].last().unwrap());
        let partition = &mut self.partitions[site.partition as usize];
        if partition.site() != *site {
            return;
        }
        mail.count += 1;
        let mut receiver = Group::new(self.tenants[to].group.name.clone());
        let lane = receiver.lane("mail");
        let mut letter = Commit::new().append(lane, "", format!("<{from} {}>", mail.count));
        if mail.count.is_multiple_of(UNFIT) {
            letter = letter.put(lane, "text", "x").add(lane, "text", 1);
        }
        let must_arrive = match self.tenants[from].send(
            &partition.store,
            seat,
            Commit::new().send(receiver, letter.ops),
        ) {
            Ok(_) => true,
            Err(CommitError::Unknown(..)) => {
                partition.crash();
                false
            }
            Err(CommitError::Refused(..)) => return,
            Err(error) => panic!("{error}"),
        };
        mail.sent.entry((from, to)).or_default().insert(mail.count, must_arrive);
    }

    fn start_courier(&mut self, outbox: &Outbox) {
        let (mail, outbox) = (self.mail.as_mut().unwrap(), outbox.clone());
        let from = self.tenants.iter().position(|it| outbox.is_from(&it.group.name)).unwrap();
        let (site, seat) = self.routes[from].last().unwrap().clone();
        let courier = mail.rng.choice(&mail.couriers).unwrap().clone();
        self.command(async move |_| {
            let round = async {
                let round = courier.begin(site, &seat, &outbox).await?;
                let letters = round.collect().await?;
                round.deliver(letters).await
            };
            round.await.ok();
        });
    }

    /// Delivers what is left and checks what came. It gives how many keys that has made.
    pub fn finish_mail(&mut self) -> usize {
        let deadline = self.world.now() + Duration::from_secs(60);
        while let outboxes @ [_, ..] = &self.undelivered()[..] {
            assert!(self.world.now() < deadline, "letters are stuck: {outboxes:?}");
            self.run_couriers(outboxes);
        }
        for _ in 0..5 {
            self.partitions.iter_mut().for_each(Partition::back_up);
            self.world.run_for(Duration::from_secs(150));
            self.run_couriers(&self.outboxes());
        }
        assert_eq!(self.outboxes(), [], "letters are kept for ever");
        let (mail, mut keys) = (self.mail.take().unwrap(), 0);
        for (&(from, to), sent) in &mail.sent {
            let [came, set_aside] =
                [("mail", ""), ("", "undelivered/")].map(|it| self.numbers(from, to, it));
            assert!(
                came.iter().all(|it| it % UNFIT != 0) && set_aside.iter().all(|it| it % UNFIT == 0)
            );
            // A courier may still have a letter that its sender's restore has undone.
            assert!(mail.has_restores || came.is_sorted(), "letters came out of order");
            let mut all = [&came[..], &set_aside].concat();
            all.sort_unstable();
            assert!(all.is_sorted_by(|left, right| left < right), "a letter came twice");
            assert!(all.iter().all(|it| sent.contains_key(it)), "a refused letter came");
            assert!(sent.iter().all(|(it, must)| !must || all.contains(it)), "a letter was lost");
            came.iter().for_each(|_| self.count("delivered"));
            set_aside.iter().for_each(|_| self.count("set aside"));
            keys += all.len();
        }
        let marks = self.tenants.iter().zip(&self.routes).map(|(tenant, routes)| {
            let (site, seat) = routes.last().unwrap();
            let prefix = seat.copy.own_key(tenant.position, b"", b"h");
            let store = &self.partitions[site.partition as usize].store;
            store.scan(Scan::prefix(seat.copy.first_shard, prefix)).unwrap().entries.len()
        });
        keys + marks.sum::<usize>()
    }

    fn run_couriers(&mut self, outboxes: &[Outbox]) {
        outboxes.iter().for_each(|outbox| self.start_courier(outbox));
        self.finish(async |_| {});
    }

    /// The outboxes with letters that their receivers lack, or that their senders count as waiting.
    fn undelivered(&self) -> Vec<Outbox> {
        let letters_of = |position| {
            let at = self.tenants.iter().position(|it| it.position == position).unwrap();
            let (site, seat) = self.routes[at].last().unwrap();
            Letters::new(seat.copy, |it| self.partitions[site.partition as usize].store.scan(it))
        };
        let mut all = self.outboxes();
        all.retain(|it| {
            let [from, to] = [it.position(), Position::of(&it.to)].map(letters_of);
            from.first_waiting(it).unwrap().is_some() || !from.are_in(it, &to).unwrap()
        });
        all
    }

    fn outboxes(&self) -> Vec<Outbox> {
        let mut all = Vec::new();
        for partition in &self.partitions {
            let of_deed = |part: &Part| {
                let letters = Letters::new(part.copy, |it| partition.store.scan(it));
                let found: Vec<_> = letters.outboxes(&part.positions).map(Result::unwrap).collect();
                // The index has every outbox that has a key, and knows of each letter that waits.
                let walk = |it: &Tenant| letters.outboxes_of(&it.group.name).unwrap();
                let own = self.tenants.iter().filter(|it| part.positions.contains(it.position));
                let all = Wanted::Filed(Filed::Waiting, Positions::all().hull());
                let waiting =
                    Finder::new(all, part.positions.clone()).next(&letters, 1 << 20).unwrap();
                for outbox in own.flat_map(walk) {
                    assert!(found.contains(&outbox), "the index lacks the letters {outbox}");
                    let waits = letters.first_waiting(&outbox).unwrap().is_some();
                    let is_listed = partition.survey().listed.contains(&part.copy.number);
                    assert!(
                        !is_listed || !waits || waiting.contains(&outbox),
                        "those {outbox} wait unseen"
                    );
                }
                found
            };
            let survey = partition.survey();
            all.extend(survey.deeds().map(|it| &it.value).flat_map(of_deed));
        }
        all
    }

    /// Those of the letters from one tenant that another has in this lane, under this prefix.
    fn numbers(
        &self,
        from: usize,
        to: usize,
        (lane, prefix): (&'static str, &'static str),
    ) -> Vec<u64> {
        let (tenant, (site, seat)) = (&self.tenants[to], self.routes[to].last().unwrap());
        let mut group = tenant.group.clone();
        let mut reads = [Read::Scan(Scan::prefix(group.lane(lane), prefix))];
        Translator::default().reads((&group, tenant.position), seat.copy, &mut reads).unwrap();
        let answers = self.partitions[site.partition as usize].store.read(&reads).unwrap().answers;
        let [Answer::Page(page)] = &answers[..] else { panic!("a scan gave no page") };
        let number =
            |text: &str| text.split_once(&format!("<{from} "))?.1.split_once('>')?.0.parse().ok();
        page.entries.iter().filter_map(|it| number(str::from_utf8(&it.value).unwrap())).collect()
    }
}
