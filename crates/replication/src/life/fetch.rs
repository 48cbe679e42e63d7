//! Brings a closed store up to a peer's, by fetching only what it lacks.
//!
//! A *round* fetches one image, which its source pins while it goes on committing. A round may end
//! early: the pin grows too costly, the source stalls or restarts, or this node does. The shards
//! that have come are kept, and the next round needs only what has changed in them, from any peer.

use std::sync::Arc;
use std::time::Duration;
use std::vec;

use futures_util::future::try_join_all;
use futures_util::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use shardroot_store::env::Env;
use shardroot_store::image::{Image, Piece, Request, Staging, Steps};
use shardroot_store::{Bytes, Error, ShardId};

use super::pace::Pace;
use super::source::{NEXT_PAGE, Offer, Opening};
use super::{Fetching, Host, Line, unless};
use crate::Member;

/// The most connections. Networks limit each one, and a distant one idles between its requests.
const LINES: u64 = 8;
/// How many neighbouring requests a connection takes at a time.
const RUN: usize = 16;
/// How many pieces are written at once. One answer may hold hundreds of files, each with its own sync.
const WRITERS: usize = 32;
/// How long a source may take over one request. A connection's pings do not notice a hung disk.
const PATIENCE: Duration = Duration::from_secs(60);

pub(super) struct Fetcher {
    env: Env,
    request_bytes: u64,
    pace: Mutex<Pace>,
}

/// Why a round ended early.
enum Failure {
    /// The source failed after some files had come, so it is worth asking again.
    Interrupted(String),
    /// A file failed its check. The source may have lost power, and have to mend its logs.
    Wrong(String),
    /// The same source would do no better.
    Stuck(String),
}

/// One round, once its image is known.
struct Round<'a, H> {
    host: &'a H,
    fetcher: &'a Fetcher,
    source: &'a Member,
    /// The bytes that it lacked at the start.
    total: u64,
    errands: Mutex<Errands>,
}

#[derive(Default)]
struct Errands {
    /// What is still to be asked for in the present step.
    requests: vec::IntoIter<Request>,
    /// Bytes that have come in this round.
    done: u64,
    failure: Option<Failure>,
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        match error {
            Error::Damaged { .. } => Self::Wrong(error.to_string()),
            _ => Self::Stuck(error.to_string()),
        }
    }
}

impl Fetcher {
    pub fn new(env: Env, Fetching { rate, request_bytes }: Fetching) -> Self {
        Self { env, request_bytes, pace: Mutex::new(Pace::new(rate)) }
    }

    /// Installs the image of `leader`, or failing that of any peer that serves. The error says
    /// what went wrong with each.
    pub async fn fetch(
        &self,
        host: &impl Host,
        leader: &Member,
        damaged: &[ShardId],
        past: Option<u64>,
        term: u64,
    ) -> Result<(), String> {
        self.pace.lock().resume(past.is_some(), self.now());
        let mut sources = host.peers().await;
        sources.retain(|peer| peer.id != leader.id);
        sources.insert(0, leader.clone());
        // A leader that has just asked for this may be unable to serve until the fetch is done.
        // Any other peer that does not serve may be waiting for this node's vote.
        let mut failures = Vec::new();
        for source in &sources {
            let only_if_serving = source.id != leader.id;
            let mut opening = Opening { only_if_serving, pin: 0, mended: false, term };
            loop {
                match self.round(host, source, opening, damaged, past).await {
                    Ok(()) => return Ok(()),
                    Err(Failure::Interrupted(why)) => {
                        tracing::info!("the fetch goes on with a later image: {why}");
                        opening.only_if_serving = true;
                    }
                    Err(Failure::Wrong(_)) if !opening.mended => {
                        tracing::info!(
                            "a file failed its check, so the source is to mend its logs"
                        );
                        opening.mended = true;
                    }
                    Err(Failure::Wrong(why) | Failure::Stuck(why)) => {
                        break failures.push(format!("{} ({why})", source.address));
                    }
                }
            }
        }
        Err(format!("cannot fetch from a peer: tried [{}]", failures.join(", ")))
    }

    async fn round<H: Host>(
        &self,
        host: &H,
        source: &Member,
        opening: Opening,
        damaged: &[ShardId],
        past: Option<u64>,
    ) -> Result<(), Failure> {
        let (started, address) = (self.now(), &source.address);
        let connect = |opening| patiently(host, host.connect(source, opening));
        let (mut first, answer) = connect(opening).await.map_err(Failure::Stuck)?;
        let Offer { pin, is_replicated, image, image_bytes } = Offer::decode(&answer)?;
        let image = read_image(host, &mut first, image.to_vec(), image_bytes).await?;
        if past.is_some_and(|index| image.index() <= index) {
            let why = "its image is not yet past this node's log";
            return Err(Failure::Stuck(why.into()));
        }
        self.pace.lock().begin(source.id, &image, started);

        let (env, seq, damaged) = (self.env.clone(), image.head().seq, damaged.to_vec());
        let request_bytes = self.request_bytes;
        let begin = move || {
            let staging = Staging::begin(&env, image, &damaged)?;
            // A store that is only behind has just been read, so this error may well pass.
            past.map_or(Ok(()), |_| staging.check_own_was_read())?;
            Steps::new(staging, request_bytes, is_replicated)
        };
        let steps = host.blocking(begin).await?;
        let total = lacking(&steps);
        self.pace.lock().lacking = total;
        tracing::info!("fetching {total} bytes from {address}, to reach seq {seq}");

        let count = LINES.min(total / request_bytes / RUN as u64);
        let more = try_join_all((1..count).map(|_| connect(Opening { pin, ..opening }))).await;
        let more = more.map_err(Failure::Stuck)?.into_iter().map(|(line, _)| line);
        let round = Round { host, fetcher: self, source, total, errands: Mutex::default() };
        let steps = round.run(steps, more.chain([first]).collect()).await?;
        host.blocking(move || steps.install()).await?;
        self.pace.lock().installed = Some(self.now());
        tracing::info!("installed seq {seq} from {address} in {:.1?}", self.now() - started);
        Ok(())
    }

