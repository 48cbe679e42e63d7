//! Single rounds of a courier.

use std::time::Duration;

use futures_util::future::join;
use shardroot_groups::fleet::Carry;
use shardroot_groups::records::{Site, encode};
use shardroot_groups::{
    Ages, Courier, Fleet, Letters, Observed, Outbox, Pool, Position, Positions, Seat,
};
use shardroot_store::observer::Observer;
use shardroot_store::{Bytes, Commit, Group, Identity, Scan, Seq, Store};

use shardroot_types::{Blank, Fill, Op};

use crate::races::founded;
use crate::storm::Storm;
use crate::tenant::Tenant;

impl Storm {
    pub fn home_of(&self, name: &[u8]) -> (Store, Site, Seat) {
        let in_partition = self.partitions.iter().find_map(|partition| {
            let survey = partition.survey();
            let deed = survey.deeds().find(|it| it.value.positions.contains(Position::of(name)))?;
            Some((partition.store.clone(), survey.site, survey.seat(deed)))
        });
        in_partition.unwrap()
    }

    /// Gives "b" another partition than that of "a", which it returns.
    pub fn keep_apart(&mut self) -> usize {
        let at = self.home_of(b"a").1.partition as usize;
        if self.home_of(b"b").1.partition as usize == at {
            self.finish(async move |pool| {
                let other = u32::from(at == 0);
                pool.start(&Position::of(b"b").into(), other, Default::default()).await.unwrap();
                pool.carry_on(other).await.unwrap();
            });
        }
        at
    }

    /// The values of the group "b".
    pub fn received(&self) -> Vec<Bytes> {
        let (receiver, _, Seat { copy, .. }) = self.home_of(b"b");
        let keys = |it| receiver.scan(Scan::prefix(it, copy.group_prefix(b"b"))).unwrap().entries;
        copy.all_shards().flat_map(keys).map(|it| it.value).collect()
    }

    /// Of the letters from "a" to "b".
    pub fn run_round(&mut self) {
        let (_, site, seat) = self.home_of(b"a");
        self.finish(async move |pool| {
            let (courier, outbox) = (Courier::new(pool), Outbox::new(b"a", b"b"));
            let round = courier.begin(site, &seat, &outbox).await.unwrap();
            let letters = round.collect().await.unwrap();
            round.deliver(letters).await.ok();
        });
    }
}

/// Its letters and mark are as release 0.4.0 wrote them.
#[test]
fn an_old_letter_applies_once_before_and_after_its_mark_loses_the_names() {
    let mut storm = founded();
    let [(sender, _, seat), (receiver, _, Seat { copy, .. })] =
        [b"a", b"b"].map(|it| storm.home_of(it));
    let shard = seat.copy.first_shard;
    let own = |rest: &[u8]| seat.copy.own_key(Position::of(b"a"), b"a", rest);
    let letter = encode(&(0u64, Vec::<Bytes>::new(), Commit::new().add(0, "n", 1).ops));
    let post = |()| sender.commit(Commit::new().append(shard, own(b"ob-"), letter.clone()));
    let ids: [Seq; 2] = [(); 2].map(post).map(|it| it.unwrap().seq);
    let named = copy.own_key(Position::of(b"b"), b"b", b"ma-0");
    receiver.commit(Commit::new().put(copy.first_shard, named.clone(), encode(&ids[0]))).unwrap();

    let mut deliver = || {
        storm.run_round();
        let keys = |it| receiver.scan(Scan::prefix(it, copy.group_prefix(b"b"))).unwrap().entries;
        Vec::from_iter(copy.all_shards().flat_map(keys).map(|it| it.value))
    };
    let named = || receiver.get(copy.first_shard, named.clone()).unwrap().map(|it| it.value);
    assert_eq!(deliver(), ["1"]);
    assert_eq!(named(), Some(encode(&ids[1])), "a courier of 0.4.0 would deliver it again");

    // As if 0.4.0 had delivered both, and the sender then went back to a backup that has them.
    let marks = Scan::prefix(copy.first_shard, copy.own_key(Position::of(b"b"), b"", b"h"));
    let mark = receiver.scan(marks).unwrap().entries.remove(0).key;
    receiver.commit(Commit::new().delete(copy.first_shard, mark)).unwrap();
    sender.commit(Commit::new().delete(shard, own(b"pb-"))).unwrap();
    for commit in
        Letters::new(copy, |it| receiver.scan(it)).unname(&Positions::all(), b"a").unwrap()
    {
        receiver.commit(commit).unwrap();
    }
    assert_eq!(deliver(), ["1"]);
    assert_eq!(named(), None);
}

