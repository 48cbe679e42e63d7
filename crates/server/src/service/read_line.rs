//! A line in which callers take turns, so that one who floods the read threads waits behind itself.

use std::collections::{HashMap, VecDeque};

/// Names a caller's process.
pub(crate) type Origin = u64;

pub(super) struct Line<T> {
    /// Those who have jobs. It is the first one's turn.
    turns: VecDeque<Origin>,
    /// Each job with its size.
    jobs: HashMap<Origin, VecDeque<(T, usize)>>,
    /// A turn ends once it has taken jobs of this size.
    turn: usize,
    taken: usize,
    size: usize,
}

impl<T> Line<T> {
    pub fn new(turn: usize) -> Self {
        Self { turns: VecDeque::new(), jobs: HashMap::new(), turn, taken: 0, size: 0 }
    }

    /// The sum of its jobs' sizes.
    pub fn size(&self) -> usize {
        self.size
    }

    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub fn has_others(&self, origin: Origin) -> bool {
        self.turns.iter().any(|&other| other != origin)
    }

    pub fn next(&self) -> Option<&T> {
        Some(&self.jobs[self.turns.front()?][0].0)
    }

    pub fn push(&mut self, origin: Origin, job: T, size: usize) {
        let jobs = self.jobs.entry(origin).or_default();
        self.turns.extend(jobs.is_empty().then_some(origin));
        jobs.push_back((job, size));
        self.size += size;
    }

    pub fn pop(&mut self) -> Option<T> {
        let origin = *self.turns.front()?;
        let jobs = self.jobs.get_mut(&origin).expect("only those with jobs have turns");
        let (job, size) = jobs.pop_front().expect("an empty list is removed");
        (self.size, self.taken) = (self.size - size, self.taken + size);
        if jobs.is_empty() {
            self.jobs.remove(&origin);
            self.turns.pop_front();
        } else if self.taken >= self.turn {
            self.turns.rotate_left(1);
        } else {
            return Some(job);
        }
        self.taken = 0;
        Some(job)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn callers_get_equal_turns_however_much_they_queue_and_however_they_cut_it() {
        let mut line = Line::new(4);
        (0..5).for_each(|_| line.push(1, 'F', 4));
        (0..6).for_each(|_| line.push(2, 's', 1));
        line.push(3, 'L', 1);
        assert!(line.has_others(1) && line.size() == 27);
        assert_eq!(String::from_iter((0..10).map_while(|_| line.pop())), "FssssLFssF");
        assert!(!line.has_others(1) && line.size() == 8);
    }
}
