//! Coverage-guided fuzzing of every decoder, on stable Rust. From the top of the repository:
//!
//! ```text
//! cargo fuzz run --sanitizer none decoders -- -max_total_time=600
//! ```
//!
//! An input's first byte picks the decoder. The corpus starts with samples from a real store.

#![no_main]

use shardroot_sim::fuzz::TARGETS;

fn write_samples() {
    let corpus = concat!(env!("CARGO_MANIFEST_DIR"), "/corpus/decoders");
    std::fs::create_dir_all(corpus).expect("a writable corpus");
    for (pick, target) in (0..).zip(TARGETS) {
        for (number, sample) in (target.samples)().iter().enumerate() {
            let path = format!("{corpus}/{}-{number}", target.name);
            std::fs::write(path, [&[pick], &sample[..]].concat()).expect("a writable corpus");
        }
    }
}

libfuzzer_sys::fuzz_target!(init: write_samples(), |input: &[u8]| {
    if let Some((&pick, bytes)) = input.split_first() {
        (TARGETS[usize::from(pick) % TARGETS.len()].run)(bytes);
    }
});
