//! `shardroot apply`
//!
//! One thread parses lines and starts their requests, and the main thread prints their results in
//! order. A run of commits overlaps, and so does a run of reads, but neither overtakes the other:
//! a read sees every earlier line and no later one. An empty commit counts as a read of the root.

mod unprinted;

use std::io::stdin;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Once};
use std::thread;

use anyhow::{Context, Result, anyhow, bail};
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, ready};
use shardroot_client::Client;
use shardroot_store::{Commit, CommitError, Group, Read};
use tokio::sync::Semaphore;

use self::unprinted::{Pending, Unprinted};
use crate::groups::GroupArgs;
use crate::json::{Asked, Failure, Input, Line, ResultLine, level5};
use crate::output::{InPartition, Output};
use crate::runtime;
use crate::task::Task;
use crate::writer::{Writer, WriterArgs};

/// Bytes of commits in flight, so that large ones do not fill the store's queue and get refused.
/// It is the same for the answers that reads are expected to bring.
const WINDOW_BYTES: usize = 8 << 20;
/// What a queue charges for a request and for each of its parts, beyond its keys and values.
const PART_BYTES: usize = 128;
const INTERRUPTED: &str = "interrupted: later lines were not applied";

#[derive(clap::Args)]
#[command(mut_arg("group", |group| group.conflicts_with("dir")))]
pub struct Args {
    /// Requests to have under way at once
    #[arg(long, value_name = "N", default_value_t = 4096, value_parser = clap::value_parser!(u32).range(1..=1 << 20))]
    in_flight: u32,
    /// Stop at the first request that fails, with no later one applied. Requests go one at a time
    // Gains an input that is applied only up to its first failure. Off, because each line then
    // waits for the disk. Turn it on when later lines depend on earlier ones:
    // journal/groups/retention.md.
    #[arg(long, conflicts_with = "in_flight")]
    stop_on_error: bool,
    #[command(flatten)]
    writer: WriterArgs,
    #[command(flatten)]
    tenant: GroupArgs,
}

/// A result, and for a group's the partition that gave it.
type Located = BoxFuture<'static, (ResultLine, Option<u32>)>;

enum Event {
    /// A request's result, and its share of the window.
    Started(Located, u32),
    Ended(Result<()>),
}

struct Starter {
    writer: Writer,
    tenant: GroupArgs,
    names_partition: bool,
    /// Once a line with no group has needed them.
    shards: Option<u32>,
    /// Has `size` permits when nothing is in flight.
    window: Arc<Semaphore>,
    size: u32,
    reading: bool,
    unprinted: Arc<Unprinted>,
    events: Sender<Event>,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    // Lines that name their groups must not wait for partition 0.
    let is_for_groups = |_: &Client| true;
    args.writer.to_show(is_for_groups, |writer| {
        let (events, queue) = channel();
        let size = if args.stop_on_error { 1 } else { args.in_flight };
        let window = Arc::new(Semaphore::new(size as usize));
        let (stop, stopped) = (runtime::stop_signal()?, events.clone());
        let mut starter = Starter {
            writer: writer.clone(),
            tenant: args.tenant.clone(),
            names_partition: args.writer.target.remote.partition.is_some(),
            shards: None,
            window: window.clone(),
            size,
            reading: false,
            unprinted: Unprinted::new(),
            events,
        };

        let stopping = window.clone();
        runtime::get().spawn(async move {
            stop.await;
            // Once the window is empty and closed, every request that started has been printed.
            let _all = stopping.acquire_many(size).await;
            stopping.close();
            stopped.send(Event::Ended(Err(anyhow!(INTERRUPTED))))
        });
        // Not joined: it may be waiting for input that never comes.
        thread::spawn(move || {
            let _entered = runtime::get().enter();
            let ended = starter.start_all();
            starter.events.send(Event::Ended(ended)).ok();
        });
        let printed = print(queue, &window, args.stop_on_error, out);
        window.close();
        printed
    })
}

fn print(queue: Receiver<Event>, window: &Semaphore, stops: bool, out: Output) -> Result<()> {
    let mut lines = out.lines();
    let (mut total, mut failed, mut first) = (0u64, 0u64, None);
    let ended = loop {
        let event = match queue.try_recv() {
            Ok(event) => event,
            Err(_) => lines.flush().and_then(|()| Ok(queue.recv()?))?,
        };
        let (mut pending, share) = match event {
            Event::Started(pending, share) => (pending, share),
            Event::Ended(ended) => break ended,
        };
        let (result, partition) = match (&mut pending).now_or_never() {
            Some(result) => result,
            None => lines.flush().map(|()| runtime::block_on(pending))?,
        };
        lines.push(&InPartition { result: &result, partition })?;
        total += 1;
        if let ResultLine::Failed(failure) = result {
            if stops {
                // The window has no room, so the next request has not started.
                break Err(anyhow!(
                    "stopped at result {total}, and no later line was applied. It is {failure}"
                ));
            }
            failed += 1;
            first.get_or_insert((total, failure));
        }
        window.add_permits(share as usize);
    };
    lines.flush()?;
    ended?;
    if let Some((number, failure)) = first {
        bail!("{failed} of {total} requests failed. The first is result {number}, {failure}");
    }
    Ok(())
}

