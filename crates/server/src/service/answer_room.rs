//! The room that a read takes before it is decoded, and before a large answer is built.
//!
//! An answer's size is known only once it has been read. So each attempt may hold only so much, and one
//! that needs more drops all that it has, waits for more room, and starts again. Every read that is
//! too much for a ring passes [`with_room`].

use std::sync::LazyLock;

use shardroot_store::{Charge, Memory, Read, Reads, Use, limits};
use shardroot_wire::pb;
use shardroot_wire::read_stream::response_len;
use tonic::Status;

use crate::net::Framed;
use crate::net::outflow::{Allowance, Room, SMALL_ANSWER, fit, no_room};

/// Each attempt may hold this many times as much as the last, so those that fail cost little.
const GROWTH: usize = 8;
/// A query of more parts than this costs so much to decode that its second attempt is its last.
const MOST_REPEATED: usize = 8192;
/// With this much room an attempt may hold anything that the limits allow.
const WHOLE: usize = limits::READ_BYTES + limits::VALUE_BYTES;
/// What a part of a query takes once it is decoded, parsed and answered, besides its keys and values.
const PART_COST: usize = size_of::<pb::Read>() + 2 * size_of::<Read>();
/// A query that takes more than this waits only behind others that do.
const WIDEST: usize = 2 << 20;

/// Answers, and the room that they have until they are encoded.
pub(super) struct Built {
    pub reads: Reads,
    pub room: Vec<Charge>,
}

/// `None` if the answers are larger than the attempt might hold.
pub(super) type Attempt = Result<Option<Built>, Status>;

impl From<Reads> for Built {
    fn from(reads: Reads) -> Self {
        Self { reads, room: Vec::new() }
    }
}

/// What an attempt may hold with no room in the readers' share. Only a few threads make such attempts.
pub(super) fn unreserved(memory: &Memory) -> usize {
    (memory.limit(Use::Work) / 20) as usize
}

/// Room for a thread that may meet large blocks.
pub(super) async fn room_to_work(memory: &Memory) -> Charge {
    memory.charge(Use::Work, (unreserved(memory) + limits::VALUE_BYTES) as u64).await
}

/// Room to decode a wide query of so many `bytes` and `parts`. Its holder must not wait for its caller.
pub(super) async fn room_to_decode(memory: &Memory, bytes: usize, parts: usize) -> Charge {
    let cost = bytes + parts * PART_COST;
    memory.charge(if cost > WIDEST { Use::WidestQueries } else { Use::Queries }, cost as u64).await
}

/// Makes `attempt`s, each told the most that it may hold, until an answer fits its room. A small one
/// comes with none. `wanted` is the size that an earlier attempt has found, and `parts` those of a wide query.
///
/// `unread` is the stream's allowance. A single call has none, and is refused if its answer finds no room.
pub(super) async fn with_room<F: Future<Output = Attempt>>(
    (memory, unread): (&Memory, Option<&Allowance>),
    (mut wanted, parts): (Option<usize>, usize),
    mut attempt: impl FnMut(usize) -> F,
    encode: impl FnOnce(Reads, usize) -> Framed,
) -> Result<(Framed, Option<Room>), Status> {
    let (is_single, own) = (unread.is_none(), LazyLock::new(|| Allowance::new(1)));
    let unread = || unread.unwrap_or_else(|| &own);
    loop {
        let room = match wanted {
            Some(bytes) => Some(unread().take_large(memory, bytes).await?),
            None => None,
        };
        let most = wanted.unwrap_or(0).max(unreserved(memory));
        let Some(built) = attempt(if most < WHOLE { most } else { usize::MAX }).await? else {
            let is_step = most * GROWTH <= WHOLE / 2 && parts <= MOST_REPEATED;
            wanted = Some(if is_step { most * GROWTH } else { WHOLE });
            continue;
        };
        let len = response_len(&built.reads);
        let mut room =
            room.or_else(|| (len > SMALL_ANSWER).then(|| unread().try_take(memory, len))?);
        if room.is_some() || len <= SMALL_ANSWER {
            let framed = encode(built.reads, len);
            room.iter_mut().for_each(|room| fit(room, len));
            return Ok((framed, room));
        } else if is_single {
            return Err(no_room());
        }
        wanted = Some(len);
    }
}
