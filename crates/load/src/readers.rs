//! Threads for targets whose reads block.

use std::sync::Arc;
use std::thread;

use crossbeam_channel::{Sender, unbounded};
use shardroot_store::{Answer, Read};

use crate::Reply;

type ReadFn = dyn Fn(&[Read]) -> Result<Vec<Answer>, String> + Send + Sync;

/// Runs blocking reads, so that a slow one does not hold up a lane's other requests.
#[derive(Clone)]
pub struct Readers {
    read: Arc<ReadFn>,
    queue: Option<Sender<(Vec<Read>, Reply)>>,
    // Declared after `queue`: the threads end only once every sender is gone.
    _threads: Arc<Joined>,
}

struct Joined(Vec<thread::JoinHandle<()>>);

impl Readers {
    /// Calls `read` on one of `threads` threads, or with none on the lane's own.
    pub fn new(
        threads: usize,
        read: impl Fn(&[Read]) -> Result<Vec<Answer>, String> + Send + Sync + 'static,
    ) -> Self {
        let read: Arc<ReadFn> = Arc::new(read);
        let (queue, waiting) = unbounded::<(Vec<Read>, Reply)>();
        let start = |_| {
            let (read, waiting) = (read.clone(), waiting.clone());
            thread::spawn(move || {
                waiting.iter().for_each(|(reads, reply)| reply.reads(read(&reads)))
            })
        };
        let joined = Joined((0..threads).map(start).collect());
        Self { read, queue: (threads > 0).then_some(queue), _threads: Arc::new(joined) }
    }

    /// Starts `reads`.
    pub fn read(&self, reads: Vec<Read>, reply: Reply) {
        match &self.queue {
            Some(queue) => queue.send((reads, reply)).expect("the threads outlive the queue"),
            None => reply.reads((self.read)(&reads)),
        }
    }
}

impl Drop for Joined {
    /// The threads hold the target open, so they must be gone before it can be reopened.
    fn drop(&mut self) {
        self.0.drain(..).for_each(|thread| thread.join().expect("a reader panicked"));
    }
}
