//! With no faults, a store does exactly what the model does, whatever its settings.

use std::time::Duration;

use rayon::prelude::*;
use shardroot_sim::{CARRY_LIMITS, Model, Rig, Survival, Verdict, Workload, World, tiny_options};
use shardroot_store::{Cause, Commit, CommitError, Outcome, Read, Scan, Store};

use crate::{Context, roomy_options};

fn assert_agrees(outcome: &Outcome, verdict: Verdict, history: &[Model]) {
    match (outcome, verdict) {
        (Err(CommitError::Conflict(_)), Verdict::Conflict)
        | (Err(CommitError::Refused(Cause::Moved, _)), Verdict::Moved) => {}
        (Ok(saved), Verdict::Changed(_) | Verdict::Unchanged) => {
            let seq = if let Verdict::Changed(seq) = verdict { seq } else { saved.root_seq };
            let at = history.binary_search_by_key(&saved.root_seq, Model::seq).unwrap();
            assert_eq!((saved.seq, saved.root), (seq, history[at].head().root));
        }
        _ => panic!("the store says {outcome:?}, and the model {verdict:?}"),
    }
}

/// Sends several commits at once, so that conditions are checked against commits in flight.
fn commit_some(store: &Store, world: &World, load: &mut Workload, history: &mut Vec<Model>) {
    let (mut rng, stream) = (world.rng(), store.stream());
    let (sender, answers) = std::sync::mpsc::channel();
    let count = rng.usize(1..15);
    for _ in 0..count {
        let mut model = history[history.len() - 1].clone();
        let (commit, sender) = (load.commit(model.seq()), sender.clone());
        let verdict = model.apply(&commit);
        history.extend(matches!(verdict, Verdict::Changed(_)).then_some(model));
        stream.submit(commit, move |outcome| sender.send((outcome, verdict)).unwrap());
        world.run_for(Duration::from_micros(rng.u64(..200)));
    }
    let mut answered = 0;
    assert!(world.run_until(Duration::from_secs(60), || {
        let heard =
            answers.try_iter().inspect(|(it, verdict)| assert_agrees(it, *verdict, history));
        answered += heard.count();
        answered == count
    }));
}

#[test]
fn random_operations_match_the_model_across_reopens() {
    match_the_model_across_reopens(false);
}

#[test]
fn so_do_moved_keys_skips_and_tenures() {
    match_the_model_across_reopens(true);
}

fn match_the_model_across_reopens(has_moves: bool) {
    (0..60).into_par_iter().for_each(|seed| {
        let _context = Context(format!("seed {seed}"));
        let world = World::new(seed);
        let (machine, mut rng) = (world.machine(), world.rng());
        let shards = [1, 2, 5, 16, 100][seed as usize % 5] + u32::from(has_moves);
        let (mut load, mut history) = (Workload::new(seed, shards), vec![Model::new(shards)]);
        if has_moves {
            load.start_moves();
        }
        for _ in 0..6 {
            let options = [tiny_options, roomy_options][rng.usize(..2)];
            let (process, options) =
                (machine.process(), options(shards, CARRY_LIMITS[rng.usize(..3)]));
            let store = Store::open_in(process.env(), options).unwrap();
            if has_moves {
                // Every commit of a round may be moved, and so return no root.
                store.commit(Commit::new()).unwrap();
            }
            for _ in 0..8 {
                commit_some(&store, &world, &mut load, &mut history);
                let reads: Vec<Read> = (0..rng.usize(..6)).map(|_| load.read()).collect();
                let (found, model) = (store.read(&reads).unwrap(), &history[history.len() - 1]);
                assert_eq!(found.head, model.head());
                assert_eq!(found.answers, Vec::from_iter(reads.iter().map(|it| model.answer(it))));
                if rng.u8(..12) == 0 {
                    store.compact(rng.bool().then(|| rng.u32(..shards))).unwrap();
                }
            }
            match rng.u8(..3) {
                0 => process.kill(),
                1 => machine.power_loss(Survival::Random),
                _ => store.close().unwrap(),
            }
        }
    });
}

#[test]
fn pages_resume_where_they_ended_in_both_directions() {
    let mut rig = Rig::opened(1, tiny_options(3, 0));
    rig.load.keys = 200;
    rig.save(150);
    rig.audit();
    for whole in [Scan::all(0), Scan::all(0).reverse()] {
        let (mut scan, mut entries) = (Scan { max_bytes: 700, ..whole.clone().limit(7) }, vec![]);
        loop {
            let page = rig.store().scan(scan.clone()).unwrap();
            assert_eq!(page, rig.ledger().model().scan(&scan));
            entries.extend(page.entries);
            let Some(cursor) = page.cursor else { break };
            scan = scan.resume(cursor);
        }
        assert_eq!(entries, rig.ledger().model().scan(&whole).entries);
    }
}
