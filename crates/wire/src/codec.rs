//! Protobuf encoding, with a bound on what a request may decode to.

use std::any::TypeId;
use std::marker::PhantomData;

use prost::Message;
use prost::bytes::Buf;
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use shardroot_types::limits::COMMIT_OPS;
use tonic::Status;
use tonic::codec::{self, BufferSettings, DecodeBuf};
use tonic_prost::ProstEncoder;

use crate::{MAX_MESSAGE_BYTES, pb};

/// The most parts in a request: commits, conditions, operations, queries and reads. An empty part
/// takes 2 bytes on the wire and over 100 in memory, so a limit on bytes alone would not do.
pub const MAX_PARTS: usize = 2 * COMMIT_OPS + 1000;
/// In every request that has parts, they are in this field or directly inside it.
const PARTS_FIELD: u32 = 2;
/// Or they are the lanes of a group, which has this field in a header, a commit and a query.
const GROUP_FIELD: u32 = 15;
const SEND_FIELD: u32 = 14;
/// The most that a batch adds to its one request: a header, a tenure, and a tag or a client's own identity.
const BATCH_BYTES: usize = 1 << 10;
const BATCH_PARTS: usize = 8;

/// Encodes `T` and decodes `U`.
pub(crate) struct Codec<T, U>(PhantomData<(T, U)>);

#[derive(Default)]
pub(crate) struct Decoder<U>(PhantomData<U>);

impl<T, U> Default for Codec<T, U> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<T: Message + 'static, U: Message + Default + 'static> codec::Codec for Codec<T, U> {
    type Encode = T;
    type Decode = U;
    type Encoder = ProstEncoder<T>;
    type Decoder = Decoder<U>;

    fn encoder(&mut self) -> Self::Encoder {
        ProstEncoder::new(buffers())
    }

    fn decoder(&mut self) -> Self::Decoder {
        Decoder(PhantomData)
    }
}

impl<U: Message + Default + 'static> codec::Decoder for Decoder<U> {
    type Item = U;
    type Error = Status;

    fn decode(&mut self, message: &mut DecodeBuf<'_>) -> Result<Option<U>, Status> {
        decode(message).map(Some)
    }

    fn buffer_settings(&self) -> BufferSettings {
        buffers()
    }
}

/// Decodes a message that lies in one piece.
pub fn decode<U: Message + Default + 'static>(message: impl Buf) -> Result<U, Status> {
    if has_parts::<U>() {
        check_parts(message.chunk())?;
    }
    U::decode(message).map_err(malformed)
}

pub(crate) fn malformed(error: prost::DecodeError) -> Status {
    Status::invalid_argument(format!("malformed message: {error}"))
}

/// Refuses a request that has too many parts.
pub(crate) fn check_parts(request: &[u8]) -> Result<(), Status> {
    if request.len() > 2 * MAX_PARTS {
        parts_within_limit(request)?;
    }
    Ok(())
}

/// How many parts a request has, unless that is too many.
pub(crate) fn parts_within_limit(request: &[u8]) -> Result<usize, Status> {
    let parts = count_parts(request, 0).map_err(malformed)?;
    check_count(parts).map(|()| parts)
}

/// Refuses a request of too many `parts`.
pub fn check_count(parts: usize) -> Result<(), Status> {
    if parts > MAX_PARTS {
        return Err(Status::invalid_argument(format!(
            "request too large: {parts} parts, and the limit is {MAX_PARTS}; split it. Operations, \
             conditions, reads, lanes and letters all count"
        )));
    }
    Ok(())
}

/// Refuses a request of too many `bytes`.
pub fn check_length(bytes: usize) -> Result<(), Status> {
    if bytes > MAX_MESSAGE_BYTES {
        return Err(Status::invalid_argument(format!(
            "message too large: {bytes} bytes, and the limit is {MAX_MESSAGE_BYTES}; split it"
        )));
    }
    Ok(())
}

/// Refuses the `fields` of a commit or a query, with so many `more` bytes, if a node would refuse a
/// batch of only that one. The node could only end its stream, which other requests share.
pub(crate) fn check_alone(fields: &[u8], more: usize) -> Result<(), Status> {
    check_length(fields.len() + more + BATCH_BYTES)?;
    // A part takes at least two bytes.
    if fields.len() / 2 + BATCH_PARTS > MAX_PARTS {
        check_count(count_parts(fields, 1).map_err(malformed)? + BATCH_PARTS)?;
    }
    Ok(())
}

/// Every call allocates both of its buffers, so they start small.
fn buffers() -> BufferSettings {
    BufferSettings::new(1 << 10, 32 << 10)
}

fn has_parts<U: 'static>() -> bool {
    let requests = [
        TypeId::of::<pb::CommitRequest>(),
        TypeId::of::<pb::CommitBatch>(),
        TypeId::of::<pb::ReadRequest>(),
        TypeId::of::<pb::ReadBatch>(),
        TypeId::of::<pb::GetRequest>(),
        TypeId::of::<pb::ScanRequest>(),
    ];
    requests.contains(&TypeId::of::<U>())
}

/// Counts the fields that are parts, without decoding them.
pub(crate) fn count_parts(mut message: &[u8], depth: u8) -> Result<usize, prost::DecodeError> {
    let mut parts = 0;
    while !message.is_empty() {
        let (field, kind) = decode_key(&mut message)?;
        let before = message;
        skip_field(kind, field, &mut message, DecodeContext::default())?;
        if kind == WireType::LengthDelimited {
            parts += usize::from(field >= PARTS_FIELD);
            if depth == 0 && field <= PARTS_FIELD
                || matches!((depth, field), (1 | 2, GROUP_FIELD) | (1, SEND_FIELD))
            {
                let mut inner = &before[..before.len() - message.len()];
                decode_varint(&mut inner)?;
                parts += count_parts(inner, depth + 1)?;
            }
        }
    }
    Ok(parts)
}
