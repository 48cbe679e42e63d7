//! A partition's lanes for reads: one to the leader, or with follower reads one to each replica.

use std::sync::{Arc, OnceLock};

use tokio::time::Instant;

use crate::lane::Lane;
use crate::reads::{Queries, Query, Request};
use crate::route::Route;
use crate::spread::{REPLICAS, Spread};
use crate::{Reads, Result, ShardId};

pub(crate) struct Readers {
    route: Arc<Route>,
    lanes: [OnceLock<Lane<Queries>>; REPLICAS],
    pub spread: Spread,
}

impl Readers {
    pub fn new(route: Arc<Route>) -> Arc<Self> {
        Arc::new(Self { route, lanes: Default::default(), spread: Spread::default() })
    }

    pub fn submit(
        self: &Arc<Self>,
        query: Query,
        is_named: bool,
        done: impl FnOnce(Result<Reads>) + Send + 'static,
    ) {
        let (replica, is_timed) = match self.route.spreads_reads() {
            true => self.choose(query.shard),
            false => (0, false),
        };
        self.lane(replica).query(query, is_timed, is_named, done);
    }

    /// As [`Spread::choose`], but a read is turned away only if no lane that may take it has room.
    fn choose(self: &Arc<Self>, shard: ShardId) -> (usize, bool) {
        let (leader, absent) = (self.route.leaders_turn(), self.route.absent());
        let (chosen, is_timed) = self.spread.choose(shard, leader, absent, self.backlogs());
        if self.lane(chosen).has_room() {
            return (chosen, is_timed);
        }
        let may_help = |at| at != chosen && (at != leader || !self.spread.is_swamped(chosen));
        let others = (0..REPLICAS).filter(|&at| may_help(at) && self.lane(at).has_room());
        (others.min_by_key(|&at| (absent[at], at == leader)).unwrap_or(chosen), is_timed)
    }

    /// See [`Spread::stand_in`].
    pub fn stand_in(&self, late: (usize, Instant), now: Instant) -> Option<(usize, Instant)> {
        let (leader, absent) = (self.route.leaders_turn(), self.route.absent());
        self.spread.stand_in(late, leader, absent, self.backlogs(), now)
    }

    /// Asks `replica` as well, unless its lane is full.
    pub fn hedge(self: &Arc<Self>, replica: usize, request: Request, cost: usize, is_named: bool) {
        if self.lane(replica).has_room() {
            self.lane(replica).push(request, cost, is_named, Instant::now());
        }
    }

    fn backlogs(&self) -> [usize; REPLICAS] {
        self.lanes.each_ref().map(|lane| lane.get().map_or(0, Lane::cost))
    }

    fn lane(self: &Arc<Self>, replica: usize) -> &Lane<Queries> {
        self.lanes[replica].get_or_init(|| {
            let is_one_of_several = self.route.spreads_reads();
            let queries = Queries::new(is_one_of_several.then(|| Arc::downgrade(self)), replica);
            Lane::start(&self.route, self.route.reader(replica), queries)
        })
    }
}