#[test]
fn no_letter_passes_one_that_a_full_disk_has_refused() {
    let (mut storm, tenant) = (founded(), Tenant::new("a".into()));
    let [(sender, _, seat), (receiver, site, Seat { copy, .. })] =
        [b"a", b"b"].map(|it| storm.home_of(it));
    for letter in
        [Commit::new().put(0, "large", vec![1; 100_000]), Commit::new().delete(0, "other")]
    {
        tenant.send(&sender, &seat, Commit::new().send(Group::new("b"), letter.ops)).unwrap();
    }
    let keys = |it| receiver.scan(Scan::prefix(it, copy.group_prefix(b"b"))).unwrap().entries;
    let counts = [true, false].map(|is_full| {
        storm.partitions[site.partition as usize].fill(is_full);
        storm.world.run_for(Duration::from_secs(if is_full { 0 } else { 10 }));
        storm.run_round();
        copy.all_shards().flat_map(keys).count()
    });
    assert_eq!(counts, [0, 1]);
}

#[test]
fn an_erased_groups_letters_leave_the_files_when_they_go() {
    let (mut storm, outbox) = (founded(), Outbox::new(b"a", b"b"));
    let (sender, site, seat) = storm.home_of(b"a");
    let letter = Commit::new().send(Group::new("b"), Commit::new().put(0, "k", "v").ops);
    Tenant::new("a".into()).send(&sender, &seat, letter).unwrap();
    storm.run_round();
    let letters = Letters::new(seat.copy, |it| sender.scan(it));
    sender.commit(letters.condemn(&outbox).unwrap().unwrap()).unwrap();
    storm.partitions.iter_mut().for_each(|it| it.back_up());
    storm.finish(async move |pool| {
        let courier = Courier::new(Pool(pool.0.clone()));
        for _ in 0..2 {
            assert!(pool.dropped(site).await.unwrap().is_empty());
            pool.0.sleep(Duration::from_secs(200)).await;
            let round = courier.begin(site, &seat, &outbox).await.unwrap();
            let letters = round.collect().await.unwrap();
            round.deliver(letters).await.unwrap();
        }
        assert_eq!(pool.dropped(site).await.unwrap()[0].1.value.first_shard, seat.copy.first_shard);
    });
    assert_eq!(letters.outboxes_of(b"a").unwrap(), []);
}

/// The sender's name is used again, and only the courier of its new letters runs.
#[test]
fn a_receiver_that_goes_back_gets_an_erased_senders_letters_before_its_later_ones() {
    let (mut storm, outbox) = (founded(), Outbox::new(b"a", b"b"));
    storm.keep_apart();
    let ((sender, _, seat), to) = (storm.home_of(b"a"), storm.home_of(b"b").1.partition as usize);
    storm.partitions[to].back_up();
    let send = |text: &'static str| {
        let letter = Commit::new().send(Group::new("b"), Commit::new().append(0, "m", text).ops);
        Tenant::new("a".into()).send(&sender, &seat, letter).unwrap();
    };
    ["1", "2"].into_iter().for_each(send);
    storm.run_round();
    let letters = Letters::new(seat.copy, |it| sender.scan(it));
    sender.commit(letters.disown(&outbox).unwrap().unwrap().0).unwrap();
    storm.run_round();
    assert_eq!(letters.outboxes_of(b"a").unwrap(), [outbox.disowned()]);

    storm.partitions[to].restore();
    storm.finish(async |pool| drop(pool.reconcile_all(false).await.unwrap()));
    send("3");
    (0..2).for_each(|_| storm.run_round());
    let (receiver, _, Seat { copy, .. }) = storm.home_of(b"b");
    let keys = |it| receiver.scan(Scan::prefix(it, copy.group_prefix(b"b"))).unwrap().entries;
    assert_eq!(
        Vec::from_iter(copy.all_shards().flat_map(keys).map(|it| it.value)),
        ["1", "2", "3"]
    );
}

