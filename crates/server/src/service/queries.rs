//! A stream's queries, decoded a few at a time, so that the store can prefetch for them together.

use std::ops::Range;
use std::vec::IntoIter;

use shardroot_store::Read;
use shardroot_wire::pb;
use shardroot_wire::read_stream::EncodedQueries;
use tonic::Status;

use super::reads::parse;

/// About how many reads are decoded at a time.
const TOGETHER: usize = 32;

pub(super) struct Queries {
    groups: IntoIter<EncodedQueries>,
    /// Kept for its allocation.
    query: pb::Query,
    reads: Vec<Read>,
    /// Each decoded query's tag, and its part of `reads` unless it is malformed.
    tags: Vec<(u64, Result<Range<usize>, Status>)>,
}

impl Queries {
    pub fn new(groups: Vec<EncodedQueries>) -> Self {
        let (reads, tags) = (Vec::with_capacity(TOGETHER), Vec::with_capacity(TOGETHER));
        Self { groups: groups.into_iter(), query: pb::Query::default(), reads, tags }
    }

    /// Decodes the next few in place of the last. False at the end.
    pub fn advance(&mut self) -> Result<bool, Status> {
        self.reads.clear();
        self.tags.clear();
        while self.reads.len().max(self.tags.len()) < TOGETHER
            && let Some(group) = self.groups.as_mut_slice().first_mut()
        {
            if group.next_into(&mut self.query)? {
                let reads = parse(self.query.reads.drain(..), &mut self.reads);
                self.tags.push((self.query.tag, reads));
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

    /// Each one's tag and reads.
    pub fn iter(&self) -> impl Iterator<Item = (u64, Result<&[Read], Status>)> {
        self.tags.iter().map(|(tag, reads)| (*tag, reads.clone().map(|at| &self.reads[at])))
    }
}
