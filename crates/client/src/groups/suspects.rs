//! Which partitions of a large pool to ask for groups that hints have not led to. It does no I/O.
//!
//! A full machine looks like a pool that has lost its groups, and to all of its clients at once. So
//! a client asks only one a second on the chance, whatever goes wrong: journal/clients/large-pools.md.

use std::ops::Range;
use std::time::Duration;

use shardroot_groups::Positions;
use shardroot_wire::pb;
use tokio::time::Instant;

/// A pool with more partitions than this is large.
pub(super) const FEW: usize = 8;
const TURN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Suspects {
    /// `None` until a node has been waited for.
    survey: Option<Survey>,
    /// When the last turn began, and how many more it may ask.
    turn: Option<(Instant, usize)>,
    /// The lowest partition that has yet to have its turn.
    next: u32,
}

#[derive(Default)]
struct Survey {
    holders: Vec<u32>,
    /// All that they serve.
    claimed: Positions,
    /// Those that told the node nothing, or `None` if no node could make it.
    silent: Option<Vec<u32>>,
}

impl Suspects {
    /// Takes in a node's answer, or that none came.
    pub fn note(&mut self, answer: Option<pb::RouteList>, is_awaited: impl Fn(Range<u64>) -> bool) {
        let survey = self.survey.insert(Survey::default());
        let Some(pb::RouteList { is_surveyed: true, positions, silent }) = answer else { return };
        survey.silent = Some(silent);
        for (partition, positions) in positions {
            let positions = positions.parse::<Positions>().unwrap_or_default();
            if positions.intervals().any(&is_awaited) {
                survey.holders.push(partition);
                survey.claimed.add(&positions);
            }
        }
    }

    /// Those that serve positions at which requests wait, by the last survey.
    pub fn holders(&self) -> impl Iterator<Item = u32> {
        self.survey.iter().flat_map(|it| &it.holders).copied()
    }

    /// Whether the last survey failed.
    pub fn is_blind(&self) -> bool {
        self.survey.as_ref().is_some_and(|it| it.silent.is_none())
    }

    /// Those of the `eligible` to ask now, for the groups at `lost`. It takes them in rising order.
    pub fn draw(
        &mut self,
        mut lost: impl Iterator<Item = u64>,
        eligible: impl Iterator<Item = u32>,
        now: Instant,
    ) -> Vec<u32> {
        let Some(Survey { claimed, silent, .. }) = &self.survey else {
            return Vec::new();
        };
        let turn = self.turn.filter(|it| now < it.0 + TURN).unwrap_or((now, 1));
        if turn.1 == 0 || lost.all(|it| claimed.intervals().any(|all| all.contains(&it))) {
            return Vec::new();
        }
        let may_hold = |it: &u32| silent.as_ref().is_none_or(|all| all.contains(it));
        let mut drawn = Vec::from_iter(eligible.filter(may_hold));
        let passed = drawn.partition_point(|it| *it < self.next);
        drawn.rotate_left(passed);
        drawn.truncate(turn.1);
        self.next = drawn.last().map_or(self.next, |last| last.wrapping_add(1));
        self.turn = Some((turn.0, 0));
        drawn
    }

    /// One that was drawn will never hold a group. It is asked only once, so it takes no other's place.
    pub fn excuse(&mut self) {
        self.turn.iter_mut().for_each(|(_, left)| *left += 1);
    }
}

#[test]
fn they_are_asked_in_turn_and_only_while_no_holder_is_known() {
    let (mut suspects, began) = (Suspects::default(), Instant::now());
    let draw = |it: &mut Suspects, turn| it.draw([5].into_iter(), 0..20, began + TURN * turn);
    assert_eq!(draw(&mut suspects, 0), [0; 0]);
    suspects.note(None, |_| true);
    assert_eq!(draw(&mut suspects, 0), [0]);
    assert_eq!(draw(&mut suspects, 0), [0; 0]);
    suspects.excuse();
    assert_eq!(draw(&mut suspects, 0), [1]);
    assert_eq!([1, 2].map(|turn| draw(&mut suspects, turn)), [[2], [3]]);

    let mut list = pb::RouteList { is_surveyed: true, silent: vec![3, 12], ..<_>::default() };
    suspects.note(Some(list.clone()), |_| true);
    assert_eq!([3, 4].map(|turn| draw(&mut suspects, turn)), [[12], [3]]);
    suspects.note(None, |_| true);
    assert_eq!(draw(&mut suspects, 5), [4]);
    list.positions.insert(7, Positions::all().to_string());
    suspects.note(Some(list), |_| true);
    assert_eq!((draw(&mut suspects, 6), Vec::from_iter(suspects.holders())), (vec![], vec![7]));
}
