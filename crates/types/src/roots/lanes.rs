//! Keyed BLAKE3 of many short inputs at once, one in each lane of the processor's vectors.
//!
//! The `blake3` crate uses vectors across the chunks of one long input. A batch has the opposite
//! shape: hundreds of inputs, each within one chunk. Such an input's hash is just its blocks
//! compressed in turn, so only the compression function is repeated here. Names are those of the
//! BLAKE3 specification.

use blake3::{BLOCK_LEN, CHUNK_LEN};
use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch};

use super::Root;

const IV: [u32; 4] = [0x6A09_E667, 0xBB67_AE85, 0x3C6E_F372, 0xA54F_F53A];
const PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];

const CHUNK_START: u32 = 1;
const CHUNK_END: u32 = 2;
const ROOT: u32 = 8;
const KEYED_HASH: u32 = 16;

/// The widest vectors have this many lanes.
const MOST: usize = 16;
/// Fewer inputs than this are quicker one by one.
pub(super) const FEWEST: usize = 4;

/// The keyed hash of each of `inputs`.
pub(super) fn hash_all<T: AsRef<[u8]>>(key: &[u8; 32], inputs: &[T]) -> Vec<Root> {
    hash_at(Level::new(), key, inputs)
}

fn hash_at<T: AsRef<[u8]>>(level: Level, key: &[u8; 32], inputs: &[T]) -> Vec<Root> {
    let lanes = dispatch!(level, simd => lanes_of(simd));
    let mut hashes = vec![Root::default(); inputs.len()];
    // Lanes run in step, so each input goes with others that have as many blocks.
    let mut waiting: Vec<(&[u8], _)> = inputs.iter().map(T::as_ref).zip(&mut hashes).collect();
    waiting.sort_unstable_by_key(|(input, _)| last_block(input));
    let alike = waiting.chunk_by_mut(|left, right| last_block(left.0) == last_block(right.0));
    for group in alike.flat_map(|inputs| inputs.chunks_mut(lanes)) {
        if group.len() < FEWEST || group[0].0.len() > CHUNK_LEN {
            group.iter_mut().for_each(|(input, hash)| **hash = super::hash(key, input));
        } else {
            dispatch!(level, simd => hash_lanes(simd, key, group));
        }
    }
    hashes
}

fn lanes_of<S: Simd>(_: S) -> usize {
    S::u32s::LEN
}

/// The number of `input`'s last block. An empty input has one empty block.
fn last_block(input: &[u8]) -> usize {
    input.len().saturating_sub(1) / BLOCK_LEN
}

// Everything below is inlined into `dispatch!`, which compiles it once for each instruction set.

/// Hashes inputs that have the same number of blocks, at most one for each lane.
#[inline(always)]
fn hash_lanes<S: Simd>(simd: S, key: &[u8; 32], group: &mut [(&[u8], &mut Root)]) {
    let (lanes, last) = (S::u32s::LEN, last_block(group[0].0));
    debug_assert!(group.len() <= lanes && group.iter().all(|it| last_block(it.0) == last));
    let mut chaining = [S::u32s::splat(simd, 0); 8];
    for (word, &bytes) in chaining.iter_mut().zip(key.as_chunks().0) {
        *word = S::u32s::splat(simd, u32::from_le_bytes(bytes));
    }
    for number in 0..=last {
        let (mut blocks, mut lens) = ([[0; BLOCK_LEN]; MOST], [0; MOST]);
        for ((block, len), (input, _)) in blocks.iter_mut().zip(&mut lens).zip(&*group) {
            let rest = &input[number * BLOCK_LEN..];
            match rest.first_chunk() {
                Some(whole) => *block = *whole,
                None => block[..rest.len()].copy_from_slice(rest),
            }
            *len = rest.len().min(BLOCK_LEN) as u32;
        }
        let mut message = [S::u32s::splat(simd, 0); 16];
        for (vector, bytes) in message.iter_mut().zip(blocks.as_flattened().chunks(4 * lanes)) {
            *vector = S::u8s::from_slice(simd, bytes).bitcast();
        }
        let start = if number == 0 { CHUNK_START } else { 0 };
        let end = if number == last { CHUNK_END | ROOT } else { 0 };
        let lens = S::u32s::from_slice(simd, &lens[..lanes]);
        let message = transpose::<S, 16>(message, lanes);
        chaining = compress(simd, chaining, message, lens, KEYED_HASH | start | end);
    }
    let mut hashes = [[0; 32]; MOST];
    let rows = transpose::<S, 8>(chaining, 8);
    for (vector, bytes) in rows.iter().zip(hashes.as_flattened_mut().chunks_mut(4 * lanes)) {
        vector.bitcast::<S::u8s>().store_slice(bytes);
    }
    group.iter_mut().zip(hashes).for_each(|((_, place), hash)| **place = Root(hash));
}

