//! A network that delays, loses, repeats and reorders, and can be cut either way.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shardroot_replication::{Message, Packets, Traffic};
use shardroot_sim::Rng;

const MOST_NODES: usize = 16;

/// The network. Set its fields to change the weather.
pub struct Network {
    rng: Rng,
    /// The longest that a message usually takes.
    pub latency: Duration,
    /// What every message between nodes takes beside that.
    pub distance: Duration,
    /// The nodes of a second region, which is 40 ms from the first.
    pub west: BTreeSet<usize>,
    /// Messages in a hundred that are lost.
    pub lost: u8,
    /// Messages in a hundred that come twice.
    pub repeated: u8,
    /// Messages in a hundred that are held for up to two seconds, while others pass them.
    pub held: u8,
    /// From whom to whom nothing passes.
    pub cuts: BTreeSet<(usize, usize)>,
    /// Nodes that take no connection. Their own still carry calls and the answers to those.
    pub walled: BTreeSet<usize>,
    /// For some nodes, the packets in a hundred that are lost on their way to or from there. TCP sends
    /// each again, and all behind it on its connection wait.
    pub lossy: BTreeMap<usize, u8>,
    /// Nodes that get everything but entries.
    pub starved: BTreeSet<usize>,
    /// Nodes whose small messages pass, and none that has a batch.
    pub choked: BTreeSet<usize>,
    /// Nodes whose acknowledgements come a second late, as from a disk that is slow to sync.
    pub late: BTreeSet<usize>,
    /// The same, for other times than a second.
    pub lags: BTreeMap<usize, Duration>,
    /// The bytes a second that a connection carries, if that is limited.
    pub rate: Option<u64>,
    /// Every message so far, and whom it was for.
    pub tape: Vec<(usize, Message)>,
    /// Bytes of batches sent to each node.
    pub batch_bytes: BTreeMap<usize, u64>,
    /// Bytes of images sent to each node.
    pub image_bytes: BTreeMap<usize, u64>,
    /// The most bytes that one message may have on a connection that fetches an image.
    pub line_bytes: usize,
    /// The packets from each node to each, since they were last counted.
    pub(crate) packets: BTreeMap<(usize, usize), Packets>,
    /// When the last message on each connection arrives.
    arrivals: BTreeMap<(usize, usize, Traffic), Duration>,
}

impl Network {
    pub(crate) fn new(rng: Rng) -> Self {
        Self {
            rng,
            latency: Duration::from_micros(500),
            distance: Duration::ZERO,
            west: BTreeSet::new(),
            lost: 0,
            repeated: 0,
            held: 0,
            cuts: BTreeSet::new(),
            walled: BTreeSet::new(),
            lossy: BTreeMap::new(),
            starved: BTreeSet::new(),
            choked: BTreeSet::new(),
            late: BTreeSet::new(),
            lags: BTreeMap::new(),
            rate: None,
            tape: Vec::new(),
            batch_bytes: BTreeMap::new(),
            image_bytes: BTreeMap::new(),
            line_bytes: usize::MAX,
            packets: BTreeMap::new(),
            arrivals: BTreeMap::new(),
        }
    }

    /// Cuts `node` off from all others, both ways.
    pub fn isolate(&mut self, node: usize) {
        self.cuts.extend((0..MOST_NODES).flat_map(|other| [(node, other), (other, node)]));
    }

    /// Ends every cut to or from `node`.
    pub fn rejoin(&mut self, node: usize) {
        self.cuts.retain(|&(from, to)| from != node && to != node);
    }

    /// Ends every fault. Messages that are held still come.
    pub fn heal(&mut self) {
        let (arrivals, tape) = (std::mem::take(&mut self.arrivals), std::mem::take(&mut self.tape));
        *self = Self { arrivals, tape, west: self.west.clone(), ..Self::new(self.rng.fork()) };
    }

