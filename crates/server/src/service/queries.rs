//! A stream's queries, decoded a few at a time, so that the store can prefetch for them together.

use std::ops::Range;
use std::vec::IntoIter;

use shardroot_store::{Read, Store};
use shardroot_wire::pb;
use shardroot_wire::read_stream::EncodedQueries;
use tonic::Status;

use super::reads::parse;
use crate::pool::Deeds;

/// About how many reads are decoded at a time.
const TOGETHER: usize = 32;

pub(super) struct Queries {
    groups: IntoIter<EncodedQueries>,
    /// Kept for its allocation.
    query: pb::Query,
    reads: Vec<Read>,
    tags: Vec<Decoded>,
}

/// A query's tag, its part of `reads` unless it is malformed, and a group's own handle.
type Decoded = (u64, Result<Range<usize>, Status>, Option<Store>);

impl Queries {
    pub fn new(groups: Vec<EncodedQueries>) -> Self {
        let (reads, tags) = (Vec::with_capacity(TOGETHER), Vec::with_capacity(TOGETHER));
        Self { groups: groups.into_iter(), query: pb::Query::default(), reads, tags }
    }

    /// Decodes the next few in place of the last. False at the end.
    pub fn advance(&mut self, deeds: &Deeds, store: &Store) -> Result<bool, Status> {
        self.reads.clear();
        self.tags.clear();
        while self.reads.len().max(self.tags.len()) < TOGETHER
            && let Some(group) = self.groups.as_mut_slice().first_mut()
        {
            if group.next_into(&mut self.query)? {
                let reads = parse(self.query.reads.drain(..), &mut self.reads);
                let (group, mut handle) = (self.query.group.take().map(Into::into), None);
                let reads = reads.and_then(|at| {
                    handle = deeds.aim(store, group, &mut self.reads[at.clone()])?;
                    Ok(at)
                });
                self.tags.push((self.query.tag, reads, handle));
            } else {
                self.groups.next();
            }
        }
        Ok(!self.tags.is_empty())
    }

    /// The first of their reads.
    pub fn first_reads(&self) -> &[Read] {
        &self.reads[..self.reads.len().min(2 * TOGETHER)]
    }

    /// Each one's tag, reads and handle.
    pub fn iter(&self) -> impl Iterator<Item = (u64, Result<&[Read], Status>, Option<&Store>)> {
        self.tags.iter().map(|(tag, reads, handle)| {
            (*tag, reads.clone().map(|at| &self.reads[at]), handle.as_ref())
        })
    }
}
