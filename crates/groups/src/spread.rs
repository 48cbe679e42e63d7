//! How bytes or commits are spread over positions.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Position, Positions};

/// A group with more than this share of a range is *dominant*.
const DOMINANT: f64 = 1.0 / 3.0;

/// A weighted sample of positions. It belongs to no range, so it stays true when those move or split.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Spread(BTreeMap<u64, f64>);

impl Spread {
    /// Counts `weight` for `position`.
    pub fn add(&mut self, position: Position, weight: f64) {
        *self.0.entry(position.0).or_default() += weight;
    }

    /// Counts all of `other`.
    pub fn join(&mut self, other: &Self) {
        other.0.iter().for_each(|(&position, &weight)| self.add(Position(position), weight));
    }

    /// Multiplies every weight.
    pub fn scale(&mut self, factor: f64) {
        self.0.values_mut().for_each(|weight| *weight *= factor);
    }

    /// Keeps about `count` positions, if it has over twice as many. Heavy ones stay as they are, and
    /// each light one that stays stands for its neighbours.
    pub fn thin(&mut self, count: usize, random: u64) {
        if self.0.len() <= 2 * count {
            return;
        }
        let step = self.0.values().sum::<f64>() / count as f64;
        let mut owed = step * (random as f64 / u64::MAX as f64);
        self.0.retain(|_, weight| {
            owed += weight.min(step);
            let stays = owed > step;
            if stays {
                (owed, *weight) = (owed - step, weight.max(step));
            }
            stays
        });
    }

    /// The weight of `positions`.
    pub fn of(&self, positions: &Positions) -> f64 {
        self.within(positions).map(|(_, weight)| weight).sum()
    }

    /// One side of the best cut of `positions`: a dominant group, or else the lower half by weight.
    /// Neither side is empty.
    pub fn cut(&self, positions: &Positions) -> Option<Positions> {
        let (total, mut passed) = (self.of(positions), 0.0);
        let (heaviest, most) = self.within(positions).max_by(|a, b| a.1.total_cmp(&b.1))?;
        let side = if most > DOMINANT * total {
            Position(heaviest).into()
        } else {
            let (middle, _) = self.within(positions).find(|(_, weight)| {
                passed += weight;
                passed > total / 2.0
            })?;
            positions.common(&Positions::from_iter(Some(0..middle)))
        };
        (side != *positions).then_some(side)
    }

    fn within(&self, positions: &Positions) -> impl Iterator<Item = (u64, f64)> {
        positions.intervals().flat_map(|it| self.0.range(it)).map(|(at, weight)| (*at, *weight))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thinning_keeps_heavy_groups_and_the_weight_of_each_stretch() {
        let mut spread = Spread::default();
        (0..10_000).for_each(|at| spread.add(Position(at), if at == 7 { 9000.0 } else { 1.0 }));
        spread.thin(100, u64::MAX / 3);
        assert!(spread.0.len() <= 100);
        assert_eq!(spread.of(&Position(7).into()), 9000.0);
        let light = Positions::from_iter(Some(2000..8000));
        assert!((spread.of(&light) - 6000.0).abs() <= 190.0);
        assert_eq!(spread.cut(&Positions::all()), Some(Position(7).into()));
        assert!(spread.cut(&light).unwrap().hull().end.abs_diff(5000) <= 380);
        assert_eq!(spread.cut(&Position(7).into()), None);
    }
}
