//! Sets of [shapes](super::forms) that are small enough for a manifest.

use serde::{Deserialize, Serialize};

use super::forms::Shape;

/// Some shapes, and by chance others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Shapes {
    /// Two for each shape.
    bits: u128,
    /// Shapes that reads ask about, and that have their bits only by chance.
    except: [Option<Shape>; 3],
}

/// Exactly some shapes.
pub(super) struct ShapeSet(Vec<u64>);

fn bits([first, second]: Shape) -> u128 {
    1 << (first % 128) | 1 << (second % 128)
}

impl Shapes {
    /// With these `bits`, less the first few of `absent` that those take in.
    fn new(bits: u128, absent: impl Iterator<Item = Shape>) -> Self {
        let mut shapes = Self { bits, except: Default::default() };
        for shape in absent {
            if shapes.may_have(shape)
                && let Some(slot) = shapes.except.iter_mut().find(|slot| slot.is_none())
            {
                *slot = Some(shape);
            }
        }
        shapes
    }

    pub fn may_have(&self, shape: Shape) -> bool {
        bits(shape) & !self.bits == 0 && !self.except.contains(&Some(shape))
    }

    /// All that are in either. It is as exact as it can be for those that are `asked` about.
    pub fn with(&self, others: &Self, asked: impl Iterator<Item = Shape>) -> Self {
        let absent = asked.filter(|&shape| !self.may_have(shape) && !others.may_have(shape));
        Self::new(self.bits | others.bits, absent)
    }
}

impl Default for ShapeSet {
    fn default() -> Self {
        Self(vec![0; (1 << u16::BITS) / 64])
    }
}

impl ShapeSet {
    pub fn add(&mut self, shape: Shape) {
        let number = usize::from(u16::from_le_bytes(shape));
        self.0[number / 64] |= 1 << (number % 64);
    }

    pub fn has(&self, shape: Shape) -> bool {
        let number = usize::from(u16::from_le_bytes(shape));
        self.0[number / 64] >> (number % 64) & 1 == 1
    }

    /// It is as exact as it can be for those that are `asked` about.
    pub fn shrink(&self, asked: impl Iterator<Item = Shape>) -> Shapes {
        let words = (0..).zip(&self.0).filter(|&(_, &word)| word != 0);
        let near =
            words.flat_map(|(at, _)| (0..64).map(move |bit: u16| (at * 64 + bit).to_le_bytes()));
        let all = near.filter(|&shape| self.has(shape)).fold(0, |all, shape| all | bits(shape));
        Shapes::new(all, asked.filter(|&shape| !self.has(shape)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn none_is_lost_and_those_asked_about_are_exact_however_many_there_are() {
        let (mut rng, asked) = (fastrand::Rng::with_seed(1), [[1, 2], [u8::MAX; 2]]);
        for count in [0, 3, 40, 3000] {
            let halves =
                [(); 2].map(|_| Vec::from_iter((0..count).map(|_| [rng.u8(2..255), rng.u8(..)])));
            let [left, right] = halves.each_ref().map(|half| {
                let mut set = ShapeSet::default();
                half.iter().for_each(|&shape| set.add(shape));
                set.shrink(asked.into_iter())
            });
            let both = left.with(&right, asked.into_iter());
            assert!(halves.iter().flatten().all(|&shape| both.may_have(shape)));
            assert!(asked.iter().all(|&shape| !both.may_have(shape)));
        }
    }
}
