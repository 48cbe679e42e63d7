//! Deals a trace out to lanes, far enough ahead that a burst never waits for its parsing.

use std::time::Duration;

use crossbeam_channel::{Receiver, Sender, TryRecvError, bounded};
use shardroot_store::Read;

use crate::Request;

/// Roughly the bytes in one deal, over all lanes.
const DEAL_BYTES: usize = 1 << 20;
/// The most deals that wait.
const DEALS: usize = 512;
/// Roughly what a request and each of its parts hold besides keys and values.
const OVERHEAD: usize = 100;

/// A request, and when it is due.
pub(crate) type Timed = (Duration, Request);

/// Gives the first lane the commits, which must stay in order, and the others the reads in turn.
pub(crate) struct Dealer<I> {
    trace: I,
    lanes: Vec<Sender<Vec<Timed>>>,
}

/// One lane's requests.
pub(crate) struct Hand {
    deals: Receiver<Vec<Timed>>,
    current: std::vec::IntoIter<Timed>,
}

impl<E, I: Iterator<Item = Result<Timed, E>>> Dealer<I> {
    pub fn new(trace: I, readers: usize) -> (Self, Vec<Hand>) {
        assert!(readers > 0);
        let (lanes, hands): (_, Vec<_>) = (0..=readers).map(|_| bounded(DEALS)).unzip();
        let hand = |deals| Hand { deals, current: Vec::new().into_iter() };
        (Self { trace, lanes }, hands.into_iter().map(hand).collect())
    }

    /// Deals as much as the lanes can hold before they start.
    pub fn fill(&mut self) -> Result<(), E> {
        while !self.lanes[0].is_full() && self.deal()? {}
        Ok(())
    }

    /// Deals the rest, as the lanes make room.
    pub fn finish(mut self) -> Result<(), E> {
        while self.deal()? {}
        Ok(())
    }

    /// Says whether to go on: the trace may have more, and every lane still listens.
    fn deal(&mut self) -> Result<bool, E> {
        let mut parts = vec![Vec::new(); self.lanes.len()];
        let (mut bytes, mut reader) = (0, 0);
        while bytes < DEAL_BYTES
            && let Some((due, request)) = self.trace.next().transpose()?
        {
            bytes += weight(&request);
            let lane = match request {
                Request::Commit(_) => 0,
                Request::Reads(_) => {
                    reader = 1 + reader % (parts.len() - 1);
                    reader
                }
            };
            parts[lane].push((due, request));
        }
        let taken = self.lanes.iter().zip(parts).all(|(lane, part)| lane.send(part).is_ok());
        Ok(taken && bytes >= DEAL_BYTES)
    }
}

impl Hand {
    /// When the next request is due. It never waits for the dealer.
    pub fn due(&mut self) -> Result<Duration, TryRecvError> {
        while self.current.len() == 0 {
            self.current = self.deals.try_recv()?.into_iter();
        }
        Ok(self.current.as_slice()[0].0)
    }

    /// The request that [`due`](Self::due) has just told of.
    pub fn take(&mut self) -> Request {
        self.current.next().expect("one is due").1
    }
}

fn weight(request: &Request) -> usize {
    let keys = |read: &Read| match read {
        Read::Get { key, .. } => key.len(),
        Read::Scan(scan) => scan.start.len() + scan.end.as_ref().map_or(0, |end| end.len()),
    };
    match request {
        Request::Commit(commit) => commit.bytes() + OVERHEAD * (1 + commit.ops.len()),
        Request::Reads(reads) => {
            reads.iter().map(keys).sum::<usize>() + OVERHEAD * (1 + reads.len())
        }
    }
}