#[test]
fn they_go_in_the_first_search_that_could_know_them_secured() {
    let (mut storm, outbox) = (founded(), Outbox::new(b"a", b"b"));
    let (sender, site, seat) = storm.home_of(b"a");
    let letter = Commit::new().send(Group::new("b"), Commit::new().put(0, "k", "v").ops);
    Tenant::new("a".into()).send(&sender, &seat, letter).unwrap();
    storm.run_round();
    let (store, copy) = (sender.clone(), seat.copy);
    storm.partitions.iter_mut().for_each(|it| it.back_up());
    let condemn = Letters::new(copy, |it| store.scan(it)).condemn(&outbox).unwrap().unwrap();
    storm.finish(async move |pool| {
        let courier = Courier::new(Pool(pool.0.clone()));
        let begin = async || {
            let round = courier.begin(site, &seat, &outbox).await.unwrap();
            let letters = round.collect().await.unwrap();
            move || round.deliver(letters)
        };
        (begin().await)().await.unwrap();
        pool.0.sleep(Duration::from_secs(400)).await;
        // This one asks the receiver, as another outbox's would, and can delete nothing.
        let outdated = begin().await;
        pool.commit(site, condemn, Carry::Nothing).await.unwrap();
        let urgent = begin().await;
        join(outdated(), urgent()).await.1.unwrap();
    });
    assert_eq!(Letters::new(copy, |it| sender.scan(it)).outboxes_of(b"a").unwrap(), []);
}

/// A leader writes two commits that its successor lacks. That saves the first one's retry and two later
/// ones, and is lost. A recovery then brings the first leader's back.
#[test]
fn a_recovery_delivers_the_letters_that_it_revives_unless_their_retries_have_come() {
    let (mut storm, tenant) = (founded(), Tenant::new("a".into()));
    let at = storm.keep_apart();
    let since = Some(storm.partitions[at].store.head().seq);
    let send = |storm: &Storm, number: u64| {
        let (store, _, seat) = storm.home_of(b"a");
        let id = Some(Identity { since, born: Some(store.fence()), ..Identity::new("c", number) });
        let letter = Commit::new().add(0, "n", number as i64).ops;
        let commit = Commit { id, ..Commit::new() }.send(Group::new("b"), letter);
        tenant.send(&store, &seat, commit).unwrap();
    };
    let shared = storm.partitions[at].saved().0;
    [1, 10].into_iter().for_each(|number| send(&storm, number));
    storm.partitions[at].back_up();

    storm.partitions[at].go_back_to(shared);
    [1, 100, 1000].into_iter().for_each(|number| send(&storm, number));
    storm.run_round();

    storm.partitions[at].restore();
    storm.finish(async |pool| drop(pool.reconcile_all(false).await.unwrap()));
    storm.run_round();
    let (receiver, _, Seat { copy, .. }) = storm.home_of(b"b");
    let keys = |it| receiver.scan(Scan::prefix(it, copy.group_prefix(b"b"))).unwrap().entries;
    assert_eq!(Vec::from_iter(copy.all_shards().flat_map(keys).map(|it| it.value)), ["1111"]);
}

#[test]
fn after_a_revival_a_directory_shows_no_letter_as_arrived_until_its_receiver_was_asked() {
    let mut storm = founded();
    storm.keep_apart();
    let ((sender, _, seat), to) = (storm.home_of(b"a"), storm.home_of(b"b").1.partition as usize);
    storm.partitions[to].back_up();
    let letter = Commit::new().send(Group::new("b"), Commit::new().put(0, "k", "v").ops);
    Tenant::new("a".into()).send(&sender, &seat, letter).unwrap();
    let has_come = || {
        let snapshot = Observer::of_saved(&sender, Default::default()).unwrap().snapshot().unwrap();
        let groups = Observed::new(snapshot, false).unwrap();
        groups.has_delivered(&Outbox::new(b"a", b"b"), Seq::MAX).unwrap()
    };
    storm.run_round();
    // The receiver loses the letter only the first time.
    for _ in 0..2 {
        storm.partitions[to].restore();
        storm.finish(async |pool| drop(pool.reconcile_all(false).await.unwrap()));
        assert!(!has_come());
        storm.run_round();
        assert!(has_come());
        storm.partitions[to].back_up();
    }
}