    fn now(&self) -> Duration {
        self.env.clock.monotonic()
    }
}

impl<H: Host> Round<'_, H> {
    /// Fetches every step. The source's pin ends with `lines`.
    async fn run(&self, mut steps: Steps, mut lines: Vec<H::Line>) -> Result<Steps, Failure> {
        loop {
            let requests;
            (requests, steps) = self.host.blocking(move || (steps.next_step(), steps)).await;
            let Some(requests) = requests? else { return Ok(steps) };
            self.errands.lock().requests = requests.into_iter();
            let answers = stream::select_all(lines.iter_mut().map(|it| Box::pin(self.carry(it))));
            let at_hand = stream::iter(steps.at_hand()).map(|piece| (piece, Bytes::new()));
            let pieces = at_hand.chain(answers.flat_map(stream::iter));
            // After a failure too, every write is awaited, since it holds the directory's lock.
            pieces.for_each_concurrent(WRITERS, |it| self.stage(steps.staging(), it)).await;

            let Some(failure) = self.errands.lock().failure.take() else { continue };
            let has_gained = lacking(&steps) < self.total;
            self.host.blocking(move || steps.keep()).await?;
            return Err(match failure {
                Failure::Interrupted(why) if !has_gained => Failure::Stuck(why),
                failure => failure,
            });
        }
    }

    /// Takes a run of requests whenever `line` is free, and gives the pieces of each answer.
    fn carry(&self, line: &mut H::Line) -> impl Stream<Item = Vec<(Piece, Bytes)>> {
        stream::unfold((line, Vec::new().into_iter()), |(line, mut run)| async {
            let request = self.errands.lock().next(&mut run)?;
            let wait = self.fetcher.pace.lock().book(request.bytes(), self.fetcher.now());
            self.host.sleep(wait).await;
            let answer = patiently(self.host, line.ask(request.encode().into())).await;
            let fail = |why| self.errands.lock().fail(Failure::Interrupted(why));
            let (bytes, gear) = answer.map_err(fail).ok()?;
            self.fetcher.pace.lock().gear = gear;
            let pieces = request.split(bytes).map_err(|it| self.errands.lock().fail(it.into()));
            Some((pieces.ok()?, (line, run)))
        })
    }

    async fn stage(&self, staging: &Arc<Staging>, (piece, bytes): (Piece, Bytes)) {
        let staging = staging.clone();
        let put = self.host.blocking(move || staging.put_piece(&piece, &bytes)).await;
        let mut errands = self.errands.lock();
        errands.done += piece.len;
        put.unwrap_or_else(|error| errands.fail(error.into()));
        let (address, done, total) = (&self.source.address, errands.done >> 20, self.total >> 20);
        let detail = format!("it is fetching from {address}: {done} of {total} MiB");
        self.host.show_progress(detail, errands.done);
    }
}

impl Errands {
    /// The next request of a connection's `run`, or of a new one. None after a failure.
    fn next(&mut self, run: &mut vec::IntoIter<Request>) -> Option<Request> {
        if run.len() == 0 {
            *run = Vec::from_iter(self.requests.by_ref().take(RUN)).into_iter();
        }
        run.next().filter(|_| self.failure.is_none())
    }

    fn fail(&mut self, failure: Failure) {
        self.failure.get_or_insert(failure);
    }
}

/// Asks for the pages of an image that follow `bytes`, until there are `len`.
async fn read_image<H: Host>(
    host: &H,
    line: &mut H::Line,
    mut bytes: Vec<u8>,
    len: u64,
) -> Result<Image, Failure> {
    while (bytes.len() as u64) < len {
        let (page, _) = patiently(host, line.ask(NEXT_PAGE)).await.map_err(Failure::Stuck)?;
        bytes.extend(page);
    }
    Ok(host.blocking(move || Image::decode(&bytes)).await?)
}

fn lacking(steps: &Steps) -> u64 {
    steps.staging().lacking().map(|piece| piece.len).sum()
}

async fn patiently<T>(
    host: &impl Host,
    call: impl Future<Output = Result<T, String>>,
) -> Result<T, String> {
    unless(host.sleep(PATIENCE), call).await.unwrap_or_else(|| Err("it stalled".into()))
}
