//! What must hold after every step.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use shardroot_groups::records::{self, Site, Stage, State, Survey};
use shardroot_groups::{Host, Listing, Positions, Seat};
use shardroot_store::observer::Origin;
use shardroot_store::timers::index;
use shardroot_store::{Bytes, DEEDS_SHARD, Scan, Seq};

use crate::partition::{FILLER, Partition};
use crate::storm::Storm;

/// What the checks remember.
#[derive(Default)]
pub struct Seen {
    pub is_founded: bool,
    /// A test has spoiled one.
    pub expects_a_wrong_copy: bool,
    /// Whether each move was taken, by its target's partition and epoch.
    outcomes: HashMap<(u32, u64, Bytes), bool>,
    /// Each part's last state, by its partition and key.
    states: HashMap<(u32, Bytes), State>,
    /// By tenant.
    revived: HashMap<usize, Seq>,
    /// By the `seq` of each revival, all stores as they were when it began.
    leaps: BTreeMap<Seq, Vec<Site>>,
}

impl Storm {
    pub fn surveys(&self) -> Vec<Survey> {
        self.partitions.iter().map(Partition::survey).collect()
    }

    pub fn is_calm(&self) -> bool {
        self.surveys().iter().all(|it| it.hold.is_none() && it.deeds().count() == it.parts.len())
    }

    pub fn is_only_lingering(&self) -> bool {
        let is_settled = |survey: &Survey| {
            let is_done = |state: &State| matches!(state, State::Owned | State::Left(_));
            survey.unsettled().is_empty() && survey.parts.iter().all(|it| is_done(&it.value.state))
        };
        !self.is_calm() && self.surveys().iter().all(is_settled)
    }

    pub fn check(&mut self) {
        let (surveys, mut served, mut whole) =
            (self.surveys(), Positions::default(), Positions::default());
        for survey in &surveys {
            for deed in survey.deeds() {
                assert!(!served.overlaps(&deed.value.positions), "two owners: {surveys:#?}");
                served.add(&deed.value.positions);
            }
            survey
                .parts
                .iter()
                .filter(|it| it.tenure().is_some())
                .for_each(|it| whole.add(&it.value.positions));
        }
        assert!(
            !self.seen.is_founded || whole == Positions::all(),
            "no whole copy is left: {surveys:#?}"
        );
        self.check_listings(&surveys);
        self.check_outcomes();
        self.check_steering(&surveys);
        self.note_changes(&surveys);
        self.note_leaps();
        for tenant in 0..self.tenants.len() {
            let position = self.tenants[tenant].position;
            let deeds = surveys.iter().flat_map(|it| it.deeds().map(|deed| (it.site, deed)));
            let Some((site, deed)) =
                deeds.into_iter().find(|it| it.1.value.positions.contains(position))
            else {
                continue;
            };
            if self.routes[tenant]
                .last()
                .is_none_or(|it| (it.0, it.1.tenure) != (site, deed.version))
            {
                self.check_new_owner(
                    tenant,
                    (site, surveys[site.partition as usize].seat(deed)),
                    deed.value.revived,
                );
            }
        }
    }

    /// No later revival can pass one that every store has lost to a restore. See
    /// `journal/testing/limits.md`.
    fn note_leaps(&mut self) {
        let stores = || self.partitions.iter().chain([&self.catalogue]);
        let records = stores().filter_map(|it| it.store.get(DEEDS_SHARD, "pool/revived").unwrap());
        let known = records.map(|it| records::decode(&it.value).unwrap()).max().unwrap_or(0);
        let sites = Vec::from_iter(stores().map(Partition::site));
        for tenant in &mut self.tenants {
            if let Some((&leap, then)) = self.seen.leaps.range(..tenant.last_seq).next_back()
                && leap > known
                && then.iter().all(|it| !sites.contains(it))
            {
                tenant.last_seq = known;
            }
        }
        self.seen.leaps.entry(known).or_insert(sites);
    }

    /// At the end, every group is served with all its keys, and no store has any other.
    pub fn check_all(&mut self) {
        self.check();
        let mut keys = if self.mail.is_some() { self.finish_mail() } else { 0 };
        for (tenant, routes) in self.tenants.iter().zip(&self.routes) {
            let (site, seat) = routes.last().unwrap();
            let found = tenant.read(&self.partitions[site.partition as usize].store, seat).unwrap();
            assert!(found == *tenant.truth(), "the owner lacks a saved commit");
            keys += found.len();
        }
        let count = |partition @ Partition { store, .. }: &Partition| -> usize {
            // The index of a copy's timers goes with that copy.
            let copies = Vec::from_iter(partition.survey().parts.iter().map(|it| it.value.copy));
            let is_index = |shard, key: &Bytes| {
                let mut owners = copies.iter().filter(|it| it.all_shards().contains(&shard));
                owners.any(|it| (index::flag(it.number)..index::end(it.number)).contains(key))
            };
            (1..store.shards())
                .map(|shard| {
                    store
                        .scan(Scan::all(shard))
                        .unwrap()
                        .entries
                        .iter()
                        .filter(|it| {
                            !it.key.starts_with(FILLER.as_bytes()) && !is_index(shard, &it.key)
                        })
                        .count()
                })
                .sum()
        };
        assert_eq!(self.partitions.iter().map(count).sum::<usize>(), keys, "keys were left behind");
    }