    /// A count that rises with each byte of entries that reaches `node` over a slow connection.
    pub(crate) fn received(&self, node: usize, now: Duration) -> u64 {
        let slow = self.arrivals.iter().filter(|_| self.rate.is_some());
        let entries =
            slow.filter(|((_, to, traffic), _)| (*to, *traffic) == (node, Traffic::Entries));
        let busy: Duration = entries.map(|(_, &arrival)| arrival.min(now)).sum();
        (busy.as_secs_f64() * self.rate.unwrap_or(0) as f64) as u64
    }

    /// How long each copy of a message takes: there may be none, or two.
    pub(crate) fn delays(&mut self) -> Vec<Duration> {
        let rng = &mut self.rng;
        let copies = if rng.u8(..100) < self.lost {
            0
        } else {
            1 + usize::from(rng.u8(..100) < self.repeated)
        };
        let delay = |_| match rng.u8(..100) < self.held {
            true => Duration::from_micros(rng.u64(..2_000_000) >> rng.u8(..8)) + self.latency,
            false => self.latency.mul_f64(rng.f64()),
        };
        (0..copies).map(delay).collect()
    }

    /// The same for the news that the last connection has closed, which comes after what they carry.
    pub(crate) fn route_close(&mut self, from: usize, to: usize, now: Duration) -> Vec<Duration> {
        let entries = self.arrivals.get(&(from, to, Traffic::Entries));
        let last = entries.map_or(Duration::ZERO, |arrival| arrival.saturating_sub(now));
        let delays = self.route(from, to, Traffic::Calls, 0, now);
        delays.into_iter().map(|delay| delay.max(last)).collect()
    }

    /// After how long a node's connections are reset though it runs, if they are.
    pub(crate) fn draw_reset(&mut self) -> Option<Duration> {
        let delay = Duration::from_micros(self.rng.u64(..1_000_000) >> self.rng.u8(..10));
        (self.rng.u8(..4) == 0).then_some(delay)
    }

    /// As [`delays`](Self::delays), on a connection that keeps the order of all that are not held.
    pub(crate) fn route(
        &mut self,
        from: usize,
        to: usize,
        traffic: Traffic,
        bytes: usize,
        now: Duration,
    ) -> Vec<Duration> {
        if self.cuts.contains(&(from, to))
            || self.walled.contains(if traffic.answers().is_some() { &from } else { &to })
            || (bytes > 0 && self.choked.contains(&from))
            || (traffic == Traffic::Entries && self.starved.contains(&to))
        {
            return Vec::new();
        }
        let mut delays = self.delays();
        let loss = self.lossy.get(&from).max(self.lossy.get(&to)).copied();
        let arrival = self.arrivals.entry((from, to, traffic)).or_default();
        let is_lost = loss.is_some_and(|percent| self.rng.u8(..100) < percent);
        if traffic.answers().is_none() {
            let packets = self.packets.entry((from, to)).or_default();
            (packets.sent, packets.lost) = (packets.sent + 1, packets.lost + u32::from(is_lost));
        }
        if is_lost {
            // The next packet shows the loss, unless that is lost too and a timer must.
            let millis = if Some(self.rng.u8(..100)) < loss { 200 } else { self.rng.u64(1..14) };
            *arrival = (now + Duration::from_millis(millis)).max(*arrival);
        }
        for delay in delays.iter_mut().filter(|delay| **delay < self.latency) {
            let crossing = self.rate.map_or(0.0, |rate| bytes as f64 / rate as f64);
            *arrival = (now + *delay).max(*arrival) + Duration::from_secs_f64(crossing);
            *delay = *arrival - now;
        }
        delays.iter_mut().for_each(|delay| *delay += self.distance);
        if self.west.contains(&from) != self.west.contains(&to) {
            delays.iter_mut().for_each(|delay| *delay += Duration::from_millis(40));
        }
        let late = self.late.contains(&from).then_some(Duration::from_secs(1));
        if let (Traffic::Acks, Some(lag)) = (traffic, late.or(self.lags.get(&from).copied())) {
            delays.iter_mut().for_each(|delay| *delay += lag);
        }
        delays
    }
}
