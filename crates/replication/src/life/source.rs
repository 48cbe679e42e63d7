//! Serves this node's store to a peer that fetches it. It pins one root and goes on committing.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shardroot_store::env::Env;
use shardroot_store::image::{Request, Source};
use shardroot_store::observer::Observer;
use shardroot_store::{Bytes, Error, Result};

use crate::{Fetcher, MemberStatus, Role, Status};

/// What a peer says when it connects.
#[derive(Clone, Copy, Debug)]
pub struct Opening {
    /// Refuse unless this node leads or follows.
    pub only_if_serving: bool,
    /// The pin that another of its connections was given, or 0 for a new one.
    pub pin: u64,
    /// A file has failed the caller's check, so a new pin must not
    /// [trust its logs](Source::trusting_logs).
    pub mended: bool,
    /// See [`Fetcher::term`].
    pub term: u64,
}

/// The size of a page of an image, which can be larger than any message.
const PAGE_BYTES: usize = 4 << 20;

/// The request for the next page.
pub(super) const NEXT_PAGE: Bytes = Bytes::new();

/// The answer to an [`Opening`].
#[derive(Serialize, Deserialize)]
pub(super) struct Offer<'a> {
    pub pin: u64,
    /// Two nodes besides the caller are known to be healthy.
    pub is_replicated: bool,
    /// Encoded, or the first page of that. Only a new pin comes with it.
    pub image: &'a [u8],
    /// The size of all its pages.
    pub image_bytes: u64,
}

/// The roots that peers are fetching. Each pin lasts as long as a [`Reader`] uses it.
#[derive(Default)]
pub struct Pins(Mutex<BTreeMap<u64, Weak<Source>>>);

/// Reads pieces for one connection.
pub struct Reader {
    source: Arc<Source>,
    /// The pages of the image that have yet to be sent.
    pages: Mutex<Bytes>,
    env: Env,
    fetcher: Mutex<Fetcher>,
}

impl<'a> Offer<'a> {
    pub fn decode(bytes: &'a [u8]) -> Result<Self> {
        postcard::from_bytes(bytes).map_err(|_| Error::Invalid("its answer cannot be read".into()))
    }
}

impl Pins {
    /// Whether any peer is fetching.
    pub fn is_held(&self) -> bool {
        self.0.lock().values().any(|pin| pin.strong_count() > 0)
    }

    /// Answers the peer at `caller`, for a node with `status` whose store is in `env`. It reads the
    /// disk. Pass any error, here or from the reader, to
    /// [`Store::report_damage`](shardroot_store::Store::report_damage).
    pub fn open(
        &self,
        env: &Env,
        status: &Status,
        caller: &str,
        opening: Opening,
    ) -> Result<(Reader, Vec<u8>)> {
        if opening.only_if_serving && !matches!(status.role, Role::Leader | Role::Follower) {
            return Err(Error::Unavailable("it is recovering too".into()));
        }
        let (name, pin, image) = match opening.pin {
            0 => {
                let (name, pin) =
                    ((env.random)().max(1), Arc::new(pin(env.clone(), opening.mended)?));
                let mut pins = self.0.lock();
                pins.retain(|_, pin| pin.strong_count() > 0);
                pins.insert(name, Arc::downgrade(&pin));
                drop(pins);
                let image = pin.image().encode();
                (name, pin, image)
            }
            name => {
                let pin = self.0.lock().get(&name).and_then(Weak::upgrade);
                (name, pin.ok_or_else(|| Error::Unavailable("its pin is gone".into()))?, Vec::new())
            }
        };
        let is_copy = |it: &&MemberStatus| it.healthy == Some(true) && it.member.address != caller;
        let is_replicated = !status.damaged && status.members.iter().filter(is_copy).count() >= 2;
        let (image_bytes, mut pages) = (image.len() as u64, Bytes::from(image));
        let image = &next_page(&mut pages);
        let offer = Offer { pin: name, is_replicated, image, image_bytes };
        let offer = postcard::to_stdvec(&offer).expect("an offer always serializes");
        let (answered, index) = (env.clock.monotonic(), pin.image().index());
        let fetcher = Fetcher { address: caller.into(), term: opening.term, answered, index };
        let (pages, fetcher) = (pages.into(), fetcher.into());
        Ok((Reader { source: pin, pages, env: env.clone(), fetcher }, offer))
    }
}

impl Reader {
    /// What a request that has just come shows of its sender.
    pub fn fetcher(&self) -> Fetcher {
        self.fetcher.lock().clone()
    }

    /// The bytes that the peer's `request` asks for. It reads the disk. The replica must have
    /// agreed to an [`Input::Fetching`](crate::Input::Fetching) first.
    pub fn read(&self, request: &[u8]) -> Result<Vec<u8>> {
        self.fetcher.lock().answered = self.env.clock.monotonic();
        let mut pages = self.pages.lock();
        if request == NEXT_PAGE && !pages.is_empty() {
            return Ok(next_page(&mut pages).into());
        }
        drop(pages);
        self.source.read(&Request::decode(request)?)
    }
}

/// Takes a page off `pages`. The last one takes their memory with it.
fn next_page(pages: &mut Bytes) -> Bytes {
    if pages.len() > PAGE_BYTES { pages.split_to(PAGE_BYTES) } else { std::mem::take(pages) }
}

fn pin(env: Env, mended: bool) -> Result<Source> {
    let source =
        Source::new(Observer::open_in(env, Default::default())?.files_in_force()?.in_turns()?);
    Ok(if mended { source } else { source.trusting_logs() })
}