#[test]
fn a_stub_goes_after_a_week_though_no_letter_follows() {
    let mut storm = founded();
    let [(sender, _, seat), (receiver, _, Seat { copy, .. })] =
        [b"a", b"b"].map(|it| storm.home_of(it));
    let send = |number| {
        let commit =
            Commit::new().id("c", number).send(Group::new("b"), Commit::new().add(0, "n", 1).ops);
        Tenant::new("a".into()).send(&sender, &seat, commit).unwrap();
        storm.run_round();
        receiver.head().seq
    };
    let [old, _] = [1, 2].map(send);
    let ages = Ages::sample(|age| if age < Duration::from_secs(8 * 24 * 3600) { old } else { 0 });
    let letters = Letters::new(copy, |it| receiver.scan(it));
    let next = || {
        letters.next_old_stubs(&Positions::all(), &ages, (&mut Bytes::new(), &mut 1000)).unwrap()
    };
    let stubs = Scan::prefix(copy.first_shard, copy.own_key(Position::of(b"b"), b"", b"n"));
    let count = || receiver.scan(stubs.clone()).unwrap().entries.len();
    assert_eq!(count(), 2);
    receiver.commit(Commit::new().op(next().unwrap())).unwrap();
    assert_eq!((count(), next()), (1, None));
}

#[test]
fn letters_that_go_together_keep_their_order_around_one_that_cannot_apply() {
    let (mut storm, tenant) = (founded(), Tenant::new("a".into()));
    storm.keep_apart();
    let [(sender, _, seat), (receiver, _, Seat { copy, .. })] =
        [b"a", b"b"].map(|it| storm.home_of(it));
    for number in 0..60 {
        let letter = Commit::new().append(0, "m/", number.to_string()).put(0, "text", "no number");
        let letter = if number == 12 { letter.add(0, "text", 1) } else { letter };
        tenant.send(&sender, &seat, Commit::new().send(Group::new("b"), letter.ops)).unwrap();
    }
    storm.run_round();
    let keys = |it| receiver.scan(Scan::prefix(it, copy.group_prefix(b"b"))).unwrap().entries;
    let values = Vec::from_iter(copy.all_shards().flat_map(keys).map(|it| it.value));
    let [messages @ .., _text, aside] = &values[..] else { panic!("{values:?}") };
    assert_eq!(messages, Vec::from_iter((0..60).filter(|it| *it != 12).map(|it| it.to_string())));
    assert!(aside.starts_with(b"from \"a\""), "{aside:?}");
}

/// An append to `0/`, and so many more that each go after a key with the last one's number.
pub fn chain_of_appends(links: u32) -> Commit {
    let link = |chain: Commit, n: u32| {
        let (key, blanks) =
            (format!("{n}/").into(), [Blank::of_key(2, Fill::Number(2 * n - 2))].into());
        chain.op(Op::PutWith { shard: 0, key, value: Bytes::new(), blanks }).append(
            0,
            format!("{n}/"),
            "",
        )
    };
    (1..=links).fold(Commit::new().append(0, "0/", ""), link)
}

/// Bug 1763. With the imported key, the longer chain is invalid.
#[test]
fn a_letter_that_is_invalid_at_its_receiver_is_set_aside() {
    for (links, is_applied) in [(3, true), (4, false)] {
        let (mut storm, tenant) = (founded(), Tenant::new("a".into()));
        let [(sender, _, seat), (receiver, _, theirs)] = [b"a", b"b"].map(|it| storm.home_of(it));
        let imported = Commit::new().put(0, format!("0/{:020}", 1_700_000_000_000u64), "");
        Tenant::new("b".into()).send(&receiver, &theirs, imported).unwrap();
        for letter in [chain_of_appends(links), Commit::new().put(0, "z", "later")] {
            tenant.send(&sender, &seat, Commit::new().send(Group::new("b"), letter.ops)).unwrap();
        }
        storm.run_round();
        let values = storm.received();
        assert_eq!(values.last().unwrap(), "later");
        assert_eq!(values.len(), if is_applied { 3 + 2 * links as usize } else { 3 });
    }
}
