//! One flipped bit in a crashed store's last record, which nothing vouches for.

use rayon::prelude::*;
use shardroot_sim::{CARRY_LIMITS, CallKind, Rig, Survival};
use shardroot_store::format::checksum;
use shardroot_store::format::record::Header;
use shardroot_store::format::sectors::{PAYLOAD, SECTOR};

use crate::node::Node;
use crate::{Context, on_commit_log, put_in, roomy_options};

#[test]
fn a_flipped_bit_far_into_the_list_of_a_wide_commits_shards_is_mended() {
    let mut rig = Rig::opened(1, roomy_options(300, 0));
    let (_, calls) = rig.process.trace(|| rig.commit(put_in(0..250)).unwrap().unwrap());
    let last = calls.iter().rfind(|call| on_commit_log(call, CallKind::Write)).unwrap();
    let head = rig.store().head();
    rig.power_loss(Survival::Nothing);
    rig.disk().flip_bit(&last.path, last.range.start + 6000, 0);
    rig.recover();
    assert_eq!(rig.store().head(), head);
}

/// Its list names shard 0 by a zero byte for each operation, so whole sectors of it are blank.
#[test]
fn a_flipped_bit_in_a_long_commit_to_shard_0_is_mended() {
    for (carry_limit, offset) in [(0, 70), (0, 5000), (1 << 20, 5000)] {
        let _context = Context(format!("carry limit {carry_limit}, byte {offset}"));
        let mut rig = Rig::opened(1, roomy_options(6, carry_limit));
        let commit = (0..6000).fold(put_in([1]), |commit, key| commit.put(0, key.to_string(), ""));
        let (_, calls) = rig.process.trace(|| rig.commit(commit).unwrap().unwrap());
        let last = calls.iter().rfind(|call| on_commit_log(call, CallKind::Write)).unwrap();
        let head = rig.store().head();
        rig.power_loss(Survival::Nothing);
        rig.disk().flip_bit(&last.path, last.range.start + offset, 0);
        rig.recover();
        assert_eq!(rig.store().head(), head);
    }
}

/// The header is forged, since a tear comes within one bit of its checksum only by rare chance.
#[test]
fn a_torn_record_that_is_one_bit_from_its_checksum_is_dropped() {
    let node = Node::new(roomy_options(6, 0));
    let overview = node.observer().snapshot().unwrap().catalog().overview.clone();
    let commit = (0..6000).fold(put_in([0]), |commit, key| commit.put(1, key.to_string(), ""));
    let (_, calls) = node.process.trace(|| node.store.commit(commit).unwrap());
    let last = calls.iter().rfind(|call| on_commit_log(call, CallKind::Write)).unwrap();
    let (disk, place) = (node.machine.disk().copy(), overview.position.end);
    let mut bytes = disk.read(&last.path).unwrap();
    let mut header = Header::decode(&bytes, overview.salt, place).unwrap();
    bytes[1024..1536].fill(0);
    let record = Vec::from_iter(bytes.chunks(SECTOR).flat_map(|sector| sector[..PAYLOAD].to_vec()));
    header.body_checksum = checksum(&record[Header::SIZE..][..header.body_length as usize]);
    bytes[..Header::SIZE].copy_from_slice(&header.encode(overview.salt, place));
    bytes[5000] ^= 1;
    disk.write(&last.path, &bytes);
    crate::marks::unmark(&disk);
    assert_eq!(Node::on(disk, roomy_options(6, 0), None).store.head().seq, 0);
}

#[test]
fn a_flipped_bit_in_the_last_record_is_mended_for_good() {
    for (carry_limit, len) in CARRY_LIMITS.into_iter().flat_map(|it| [(it, 10), (it, 20_000)]) {
        let mut rig = Rig::opened(1, roomy_options(6, carry_limit));
        rig.save(3);
        let commit = put_in([1, 2]).put(3, "long", vec![7; len]);
        let (_, calls) = rig.process.trace(|| rig.commit(commit).unwrap().unwrap());
        let last = calls.iter().rfind(|call| on_commit_log(call, CallKind::Write)).unwrap();
        let head = rig.store().head();
        rig.power_loss(Survival::Nothing);
        let offsets =
            (0..400).step_by(3).chain((400..last.range.end - last.range.start).step_by(997));
        let cases: Vec<_> = offsets.map(|offset| (offset, rig.fork())).collect();
        cases.into_par_iter().for_each(|(offset, mut rig)| {
            let _context = Context(format!("carry limit {carry_limit}, byte {offset}"));
            rig.disk().flip_bit(&last.path, last.range.start + offset, offset as u8 % 8);
            rig.recover();
            assert_eq!(rig.store().head(), head);
            // A later record vouches for it, so it must be whole on the disk by then.
            rig.save(1);
            rig.power_loss(Survival::Nothing);
            rig.recover();
        });
    }
}

#[test]
fn a_last_record_that_the_disk_has_blanked_is_not_lost() {
    let mut rig = Rig::opened(1, roomy_options(6, 0));
    let (_, calls) = rig.process.trace(|| rig.commit(put_in([1])).unwrap().unwrap());
    let last = calls.iter().rfind(|call| on_commit_log(call, CallKind::Write)).unwrap();
    rig.power_loss(Survival::Nothing);
    rig.disk().write(&last.path, &vec![0; rig.disk().size(&last.path).unwrap() as usize]);
    assert!(rig.open().expect_err("the store stepped back").to_string().contains("was saved"));
}
