//! What a writer asks of its helper. A message is a run of orders, each a head and then its bytes.

/// The helper maps this much of a file at a time, from a multiple of it. No page is larger.
pub const WINDOW: u64 = 64 << 10;
/// The helper has this many windows. Linux allows a process 65,530 mappings.
pub(super) const SLOTS: u32 = 16_384;
/// A message has at most this many bytes, which is within a socket's usual buffer.
pub(super) const MOST_BYTES: usize = 96 << 10;
/// A message brings at most this many descriptors.
pub(super) const MOST_FILES: usize = 64;

const HEAD: usize = 4 * size_of::<u32>();

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Order<'a> {
    /// Show that window of the message's next file in `slot`.
    Map {
        slot: u32,
        window: u32,
    },
    /// Write `bytes` at `at` in the slot's window, and see that the byte at `witness` is not zero.
    Copy {
        slot: u32,
        at: u16,
        witness: Option<u16>,
        bytes: &'a [u8],
    },
    Unmap {
        slot: u32,
    },
    /// Say that all orders so far are done.
    Answer,
}

impl<'a> Order<'a> {
    /// The bytes that an order takes in a message, with `len` of its own.
    pub fn size(len: usize) -> usize {
        HEAD + len
    }

    pub fn encode(self, message: &mut Vec<u8>) {
        let (head, bytes): ([u32; 4], &[u8]) = match self {
            Self::Map { slot, window } => ([0, slot, window, 0], &[]),
            Self::Copy { slot, at, witness, bytes } => {
                let places = u32::from(at) << 16 | u32::from(witness.unwrap_or(at));
                ([1, slot, places, bytes.len() as u32], bytes)
            }
            Self::Unmap { slot } => ([2, slot, 0, 0], &[]),
            Self::Answer => ([3, 0, 0, 0], &[]),
        };
        message.extend_from_slice(head.map(u32::to_ne_bytes).as_flattened());
        message.extend_from_slice(bytes);
    }

    /// The orders of a message that this same program has encoded.
    pub fn all_in(mut message: &'a [u8]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let (head, rest) = message.split_first_chunk::<HEAD>()?;
            let [kind, slot, value, len] =
                std::array::from_fn(|at| u32::from_ne_bytes(head.as_chunks().0[at]));
            let bytes;
            (bytes, message) = rest.split_at(len as usize);
            let (at, witness) = ((value >> 16) as u16, value as u16);
            Some(match kind {
                0 => Self::Map { slot, window: value },
                1 => Self::Copy { slot, at, witness: (witness != at).then_some(witness), bytes },
                2 => Self::Unmap { slot },
                _ => Self::Answer,
            })
        })
    }
}
