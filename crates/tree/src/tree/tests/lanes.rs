//! Scans within a lane, which sift the log's keys that are not in order.

use super::*;

/// Lane 0 has half of the writes, and the last two are no lanes.
fn prefix(lane: usize) -> String {
    match lane {
        30 => "1/group/0".into(),
        31 => "1/group!".into(),
        _ => format!("1/group/0{lane}/"),
    }
}

fn commit(rig: &mut Rig, rng: &mut fastrand::Rng, lane: impl Fn(&mut fastrand::Rng) -> usize) {
    let (seq, mut log) = (rig.last() + 1, Vec::new());
    let mut model = rig.history.last().unwrap().0.clone();
    entry::begin(&mut log, seq);
    for _ in 0..rng.usize(1..12) {
        let key = Bytes::from(format!("{}{:02}", prefix(lane(rng)), rng.u8(..60)));
        if rng.u8(..4) == 0 {
            LoggedOp::Delete { key: &key }.encode(&mut log);
            model.remove(&key);
        } else {
            let value = Bytes::from(rng.u32(..).to_string());
            LoggedOp::put(&key, &value).encode(&mut log);
            model.insert(key, Versioned { value, version: seq });
        }
    }
    entry::finish(&mut log, SHARD);
    rig.tree.append(&rig.forest, &log);
    rig.history.push((model, log));
}

fn has_order(rig: &Rig) -> bool {
    rig.tree.state.read().memtable.read().index().unwrap().need() == index::Need::Order
}

#[test]
fn scans_of_lanes_answer_as_a_map_does() {
    for seed in 0..30 {
        let (mut rig, rng) = (Rig::new(1 << 24, 1 << 20), &mut fastrand::Rng::with_seed(seed));
        let lane = |rng: &mut fastrand::Rng| if rng.bool() { 0 } else { rng.usize(..32) };
        for _ in 0..60 {
            (0..1 << rng.u32(..6)).for_each(|_| commit(&mut rig, rng, lane));
            // Some runs never scan the crowded lane, or what is no lane.
            let lanes = if seed % 3 == 0 { 0..32 } else { seed as usize % 2..30 };
            for _ in 0..rng.usize(..4) {
                let prefix = prefix(rng.usize(lanes.clone()));
                let mut scan = Scan::prefix(SHARD, prefix.clone()).limit(1 << rng.u32(..7));
                let bound = Bytes::from(format!("{prefix}{:02}", rng.u8(..60)));
                match rng.u8(..3) {
                    0 => scan.start = bound,
                    1 => scan.end = Some(bound),
                    _ => {}
                }
                rig.check(Scan { reverse: rng.bool(), ..scan }, rig.back(rng.u64(..40)));
            }
            match rng.u8(..20) {
                0 => rig.act(Action::Flush { age: rng.u64(..40) }),
                1 => rig.act(Action::RollBack { age: rng.u64(..40) }),
                2 => rig.act(Action::Reopen),
                _ => {}
            }
        }
    }
}

#[test]
fn keys_are_put_in_order_only_once_their_lane_is_crowded_or_the_backlog_is_long() {
    for (lanes, commits) in [(1..2, 10), (1..30, 50)] {
        let (mut rig, rng) = (Rig::new(1 << 24, 1 << 20), &mut fastrand::Rng::with_seed(1));
        let scan = |rig: &Rig| rig.check(Scan::prefix(SHARD, prefix(1)), rig.last());
        (0..15).for_each(|_| commit(&mut rig, rng, |rng| rng.usize(1..30)));
        scan(&rig);
        assert!(!has_order(&rig));
        (0..commits).for_each(|_| commit(&mut rig, rng, |rng| rng.usize(lanes.clone())));
        assert_eq!(has_order(&rig), lanes.len() > 1);
        scan(&rig);
        assert!(has_order(&rig));
    }
}
