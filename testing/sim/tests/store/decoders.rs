//! Seeded mutations of real bytes, for each of the store's decoders.

use rayon::prelude::*;
use shardroot_sim::Rng;
use shardroot_sim::fuzz::TARGETS;

use crate::Context;

fn mutate(bytes: &mut Vec<u8>, rng: &mut Rng) {
    // Lengths and counts gather at both ends of most things.
    let near_end = rng.usize(..=bytes.len()) >> rng.u8(..8);
    let at = if rng.bool() { near_end } else { bytes.len() - near_end };
    let until = bytes.len().min(at + rng.usize(..4));
    let huge = [[0xff; 9].as_slice(), &[1]].concat();
    let new = match rng.u8(..8) {
        0 => return bytes.truncate(at),
        1 => huge[rng.usize(..10)..].to_vec(),
        2 => bytes[rng.usize(..=at)..at].to_vec(),
        3 => vec![[0, 0x7f, 0x80, 0xff][rng.usize(..4)]; until - at],
        4 => bytes[at..until].iter().map(|byte| byte.wrapping_add(1)).collect(),
        _ => bytes[at..until].iter().map(|byte| byte ^ (1 << rng.u8(..8))).collect(),
    };
    bytes.splice(at..until, new);
}

#[test]
fn no_input_makes_a_decoder_panic() {
    for target in TARGETS {
        let samples = (target.samples)();
        assert!(
            !samples.is_empty() && samples.iter().all(|it| (target.run)(it)),
            "{}",
            target.name
        );
        let runs = if target.name == "table" { 1500 } else { 30_000 };
        let is_accepted = |&seed: &u64| {
            let _context = Context(format!("{} with seed {seed}", target.name));
            let mut rng = Rng::with_seed(seed);
            let mut bytes = samples[rng.usize(..samples.len())].clone();
            (0..rng.u8(1..4)).for_each(|_| mutate(&mut bytes, &mut rng));
            (target.run)(&bytes)
        };
        let accepted = (0..runs).into_par_iter().filter(is_accepted).count() as u64;
        // Otherwise the inputs stop at the door, or the mutations change nothing.
        assert!(accepted > runs / 50 && accepted < runs / 50 * 49, "{}: {accepted}", target.name);
    }
}
