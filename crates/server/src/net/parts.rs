//! A bound on what any caller's message may decode to.
//!
//! An empty part takes two bytes on the wire, and up to a hundred times as many in memory. So the
//! entries of every list in a large message are counted first, by the protocol's own description.

use std::collections::HashMap;
use std::sync::LazyLock;

use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use prost::{DecodeError, Message};
use prost_types::field_descriptor_proto::{Label, Type};
use prost_types::{DescriptorProto, FileDescriptorSet};
use shardroot_store::limits::COMMIT_BYTES;
use shardroot_wire::{MAX_PARTS, Malformed, check_count, pb};
use tonic::Status;

/// Blanks are no parts. Each adds twenty digits to its commit, which so bounds them.
const BLANK: &str = ".shardroot.v1.Blank";
const MAX_BLANKS: usize = COMMIT_BYTES / 20;
/// No request has messages so deep within it.
const DEEPEST: usize = 32;

static PROTOCOL: LazyLock<Protocol> = LazyLock::new(Protocol::new);

#[derive(Default)]
struct Protocol {
    /// The name of each path's request.
    requests: HashMap<String, String>,
    messages: HashMap<String, DescriptorProto>,
}

#[derive(Default)]
struct Count {
    parts: usize,
    blanks: usize,
}

/// Refuses a `message` to the call at `path` that has too many parts.
pub(super) fn check(path: &str, message: &[u8]) -> Result<(), Status> {
    if message.len() <= MAX_PARTS {
        return Ok(());
    }
    let (Some(name), mut count) = (PROTOCOL.requests.get(path), Count::default()) else {
        return Ok(());
    };
    PROTOCOL.count((name, 0), message, &mut count).map_err(|_| Malformed("it does not decode"))?;
    if count.blanks > MAX_BLANKS {
        return Err(Status::invalid_argument(format!(
            "request too large: {} blanks, and no commit has room for more than {MAX_BLANKS}; split it",
            count.blanks
        )));
    }
    check_count(count.parts)
}

impl Protocol {
    fn new() -> Self {
        let files = FileDescriptorSet::decode(pb::DESCRIPTORS).expect("the build wrote them").file;
        let mut protocol = Self::default();
        for file in files {
            let package = file.package().to_owned();
            for (service, call) in
                file.service.iter().flat_map(|it| it.method.iter().map(move |call| (it, call)))
            {
                let path = format!("/{package}.{}/{}", service.name(), call.name());
                protocol.requests.insert(path, call.input_type().into());
            }
            protocol.add(&format!(".{package}"), file.message_type);
        }
        protocol
    }

    fn add(&mut self, scope: &str, messages: Vec<DescriptorProto>) {
        for mut message in messages {
            let name = format!("{scope}.{}", message.name());
            self.add(&name, std::mem::take(&mut message.nested_type));
            self.messages.insert(name, message);
        }
    }

    fn count(
        &self,
        (name, depth): (&str, usize),
        mut message: &[u8],
        count: &mut Count,
    ) -> Result<(), DecodeError> {
        let Some(described) = self.messages.get(name).filter(|_| depth < DEEPEST) else {
            return Ok(());
        };
        while !message.is_empty() {
            let (number, kind) = decode_key(&mut message)?;
            let mut inner = message;
            skip_field(kind, number, &mut message, DecodeContext::default())?;
            let Some(field) = described.field.iter().find(|it| it.number() as u32 == number) else {
                continue;
            };
            let mut entries = 1;
            if kind == WireType::LengthDelimited {
                let length = decode_varint(&mut inner)? as usize;
                match field.r#type() {
                    Type::Message => {
                        self.count((field.type_name(), depth + 1), &inner[..length], count)?;
                    }
                    Type::Bytes | Type::String => {}
                    Type::Fixed64 => entries = length / 8,
                    _ => entries = inner[..length].iter().filter(|it| **it < 0x80).count(),
                }
            }
            match field.label() {
                Label::Repeated if field.type_name() == BLANK => count.blanks += entries,
                Label::Repeated => count.parts += entries,
                _ => {}
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_list_of_every_call_counts() {
        let check = |call: &str, message: Vec<u8>| {
            check(&format!("/shardroot.v1.{call}"), &message).map_err(|it| it.message().to_owned())
        };
        let dump = |lanes| {
            let group = Some(pb::Group { lanes: vec![<_>::default(); lanes], ..<_>::default() });
            check("Groups/Dump", pb::GroupDumpRequest { group, ..<_>::default() }.encode_to_vec())
        };
        assert!(dump(MAX_PARTS).is_ok() && dump(MAX_PARTS + 1).unwrap_err().contains("parts"));

        let watch = pb::WatchRequest { shards: vec![300; MAX_PARTS + 1], ..<_>::default() };
        assert!(check("Store/Watch", watch.encode_to_vec()).is_err());

        let commit = |blanks| {
            let put = pb::PutWith { blanks: vec![<_>::default(); blanks], ..<_>::default() };
            let ops = vec![pb::Op { kind: Some(pb::op::Kind::PutWith(put)) }];
            let commit = Some(pb::Commit { ops, ..<_>::default() });
            check("Store/Commit", pb::CommitRequest { commit, ..<_>::default() }.encode_to_vec())
        };
        assert!(commit(MAX_PARTS + 1).is_ok());
        assert!(commit(MAX_BLANKS + 1).unwrap_err().contains("blanks"));
    }
}
