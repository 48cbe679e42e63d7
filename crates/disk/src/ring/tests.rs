use std::path::Path;
use std::sync::Arc;

use super::forbid::forbid;
use super::*;
use crate::disk::{Files, OsDisk, Way};
use crate::names::{Dir, Name};

/// Not a whole number of pages.
const LEN: u64 = 300_001;

fn table(id: u64) -> Name {
    Name::Table { shard: 0, id }
}

fn bytes(id: u64, range: std::ops::Range<u64>) -> Vec<u8> {
    range.map(|at| (at % 251 + id) as u8).collect()
}

/// Makes many reads at once, on a thread that has been `restricted`.
fn read_many(dir: &Path, restricted: fn()) {
    let files = Arc::new(Files::new(Arc::new(OsDisk::new(dir)), 4096));
    std::fs::create_dir(dir.join(Dir::Tables.path())).unwrap();
    (0..8).for_each(|id| std::fs::write(dir.join(table(id).path()), bytes(id, 0..LEN)).unwrap());
    let read = move || {
        restricted();
        for (way, is_bound) in [(Way::Direct, true), (Way::Buffered, false)] {
            let (mut ring, mut done) =
                (Ring::new(Kit::new(files.disk().queue(is_bound), 300)), vec![]);
            for n in 0..300 {
                let (files, id, start) = (files.clone(), n % 9, n * 1003);
                assert!(ring.has_room());
                let first = ring.start(move || {
                    let fetch = |wanted| files.fetch(table(id), wanted, start..start + 9000, way);
                    // The second is at hand, and the third is not.
                    for wanted in [start..start + 104, start + 8000..start + 9000, 0..70_000] {
                        let is_there = id < 8 && wanted.end <= LEN;
                        assert_eq!(
                            fetch(wanted.clone()),
                            is_there.then(|| bytes(id, wanted).into())
                        );
                    }
                    n
                });
                assert_eq!(first, None);
            }
            assert!(!ring.has_room());
            assert!((0..2).any(|_| !files.reads.have_returned()), "a hang would not show");
            while ring.waiting() > 0 {
                ring.turn(Duration::from_millis(10), &mut done);
            }
            done.sort_unstable();
            assert!(done.into_iter().eq(0..300));
            assert!((0..2).all(|_| files.reads.have_returned()));
        }
        assert_eq!(files.fetch(table(0), 0..1, 0..1, Way::Direct), None, "it is off the ring");
    };
    std::thread::scope(|scope| drop(scope.spawn(read)));
}

#[test]
fn suspended_reads_get_their_own_bytes() {
    read_many(tempfile::tempdir().unwrap().path(), || {});
    read_many(tempfile::tempdir_in("/dev/shm").unwrap().path(), || {});
}

#[test]
fn a_crowd_of_suspended_reads_gets_half_of_the_caches_descriptors() {
    let dir = tempfile::tempdir().unwrap();
    let files = Arc::new(Files::new(Arc::new(OsDisk::new(dir.path())), 256));
    std::fs::create_dir(dir.path().join(Dir::Tables.path())).unwrap();
    let (mut ring, mut done) = (Ring::new(Kit::new(files.disk().queue(false), 200)), vec![]);
    for id in 0..200 {
        std::fs::write(dir.path().join(table(id).path()), "x").unwrap();
        let files = files.clone();
        assert!(ring.has_room());
        done.extend(ring.start(move || files.fetch(table(id), 0..1, 0..1, Way::Direct)));
    }
    while ring.waiting() > 0 {
        ring.turn(Duration::from_millis(10), &mut done);
    }
    assert_eq!(done.iter().flatten().count(), 256 / 8 + 256 / 2);
}

#[test]
fn suspended_reads_keep_few_files_open_beyond_the_cache() {
    let dir = tempfile::tempdir().unwrap();
    let files = Arc::new(Files::new(Arc::new(OsDisk::new(dir.path())), 4));
    std::fs::create_dir(dir.path().join(Dir::Tables.path())).unwrap();
    let reads = (0..40).map(|id| {
        std::fs::write(dir.path().join(table(id).path()), "x").unwrap();
        let files = files.clone();
        move || files.fetch(table(id), 0..1, 0..1, Way::Direct)
    });
    let mut served = 0;
    files.run_on_ring(reads, |read| served += usize::from(read.is_some()));
    assert_eq!(served, 16);
}

#[test]
fn reads_work_where_io_uring_or_direct_reads_are_forbidden() {
    let restrictions: [fn(); _] = [
        || forbid(libc::SYS_io_uring_setup, None, libc::EPERM),
        || forbid(libc::SYS_io_uring_enter, None, libc::ENOSYS),
        || forbid(libc::SYS_openat2, None, libc::ENOSYS),
        || forbid(libc::SYS_fcntl, Some(libc::F_SETFL), libc::EINVAL),
        // Nor is there a thread to be had.
        || {
            let calls = [libc::SYS_io_uring_setup, libc::SYS_clone, libc::SYS_clone3];
            calls.into_iter().for_each(|call| forbid(call, None, libc::EAGAIN));
        },
    ];
    for restricted in restrictions {
        read_many(tempfile::tempdir().unwrap().path(), restricted);
    }
}
