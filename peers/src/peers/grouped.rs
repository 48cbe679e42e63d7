//! Group commit in the caller, which is how each peer does best.

use std::thread::{self, JoinHandle};

use anyhow::Result;
use crossbeam_channel::{Receiver, Sender, unbounded};
use shardroot_load::{Readers, Reply, Session, Target, Usage};
use shardroot_store::{Cause, Commit, CommitError, Read};

use super::{Process, SAVED};

type Group = Vec<(Commit, Reply)>;

/// Threads that each take whatever commits are waiting, up to a limit, and write them as one.
pub struct Grouped {
    queue: Option<Sender<Group>>,
    waiting: Receiver<Group>,
    limit: usize,
    threads: Vec<JoinHandle<()>>,
    readers: Readers,
    servers: Vec<Process>,
}

struct GroupedSession {
    queue: Sender<Group>,
    group: Group,
    limit: usize,
    readers: Readers,
}

impl Grouped {
    pub fn new(limit: usize, readers: Readers, servers: Vec<Process>) -> Self {
        let (queue, waiting) = unbounded();
        Self { queue: Some(queue), waiting, limit, threads: Vec::new(), readers, servers }
    }

    /// Starts a thread that ends once the writers have.
    pub fn spawn(&mut self, work: impl FnOnce() + Send + 'static) {
        self.threads.push(thread::spawn(work));
    }

    /// Starts a thread that hands groups to `write`.
    pub fn add_writer(&mut self, mut write: impl FnMut(Vec<Commit>, Vec<Reply>) + Send + 'static) {
        let (waiting, limit) = (self.waiting.clone(), self.limit);
        self.spawn(move || {
            for mut group in &waiting {
                while group.len() < limit
                    && let Ok(more) = waiting.try_recv()
                {
                    group.extend(more);
                }
                let (commits, replies) = group.into_iter().unzip();
                write(commits, replies);
            }
        });
    }
}

/// Gives all of a group the same outcome.
pub fn answer(replies: impl IntoIterator<Item = Reply>, written: Result<()>) {
    let unknown = |error| CommitError::Unknown(Cause::DiskError, format!("{error:#}"));
    let outcome = written.map(|()| SAVED).map_err(unknown);
    replies.into_iter().for_each(|reply| reply.commit(outcome.clone()));
}

impl Drop for Grouped {
    fn drop(&mut self) {
        self.queue = None;
        self.threads.drain(..).for_each(|thread| thread.join().expect("a writer panicked"));
    }
}

impl Target for Grouped {
    fn session(&self) -> Box<dyn Session> {
        let queue = self.queue.clone().expect("set until the drop");
        let (limit, readers) = (self.limit, self.readers.clone());
        Box::new(GroupedSession { queue, group: Vec::new(), limit, readers })
    }

    fn numbers_commits(&self) -> bool {
        false
    }

    fn has_servers(&self) -> bool {
        !self.servers.is_empty()
    }

    fn server_usage(&self) -> Option<Usage> {
        self.servers.first()?;
        self.servers.iter().map(Process::usage).sum()
    }
}

impl Session for GroupedSession {
    fn commit(&mut self, commit: Commit, reply: Reply) {
        self.group.push((commit, reply));
        if self.group.len() == self.limit {
            self.flush();
        }
    }

    fn read(&mut self, reads: Vec<Read>, reply: Reply) {
        self.readers.read(reads, reply);
    }

    fn flush(&mut self) {
        if !self.group.is_empty() {
            self.queue.send(std::mem::take(&mut self.group)).expect("the writers are running");
        }
    }
}
