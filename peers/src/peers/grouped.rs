//! Group commit in the caller, which is how each peer does best.

use std::thread::{self, JoinHandle};

use anyhow::Result;
use crossbeam_channel::{Receiver, Sender, unbounded};
use shardroot_load::{Readers, Reply, Session, Target, Usage};
use shardroot_store::{Answer, Cause, Commit, CommitError, Read};

use super::{Process, SAVED};

/// Threads that each take whatever commits are waiting, up to a limit, and write them as one.
pub struct Grouped {
    // Before `threads`, which end only once the queues are gone.
    queues: Queues,
    threads: Joined,
    servers: Vec<Process>,
}

#[derive(Clone)]
struct Queues {
    commits: Queue<Commit>,
    reads: Queue<Vec<Read>>,
    /// If there are any, they take each read by itself.
    readers: Option<Readers>,
}

/// Requests that wait to be taken in groups. Each clone gathers its own until it is flushed.
struct Queue<T> {
    gathered: Vec<(T, Reply)>,
    sender: Sender<Vec<(T, Reply)>>,
    waiting: Receiver<Vec<(T, Reply)>>,
    limit: usize,
}

struct Joined(Vec<JoinHandle<()>>);

impl Grouped {
    pub fn new(limit: usize, readers: Readers, servers: Vec<Process>) -> Self {
        let mut grouped = Self::reading_in_groups(limit, servers);
        grouped.queues.readers = Some(readers);
        grouped
    }

    /// One whose reads wait for the threads of [`add_reader`](Self::add_reader).
    pub fn reading_in_groups(limit: usize, servers: Vec<Process>) -> Self {
        let queues = Queues { commits: Queue::new(limit), reads: Queue::new(limit), readers: None };
        Self { queues, threads: Joined(Vec::new()), servers }
    }

    /// Starts a thread that ends once the writers have.
    pub fn spawn(&mut self, work: impl FnOnce() + Send + 'static) {
        self.threads.0.push(thread::spawn(work));
    }

    /// Starts a thread that hands groups to `write`.
    pub fn add_writer(&mut self, mut write: impl FnMut(Vec<Commit>, Vec<Reply>) + Send + 'static) {
        let groups = self.queues.commits.groups();
        self.spawn(move || groups.for_each(|(commits, replies)| write(commits, replies)));
    }

    /// Starts a thread that hands groups to `read`, which answers each of their reads.
    pub fn add_reader(
        &mut self,
        mut read: impl FnMut(&[Read]) -> Result<Vec<Answer>> + Send + 'static,
    ) {
        let groups = self.queues.reads.groups();
        self.spawn(move || {
            for (requests, replies) in groups {
                let mut answers = read(&requests.concat()).map(Vec::into_iter);
                for (reads, reply) in requests.iter().zip(replies) {
                    let own = answers.as_mut().map(|all| all.take(reads.len()).collect());
                    reply.reads(own.map_err(|error| format!("{error:#}")));
                }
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

impl<T> Queue<T> {
    fn new(limit: usize) -> Self {
        let (sender, waiting) = unbounded();
        Self { gathered: Vec::new(), sender, waiting, limit }
    }

    fn push(&mut self, request: T, reply: Reply) {
        self.gathered.push((request, reply));
        if self.gathered.len() == self.limit {
            self.flush();
        }
    }

    fn flush(&mut self) {
        if !self.gathered.is_empty() {
            self.sender.send(std::mem::take(&mut self.gathered)).expect("it has a receiver");
        }
    }

    /// Waits for each group in turn, until every clone of the queue is gone.
    fn groups(&self) -> impl Iterator<Item = (Vec<T>, Vec<Reply>)> + use<T> {
        let (waiting, limit) = (self.waiting.clone(), self.limit);
        std::iter::from_fn(move || {
            let mut group = waiting.recv().ok()?;
            while group.len() < limit
                && let Ok(more) = waiting.try_recv()
            {
                group.extend(more);
            }
            Some(group.into_iter().unzip())
        })
    }
}

impl<T> Clone for Queue<T> {
    fn clone(&self) -> Self {
        let (sender, waiting) = (self.sender.clone(), self.waiting.clone());
        Self { gathered: Vec::new(), sender, waiting, limit: self.limit }
    }
}

impl Drop for Joined {
    fn drop(&mut self) {
        self.0.drain(..).for_each(|thread| thread.join().expect("a writer panicked"));
    }
}

impl Target for Grouped {
    fn session(&self) -> Box<dyn Session> {
        Box::new(self.queues.clone())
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

impl Session for Queues {
    fn commit(&mut self, commit: Commit, reply: Reply) {
        self.commits.push(commit, reply);
    }

    fn read(&mut self, reads: Vec<Read>, reply: Reply) {
        match &self.readers {
            Some(readers) => readers.read(reads, reply),
            None => self.reads.push(reads, reply),
        }
    }

    fn flush(&mut self) {
        self.commits.flush();
        self.reads.flush();
    }
}