impl Starter {
    fn start_all(&mut self) -> Result<()> {
        let mut input = Input::new(stdin());
        let (group, lane) = (self.tenant.group(), self.tenant.lane());
        let (writer, first) = (self.writer.clone(), Once::new());
        let parse = |text: &[u8]| {
            first.call_once(|| Task::Input(text).begin_in(&writer));
            let (line, named) = Line::parse_in(text, group.clone(), lane.clone())?;
            let former = match &line.asked {
                Asked::Commit(it) if it.id.is_some() => {
                    level5::former(text, (group.clone(), lane.clone()), it)
                }
                _ => None,
            };
            Ok((line, named, former))
        };
        while let Some(line) = input.read_with(parse).context("cannot read standard input")? {
            let shards = if matches!(line, Ok((_, None, _))) { self.shards()? } else { u32::MAX };
            let checked = line.and_then(|(Line { asked, .. }, group, former)| {
                asked.validate(shards).map_err(|cause| input.mistake(cause))?;
                Ok((asked, group, former))
            });
            let share = self.admit(checked.as_ref().ok().map(|(asked, ..)| asked))?;
            let result = match checked {
                Ok((asked, None, _)) => {
                    self.start(&self.writer, asked).map(|it| (it, None)).boxed()
                }
                Ok((asked, Some(group), former)) => self.start_in(group, asked, former),
                Err(mistake) => invalid(mistake.to_string()),
            };
            self.events.send(Event::Started(result, share)).ok();
        }
        Ok(())
    }

    fn shards(&mut self) -> Result<u32> {
        let is_pool = |it: &Client| runtime::block_on(it.is_given_a_pool()).unwrap_or(false);
        let shards = match (self.shards, &self.writer) {
            (Some(shards), _) => shards,
            (None, Writer::Client { client, .. }) if self.names_partition || !is_pool(client) => {
                runtime::block_on(client.shards())?
            }
            (None, writer) => writer.shards(),
        };
        Ok(*self.shards.insert(shards))
    }

    /// Waits until the request may start, and takes its share of the window.
    fn admit(&mut self, asked: Option<&Asked>) -> Result<u32> {
        let (reading, bytes) = match asked {
            Some(Asked::Commit(commit)) => {
                let parts = 1 + commit.parts();
                (
                    commit.ops.is_empty() && commit.letters.is_empty(),
                    commit.bytes() + PART_BYTES * parts,
                )
            }
            Some(Asked::Read(read)) => (true, self.size_of(std::slice::from_ref(read))),
            Some(Asked::Reads(reads)) => (true, self.size_of(reads)),
            None => (self.reading, 0),
        };
        let size = self.size as usize;
        let share = (bytes * size / WINDOW_BYTES).clamp(1, size) as u32;
        let wanted = if reading == self.reading { share } else { self.size };
        self.reading = reading;
        let mut permits = match self.window.try_acquire_many(wanted) {
            Ok(permits) => permits,
            Err(_) => runtime::block_on(self.window.acquire_many(wanted))
                .map_err(|_| anyhow!(INTERRUPTED))?,
        };
        permits.split(share as usize).expect("no share exceeds the window").forget();
        Ok(share)
    }

    /// The larger of what `reads` hold and what they are likely to bring.
    fn size_of(&self, reads: &[Read]) -> usize {
        let asked: usize = reads.iter().map(|read| read.bytes() + PART_BYTES).sum();
        self.unprinted.expected().max(PART_BYTES + asked)
    }

    /// A commit that is invalid may have been saved in its [`former`](level5::former) order.
    fn start_in(&self, group: Group, asked: Asked, former: Option<Commit>) -> Located {
        if let Asked::Commit(commit) = asked {
            let appends = commit.appends();
            let result = |outcome| ResultLine::of_commit(outcome, appends);
            let outcome = self.writer.commit_located(commit.in_group(group));
            if let (Some(former), Writer::Client { client, .. }) = (former, &self.writer) {
                let client = client.clone();
                return Box::pin(async move {
                    let ((outcome, partition), appends) = (outcome.await, former.appends());
                    if matches!(outcome, Err(CommitError::Invalid(_)))
                        && let Some((found, at)) = level5::look_up(&client, former, None).await
                    {
                        return (ResultLine::of_commit(found, appends), at);
                    }
                    (result(outcome), partition)
                });
            }
            return outcome.map(move |(outcome, partition)| (result(outcome), partition)).boxed();
        }
        match self.writer.reading(group) {
            Some(reader) => {
                self.start(&reader, asked).map(move |it| (it, reader.partition())).boxed()
            }
            None => invalid("only a cluster can place a group".into()),
        }
    }

    fn start(&self, writer: &Writer, asked: Asked) -> Pending {
        match asked {
            Asked::Commit(commit) => {
                let (appends, outcome) = (commit.appends(), writer.commit(commit));
                outcome.map(|outcome| ResultLine::of_commit(outcome, appends)).boxed()
            }
            Asked::Read(read) => self.unprinted.answer(writer, read),
            Asked::Reads(reads) => self.unprinted.read(writer, reads),
        }
    }
}

fn invalid(message: String) -> Located {
    ready((ResultLine::Failed(Failure::new("invalid", message)), None)).boxed()
}