/// Takes the words of `vectors` as a matrix of `rows` rows, and gives its columns. Each perfect
/// shuffle moves one bit of a word's position from the row's number to the low end.
#[inline(always)]
fn transpose<S: Simd, const N: usize>(mut vectors: [S::u32s; N], rows: usize) -> [S::u32s; N] {
    for _ in 0..rows.ilog2() {
        let before = vectors;
        for at in 0..N / 2 {
            (vectors[2 * at], vectors[2 * at + 1]) = before[at].interleave(before[at + N / 2]);
        }
    }
    vectors
}

/// The compression function, for a block of the first chunk, whose counter is 0.
#[inline(always)]
fn compress<S: Simd>(
    simd: S,
    mut chaining: [S::u32s; 8],
    mut message: [S::u32s; 16],
    lens: S::u32s,
    flags: u32,
) -> [S::u32s; 8] {
    let mut state = [S::u32s::splat(simd, 0); 16];
    state[..8].copy_from_slice(&chaining);
    for (word, value) in state[8..].iter_mut().zip(IV) {
        *word = S::u32s::splat(simd, value);
    }
    (state[14], state[15]) = (lens, S::u32s::splat(simd, flags));
    for _ in 0..7 {
        g::<S>(&mut state, [0, 4, 8, 12], message[0], message[1]);
        g::<S>(&mut state, [1, 5, 9, 13], message[2], message[3]);
        g::<S>(&mut state, [2, 6, 10, 14], message[4], message[5]);
        g::<S>(&mut state, [3, 7, 11, 15], message[6], message[7]);
        g::<S>(&mut state, [0, 5, 10, 15], message[8], message[9]);
        g::<S>(&mut state, [1, 6, 11, 12], message[10], message[11]);
        g::<S>(&mut state, [2, 7, 8, 13], message[12], message[13]);
        g::<S>(&mut state, [3, 4, 9, 14], message[14], message[15]);
        let before = message;
        for (word, from) in message.iter_mut().zip(PERMUTATION) {
            *word = before[from];
        }
    }
    for (at, word) in chaining.iter_mut().enumerate() {
        *word = state[at] ^ state[at + 8];
    }
    chaining
}

#[inline(always)]
fn g<S: Simd>(state: &mut [S::u32s; 16], [a, b, c, d]: [usize; 4], x: S::u32s, y: S::u32s) {
    for (word, first, second) in [(x, 16, 12), (y, 8, 7)] {
        state[a] += state[b] + word;
        state[d] = rotate_right::<S>(state[d] ^ state[a], first);
        state[c] += state[d];
        state[b] = rotate_right::<S>(state[b] ^ state[c], second);
    }
}

#[inline(always)]
fn rotate_right<S: Simd>(words: S::u32s, bits: u32) -> S::u32s {
    (words >> bits) | (words << (32 - bits))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every width of vector that this processor has.
    fn levels() -> Vec<Level> {
        let best = Level::new();
        #[cfg(target_arch = "x86_64")]
        let narrower = [best.as_avx2().map(Simd::level), best.as_sse4_2().map(Simd::level)];
        #[cfg(not(target_arch = "x86_64"))]
        let narrower = [None];
        [best, Level::baseline()].into_iter().chain(narrower.into_iter().flatten()).collect()
    }

    #[test]
    fn every_length_and_count_hashes_as_the_library_does() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut bytes = |len: usize| -> Vec<u8> { (0..len).map(|_| rng.u8(..)).collect() };
        let key: [u8; 32] = bytes(32).try_into().unwrap();
        let every_length = (0..2 * CHUNK_LEN + 2).map(|at| bytes(at * 7 % 2050)).collect();
        let counts = (0..=2 * MOST + 1).map(|count| (0..count).map(|at| bytes(65 + at)).collect());
        let cases: Vec<Vec<Vec<u8>>> = counts.chain([every_length]).collect();
        for inputs in cases {
            let expected: Vec<_> =
                inputs.iter().map(|input| Root(blake3::keyed_hash(&key, input).into())).collect();
            for level in levels() {
                assert_eq!(hash_at(level, &key, &inputs), expected, "{level:?}");
            }
        }
    }
}
