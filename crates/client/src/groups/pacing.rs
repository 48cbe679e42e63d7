//! Keeps one group's flood from filling the stream that other groups share. It does no I/O.
//!
//! A stream is one queue, and no node can let a commit pass what is ahead of it there. So while other
//! groups commit too, a *heavy* group has only so much under way, and its further commits wait here, in order.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use shardroot_groups::Position;
use tokio::time::Instant;

use super::waiting::Ticket;

/// A group becomes heavy by a commit of this size, or by so many more commits than all others together.
const LARGE: usize = 16 << 10;
const LEAD: usize = 64;
/// What it may have under way: as much as a node never counts as a queue, or on a long link this for each
/// millisecond that the quickest commit has taken.
const LEAST_ROOM: usize = 2 << 20;
const ROOM_PER_MS: usize = 256 << 10;
/// How long after another group's last commit that is still made way for.
const LINGER: Duration = Duration::from_secs(2);

pub(super) struct Pacing<T> {
    /// A group stays heavy for as long as it has a commit under way.
    heavy: HashMap<Position, Heavy<T>>,
    /// The group that has had most of the latest commits, if any has, and by how many.
    leader: (Position, usize),
    /// When a group that is neither last committed.
    company: Option<Instant>,
    quickest: Option<Duration>,
}

pub(super) enum End {
    /// After so long.
    Saved(Duration),
    Unsaved,
    /// All behind it then leave, since those may be out of time too.
    Unanswered,
}

struct Heavy<T> {
    under_way: usize,
    held: VecDeque<Ticket<T>>,
    held_bytes: usize,
}

impl<T> Pacing<T> {
    pub fn new() -> Self {
        Self { heavy: HashMap::new(), leader: (Position(0), 0), company: None, quickest: None }
    }

    pub fn bytes_held_at(&self, position: Position) -> usize {
        self.heavy.get(&position).map_or(0, |it| it.held_bytes)
    }

    /// Notes a commit, and says whether that must go through [`submit`](Self::submit).
    pub fn weigh(&mut self, position: Position, bytes: usize, now: Instant) -> bool {
        self.leader = match self.leader {
            (leader, lead) if leader == position => (leader, LEAD.min(lead + 1)),
            (_, 0) => (position, 1),
            (leader, lead) => (leader, lead - 1),
        };
        let is_heavy = bytes >= LARGE || self.heavy.contains_key(&position);
        if !is_heavy && self.leader.0 != position {
            self.company = Some(now);
        }
        is_heavy || (self.leader == (position, LEAD) && self.has_company(now))
    }

    /// Takes a commit, and has those `leave` that may. Each must be [`ended`](Self::ended) after that.
    /// One that `is_urgent` takes all before it along.
    pub fn submit(
        &mut self,
        ticket: Ticket<T>,
        (now, is_urgent): (Instant, bool),
        leave: impl FnMut(Ticket<T>),
    ) {
        let new = || Heavy { under_way: 0, held: VecDeque::new(), held_bytes: 0 };
        let position = ticket.position;
        let heavy = self.heavy.entry(position).or_insert_with(new);
        heavy.held_bytes += ticket.bytes;
        heavy.held.push_back(ticket);
        self.release(position, (now, is_urgent), leave);
    }

    /// Notes that a commit of so many `bytes` has ended.
    pub fn ended(
        &mut self,
        (position, bytes): (Position, usize),
        (now, end): (Instant, End),
        leave: impl FnMut(Ticket<T>),
    ) {
        if let (End::Saved(took), ..LEAST_ROOM) = (&end, bytes) {
            self.quickest = self.quickest.into_iter().chain([*took]).min();
        }
        self.heavy.get_mut(&position).expect("it has this under way").under_way -= bytes;
        self.release(position, (now, matches!(end, End::Unanswered)), leave);
    }

    fn has_company(&self, now: Instant) -> bool {
        self.company.is_some_and(|at| now < at + LINGER)
    }

    fn release(
        &mut self,
        position: Position,
        (now, is_urgent): (Instant, bool),
        mut leave: impl FnMut(Ticket<T>),
    ) {
        let quickest = self.quickest.map_or(0, |it| it.as_millis() as usize);
        let is_limited = self.has_company(now) && !is_urgent;
        let room = if is_limited { LEAST_ROOM.max(ROOM_PER_MS * quickest) } else { usize::MAX };
        let Heavy { under_way, held, held_bytes } =
            self.heavy.get_mut(&position).expect("it is heavy");
        while let Some(ticket) =
            held.pop_front_if(|it| *under_way == 0 || *under_way + it.bytes <= room)
        {
            (*held_bytes, *under_way) = (*held_bytes - ticket.bytes, *under_way + ticket.bytes);
            leave(ticket);
        }
        if *under_way == 0 {
            assert!(held.is_empty(), "nothing would release them");
            self.heavy.remove(&position);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    struct Rig(Pacing<char>, Instant);

    impl Rig {
        /// Gives the commits that leave. `!` is urgent.
        fn submit(&mut self, requests: &str, group: u64, bytes: usize) -> String {
            let (position, mut left) = (Position(group), String::new());
            for request in requests.chars() {
                let ticket = Ticket {
                    request,
                    position,
                    name: None,
                    is_commit: true,
                    bytes,
                    order: 0,
                    sent: 0,
                };
                match self.0.weigh(position, bytes, self.1) {
                    true => {
                        self.0.submit(ticket, (self.1, request == '!'), |it| left.push(it.request))
                    }
                    false => left.push(request),
                }
            }
            left
        }

        fn end(&mut self, bytes: usize, took_ms: Option<u64>) -> String {
            let end = took_ms.map(Duration::from_millis).map_or(End::Unanswered, End::Saved);
            let mut left = String::new();
            self.0.ended((Position(1), bytes), (self.1, end), |it| left.push(it.request));
            left
        }
    }

    #[test]
    fn a_group_waits_only_beside_others_and_keeps_its_order() {
        let mut rig = Rig(Pacing::new(), Instant::now());
        assert_eq!(rig.submit("abc", 1, MIB), "abc");
        assert_eq!(rig.submit("x", 2, 9), "x");
        assert_eq!(
            [rig.submit("d", 1, MIB), rig.submit("e", 1, 9), rig.submit("y", 2, 9)],
            ["", "", "y"]
        );
        assert_eq!(rig.0.bytes_held_at(Position(1)), MIB + 9);
        assert_eq!([(); 3].map(|()| rig.end(MIB, Some(2))), ["", "d", "e"]);
        assert_eq!([rig.submit("f", 1, MIB), rig.submit("!", 1, MIB)], ["", "f!"]);
        assert_eq!([rig.submit("gh", 1, MIB), rig.end(9, None)], ["", "gh"]);
        rig.1 += LINGER;
        assert_eq!(rig.submit("i", 1, MIB), "i");
        assert_eq!([(); 6].map(|()| rig.end(MIB, Some(2))), [""; 6]);
        assert!(rig.0.heavy.is_empty());
    }

    #[test]
    fn small_commits_wait_once_they_are_a_flood_and_a_long_link_has_more_room() {
        let (mut rig, flood) = (Rig(Pacing::new(), Instant::now()), "a".repeat(10_000));
        assert_eq!(rig.submit(&flood, 1, 1024).len(), 10_000);
        assert_eq!(rig.submit("x", 2, 9), "x");
        assert_eq!(rig.submit(&flood, 1, 1024).len(), 2048);
        assert_eq!(rig.end(1024, Some(16)).len(), 2049);
    }
}
