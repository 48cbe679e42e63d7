//! Keeps a certificate that is limited to some groups from all else.
//!
//! Each of its messages is checked before any service sees it, and a call that is not listed here is
//! denied. Every occurrence of a field counts, so it does not matter which one a decoder keeps.

use std::sync::Arc;

use prost::encoding::{WireType, decode_key, decode_varint, skip_field};
use shardroot_wire::{Grants, Right};

/// The fields of `commit.proto` and `read.proto` that lead to groups' names.
const HEADER: u32 = 1;
const REQUESTS: u32 = 2;
const GROUP: u32 = 15;
const SEND: u32 = 14;
const NAME: u32 = 1;

/// What one call's messages may name.
#[derive(Clone)]
pub(super) struct Gate(Arc<Grants>, Shape);

#[derive(Clone, Copy)]
enum Shape {
    /// It tells only of nodes and routes.
    Open,
    /// It asks any partition for a group.
    Looks,
    /// It has commits or queries, each with its own group.
    Requests(Right),
    /// It reads the group at these fields.
    Reads(&'static [u32]),
    /// It writes that one.
    Writes(&'static [u32]),
}

impl Gate {
    /// Fails unless the call at `path` is one that can stay within groups.
    pub fn new(grants: &Arc<Grants>, path: &str) -> Result<Self, String> {
        let shape = match path.strip_prefix("/shardroot.v1.") {
            Some("Store/Locate" | "Store/Map" | "Groups/Routes" | "Groups/Ranges") => Shape::Open,
            Some("Store/Commit" | "Store/CommitStream") if !grants.writes() => {
                return Err("this certificate may write no group".into());
            }
            Some("Store/Commit" | "Store/CommitStream") => Shape::Requests(Right::Write),
            Some("Store/ReadStream") => Shape::Requests(Right::Read),
            Some(
                "Store/Get"
                | "Store/Scan"
                | "Store/ScanStream"
                | "Store/Read"
                | "Store/SeqAt"
                | "Store/ListRetention",
            ) => Shape::Reads(&[HEADER, GROUP, NAME]),
            Some("Store/Watch") => Shape::Reads(&[5, 1, NAME]),
            Some("Feeds/Look") => Shape::Looks,
            Some("Groups/Dump" | "Groups/List" | "Feeds/Snapshot") => Shape::Reads(&[2, NAME]),
            Some("Groups/BeginLoad") => Shape::Writes(&[2, NAME]),
            _ if super::Access::needed_for(path) == super::Access::None => Shape::Open,
            _ => return Err(format!("{path} needs a certificate that is not limited to groups")),
        };
        Ok(Self(grants.clone(), shape))
    }

    /// Whether its calls need a store.
    pub fn needs_store(&self) -> bool {
        !matches!(self.1, Shape::Open)
    }

    pub fn check(&self, message: &[u8], is_pooled: bool) -> Result<(), String> {
        match self.1 {
            Shape::Open => Ok(()),
            Shape::Looks => self.require(Right::Read, message, &[2, NAME]),
            _ if !is_pooled => {
                Err("this certificate is limited to groups, and this partition is plain".into())
            }
            Shape::Reads(path) => self.require(Right::Read, message, path),
            Shape::Writes(path) => self.require(Right::Write, message, path),
            Shape::Requests(right) => visit(message, &[REQUESTS], &mut |request| {
                // One with no more than an identity or a tag touches no key. A client spends the
                // number of a commit that it has given up with such a one.
                let mut is_empty = true;
                fields(request, |field, _| {
                    is_empty &= field == 1;
                    Ok(())
                })?;
                visit(request, &[SEND], &mut |letter| self.require(right, letter, &[GROUP, NAME]))?;
                if is_empty { Ok(()) } else { self.require(right, request, &[GROUP, NAME]) }
            }),
        }
    }

    /// There must be a name at `path`, and each must be granted.
    fn require(&self, right: Right, message: &[u8], path: &[u32]) -> Result<(), String> {
        let mut is_named = false;
        visit(message, path, &mut |name| {
            is_named = true;
            self.0.check(right, Some(name))
        })?;
        if is_named { Ok(()) } else { self.0.check(right, None) }
    }
}

type Visitor<'a> = dyn FnMut(&[u8]) -> Result<(), String> + 'a;

/// Gives `each` whatever lies at `path` in `message`.
fn visit(message: &[u8], path: &[u32], each: &mut Visitor<'_>) -> Result<(), String> {
    let Some((first, rest)) = path.split_first() else { return each(message) };
    fields(message, |field, inner| if field == *first { visit(inner, rest, each) } else { Ok(()) })
}

/// Gives `each` the fields that have a length. It allocates nothing, however many there are.
fn fields(
    mut message: &[u8],
    mut each: impl FnMut(u32, &[u8]) -> Result<(), String>,
) -> Result<(), String> {
    let malformed = |error| format!("malformed message: {error}");
    while !message.is_empty() {
        let (field, kind) = decode_key(&mut message).map_err(malformed)?;
        let mut inner = message;
        skip_field(kind, field, &mut message, <_>::default()).map_err(malformed)?;
        if kind == WireType::LengthDelimited {
            let length = decode_varint(&mut inner).map_err(malformed)?;
            each(field, &inner[..length as usize])?;
        }
    }
    Ok(())
}
