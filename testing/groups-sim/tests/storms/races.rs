//! Orders of events that storms reach too rarely.

use shardroot_groups::fleet::{Ask, Call};
use shardroot_groups::{Fault, keys};
use shardroot_store::Op;

use crate::storm::{Storm, Weather};

fn founded() -> Storm {
    let mut storm = Storm::new(1, Weather { restores: false, loses_catalogue: false });
    storm.found();
    storm
}

fn has_op(call: &Call, test: impl Fn(&Op) -> bool) -> bool {
    matches!(&call.ask, Ask::Commit { ops, .. } if ops.iter().any(test))
}

fn is_take(call: &Call) -> bool {
    has_op(call, |op| keys::of_op(op).is_some_and(|(_, key)| key.starts_with(b"a/")))
}

fn is_verdict(call: &Call) -> bool {
    has_op(call, |op| matches!(op, Op::Delete { key, .. } if key == "s/hold"))
}

#[test]
fn a_take_that_arrives_between_two_verdicts_does_not_apply() {
    let mut storm = founded();
    let positions = storm.surveys()[0].parts[0].value.positions.clone();
    storm.command(async move |pool| {
        pool.start(&positions, 1, Default::default()).await.unwrap();
        pool.carry_on(1).await.ok();
    });
    let take = storm.catch(|_, call| is_take(call));
    storm.partitions[0].restore();
    storm.command(async |pool| drop(pool.reconcile_all(false).await));
    let verdict = storm.catch(|to, call| to == 1 && is_verdict(call));

    assert!(matches!(storm.deliver(1, take), Err(Fault::Changed(_))));
    storm.deliver(1, verdict).unwrap();
    assert!(storm.is_calm());
}

#[test]
fn a_verdict_does_not_apply_once_another_reconcile_has_read_its_store() {
    let mut storm = founded();
    storm.partitions[0].restore();
    let [first, second] = [(); 2].map(|()| {
        storm.command(async |pool| drop(pool.reconcile_all(false).await));
        storm.catch(|_, call| is_verdict(call))
    });
    assert!(matches!(storm.deliver(0, first), Err(Fault::Changed(_))));
    storm.deliver(0, second).unwrap();
    assert!(storm.is_calm());
}
