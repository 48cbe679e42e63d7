//! A directory that is behind its partition, or ahead of it, beside that partition's backups.

use std::sync::{Arc, mpsc};

use parking_lot::Mutex;
use shardroot_backup::{Place, Scope, Work, backup};
use shardroot_store::env::Env;
use shardroot_store::observer::{Cursor, Snapshot};
use shardroot_store::{Event, LogEntry, Options, Store, image};

use crate::faulty::{hooked, plain};
use crate::lines::back_up;
use crate::support::{Subject, assert_invalid};

#[test]
fn a_directory_that_stands_still_is_refused_though_the_place_goes_on() {
    let (mut subject, objects) = (Subject::new(1, 2), Arc::default());
    let behind = subject.path("behind");
    subject.work(3);
    image::copy(&image::Source::new(subject.snapshot()), &Env::os(&behind), &[]).unwrap();
    let (subject, schedule) = (Mutex::new(subject), plain(&objects));
    let place = hooked(&objects, move |request| {
        let mut subject = subject.lock();
        subject.work(1);
        subject.backup(&schedule);
        request < 16
    });
    assert_invalid(back_up(&behind, &place, false), " at 3");
}

#[test]
fn commits_that_a_partition_may_never_save_do_not_join_its_backups() {
    let mut subject = Subject::new(1, 2);
    let (place, replica) = (subject.folder(), subject.path("replica"));
    subject.work(3);
    image::copy(&image::Source::new(subject.snapshot()), &Env::os(&replica), &[]).unwrap();
    let (sender, events) = mpsc::channel();
    let listener = move |event| _ = sender.send(event);
    let (store, log) =
        Store::open_replica(Env::os(&replica), Options::default(), listener).unwrap();
    back_up(&replica, &place, false).unwrap();
    subject.work(1);
    let mut feed = subject.snapshot().feed(Cursor::at(store.info(), 3), &[]).unwrap();
    let (batch, index) =
        (feed.next_batch().unwrap().unwrap().1.encode(), log.bounds().last_index + 1);
    log.append(vec![LogEntry { index, term: 1, note: None, batch }]);
    events
        .iter()
        .find(|it| matches!(it, Event::Durable { index: at, .. } if *at == index))
        .unwrap();
    store.close().unwrap();

    let durable = |place: &Place, take_over| {
        let snapshot = Snapshot::durable(Env::os(&replica), Default::default()).unwrap();
        backup(snapshot, place, Scope { take_over, ..Scope::default() }, &Work::default())
    };
    assert_invalid(durable(&place, false), "may never save");
    let own = Place::create(subject.path("own").to_str().unwrap()).unwrap();
    for (place, take_over) in [(&own, false), (&own, false), (&place, true)] {
        assert_eq!(durable(place, take_over).unwrap().head.seq, 4);
    }
}
