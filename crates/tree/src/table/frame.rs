//! How a block lies in a file: compressed if that pays, and checksummed.
//!
//! ```text
//! frame = (body 0 | body_length:varint lz4(body) 1 | body_length:varint columns(body) 2) checksum:u32
//! ```

use bytes::Bytes;
use lz4_flex::block::{compress_into, decompress_into, get_maximum_output_size};
use serde::{Deserialize, Serialize};

use super::block::Block;
use super::columns::{self, Packer};
use crate::format::checksum;
use crate::format::entry::{put_varint, take_varint};
use crate::limits;

const PLAIN: u8 = 0;
const LZ4: u8 = 1;
const COLUMNS: u8 = 2;

/// No block is larger than the largest value and a block of small ones.
const LARGEST_BODY: u64 = limits::VALUE_BYTES as u64 + (1 << 20);

/// Where a frame lies in its table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// Its first byte.
    pub offset: u64,
    /// Its length in bytes.
    pub len: u64,
}

impl Location {
    /// The offset just past the frame.
    pub fn end(self) -> u64 {
        self.offset.saturating_add(self.len)
    }

    /// Appends it to `out`, as two varints.
    pub fn encode(self, out: &mut Vec<u8>) {
        put_varint(out, self.offset);
        put_varint(out, self.len);
    }

    /// Takes one from the front of `input`.
    pub fn decode(input: &mut &[u8]) -> Option<Self> {
        Some(Self { offset: take_varint(input)?, len: take_varint(input)? })
    }
}

/// How to try to make a body smaller.
pub(super) enum Codec<'a> {
    Plain,
    Lz4,
    /// Only for a data block.
    Columns(&'a mut Packer),
}

/// Appends `body` compressed and gives the mark of its codec, unless that would save less than an eighth.
fn compress(body: &[u8], codec: Codec<'_>, out: &mut Vec<u8>) -> Option<u8> {
    let start = out.len();
    let mark = match codec {
        Codec::Plain => return None,
        Codec::Columns(packer) if body.len() <= columns::LARGEST => {
            put_varint(out, body.len() as u64);
            packer.pack(&Block::parse(Bytes::copy_from_slice(body)).expect("it is a block"), out);
            COLUMNS
        }
        Codec::Lz4 | Codec::Columns(_) => {
            put_varint(out, body.len() as u64);
            let packed = out.len();
            out.resize(packed + get_maximum_output_size(body.len()), 0);
            let len = compress_into(body, &mut out[packed..]).expect("there is room for any input");
            out.truncate(packed + len);
            LZ4
        }
    };
    if out.len() - start < body.len() - body.len() / 8 {
        return Some(mark);
    }
    out.truncate(start);
    None
}

/// The offset is mixed in, so that a frame which was written to the wrong place does not pass.
fn frame_checksum(bytes: &[u8], salt: u32, offset: u64) -> [u8; 4] {
    (checksum(bytes) ^ salt ^ offset as u32).to_le_bytes()
}

/// Appends the frame that holds `body` at `offset` of its table, and says if it is compressed.
pub(super) fn seal(
    body: &[u8],
    codec: Codec<'_>,
    salt: u32,
    offset: u64,
    out: &mut Vec<u8>,
) -> bool {
    let start = out.len();
    let mark = compress(body, codec, out);
    if mark.is_none() {
        out.extend_from_slice(body);
    }
    out.push(mark.unwrap_or(PLAIN));
    let sum = frame_checksum(&out[start..], salt, offset);
    out.extend_from_slice(&sum);
    mark.is_some()
}

/// Whether the body of `frame` will be a slice of it. It is not checked.
pub(super) fn is_plain(frame: &[u8]) -> bool {
    matches!(frame, [.., PLAIN, _, _, _, _])
}

/// How long `frame` says that its body is. It is not checked.
pub(super) fn body_len(frame: &[u8]) -> u64 {
    match frame {
        [packed @ .., LZ4 | COLUMNS, _, _, _, _] => take_varint(&mut &*packed).unwrap_or(0),
        plain => plain.len() as u64,
    }
}

/// The body of `frame`, if it is intact.
pub(super) fn open(mut frame: Bytes, salt: u32, offset: u64) -> Option<Bytes> {
    let (checked, sum) = frame.split_last_chunk::<4>()?;
    if *sum != frame_checksum(checked, salt, offset) {
        return None;
    }
    match checked.split_last()? {
        (&PLAIN, body) => {
            let len = body.len();
            frame.truncate(len);
            Some(frame)
        }
        (&LZ4, mut packed) => {
            let len = take_varint(&mut packed).filter(|&len| len <= LARGEST_BODY)?;
            let mut body = vec![0; len as usize];
            (decompress_into(packed, &mut body).ok()? == body.len()).then(|| body.into())
        }
        (&COLUMNS, mut packed) => {
            let len = take_varint(&mut packed)?.try_into().ok()?;
            columns::unpack(packed, len).map(Bytes::from)
        }
        _ => None,
    }
}