    fn check_new_owner(&mut self, index: usize, (site, seat): (Site, Seat), revived: Seq) {
        let (tenant, store) =
            (&mut self.tenants[index], &self.partitions[site.partition as usize].store);
        let (found, length) = (tenant.read(store, &seat).unwrap(), tenant.history.len());
        let is_revived =
            self.seen.revived.insert(index, revived).is_some_and(|last| last != revived);
        self.mail.iter_mut().filter(|_| is_revived).for_each(|it| it.note_revival(index));
        let kept = tenant
            .history
            .iter()
            .rposition(|it| *it == found)
            .expect("the owner has keys that never were");
        if tenant.holder.is_none() {
            assert!(kept >= tenant.backed_up, "a recovery has lost what a backup had");
            assert!(is_revived || kept + 1 == length, "commits were lost, and no caller can tell");
            tenant.history.truncate(kept + 1);
            tenant.sent.clear();
        }
        assert_eq!(kept + 1, tenant.history.len(), "the owner lacks a saved commit");
        assert!(seat.tenure > tenant.last_seq, "a seq went back");
        (tenant.holder, tenant.last_seq) = (Some(site.partition), seat.tenure);

        let (ages, now, mut has_aged) =
            (Host::ages(store, seat.copy).unwrap(), self.world.now(), false);
        for (_, version) in found.values() {
            assert!(seat.tenure > *version, "a seq went back below a key that was kept");
            let (counted, real) = (ages.of(*version), now - tenant.written[version]);
            assert!(
                counted <= real + Duration::from_secs(1),
                "a key of {real:?} counts as {counted:?}"
            );
            has_aged |=
                counted > Duration::from_secs(10) && self.routes[index].last().unwrap().0 != site;
        }
        self.routes[index].push((site, seat));
        for (what, _) in
            [("aged", has_aged), ("revived", is_revived), ("rolled back", kept + 1 < length)]
                .into_iter()
                .filter(|it| it.1)
        {
            self.count(what);
        }
    }

    /// A catalogue that has heard from every store lists each copy that was made since.
    fn check_listings(&self, surveys: &[Survey]) {
        let record =
            |key: String| self.catalogue.store.get(DEEDS_SHARD, key).unwrap().map(|it| it.value);
        let counted =
            record("pool/census".into()).map(|it| records::decode::<Origin>(&it).unwrap());
        for survey in surveys.iter().filter(|_| counted == Some(self.catalogue.site().origin)) {
            let listing: Listing =
                records::decode(&record(format!("pool/store/{}", survey.site.partition)).unwrap())
                    .unwrap();
            let listed = Positions::from_iter(
                listing.booked.iter().map(|it| &it.positions).chain([&listing.holds]),
            );
            for part in survey.parts.iter().filter(|it| !survey.is_stale(&it.value)) {
                assert!(
                    listed.covers(&part.value.positions),
                    "a copy is not listed: {part:?}, {listing:?}"
                );
            }
        }
    }

    fn check_outcomes(&mut self) {
        let mut news = Vec::new();
        for partition in &self.partitions {
            for item in partition.store.scan(Scan::prefix(DEEDS_SHARD, "m/")).unwrap().entries {
                let key = (partition.number, partition.site().origin.epoch, item.key);
                let outcome = match records::decode(&item.value).unwrap() {
                    Stage::Copying(_) => None,
                    Stage::Taken(_) => Some(true),
                    Stage::Cancelled(why) => {
                        let is_wrong = why.contains("differs") && !self.seen.expects_a_wrong_copy;
                        assert!(!is_wrong, "a mover made a wrong copy: {why}");
                        Some(false)
                    }
                };
                match (self.seen.outcomes.get(&key), outcome) {
                    (Some(&before), _) => {
                        assert_eq!(Some(before), outcome, "a move has two outcomes")
                    }
                    (None, Some(is_taken)) => {
                        self.seen.outcomes.insert(key, is_taken);
                        news.push(if is_taken { "taken" } else { "cancelled" });
                    }
                    (None, None) => {}
                }
            }
        }
        news.into_iter().for_each(|what| self.count(what));
    }

    fn note_changes(&mut self, surveys: &[Survey]) {
        let parts = surveys
            .iter()
            .flat_map(|it| it.parts.iter().map(|part| (it.site.partition, &part.value)));
        let states =
            parts.map(|(partition, part)| ((partition, part.key()), part.state.clone())).collect();
        for (key, before) in std::mem::replace(&mut self.seen.states, states) {
            match (before, self.seen.states.get(&key)) {
                (State::Sealed(_), Some(State::Owned)) => self.count("thawed"),
                (State::Sealed(_), None) => self.count("dropped"),
                (State::Owned | State::Sealed(_), Some(State::Left(_))) => self.count("left"),
                _ => {}
            }
        }
    }
}
