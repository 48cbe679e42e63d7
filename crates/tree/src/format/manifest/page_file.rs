//! The `.pages` file of a generation, from when it is put together until it is written.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::Serialize;

use super::{Base, PageRef, hash};
use crate::Result;
use crate::catalog::Pages;
use crate::disk::{Files, Mode};
use crate::format::{Name, serialize};

/// Deferred pages are written once they come to this many bytes.
const BUFFER: usize = 1 << 20;

/// Appends a page's bytes.
type Deferred = Box<dyn Fn(&mut Vec<u8>)>;

/// The contents of a `.pages` file.
#[derive(Default)]
pub struct PageFile {
    pub(super) generation: u64,
    /// Earlier files with which nothing is shared.
    pub(super) spent: BTreeSet<u64>,
    bytes: Vec<u8>,
    /// The pages behind those bytes. They can take a large part of a node's memory, so they are
    /// serialized once for their hashes, and again as they are written.
    deferred: Vec<Deferred>,
    len: u64,
}

impl PageFile {
    pub(super) fn new(generation: u64, spent: BTreeSet<u64>) -> Self {
        Self { generation, spent, ..Self::default() }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub(super) fn add(&mut self, value: &impl Serialize) -> PageRef {
        assert!(self.deferred.is_empty(), "deferred pages come last");
        self.measure(value)
    }

    pub(super) fn defer<T: Serialize + 'static>(&mut self, page: &Arc<T>) -> PageRef {
        let (place, page) = (self.measure(&**page), page.clone());
        self.bytes.truncate(self.bytes.len() - place.len as usize);
        self.deferred.push(Box::new(move |out| serialize(&*page, out)));
        place
    }

    /// Appends `value` to the bytes, and gives it the next place in the file.
    fn measure(&mut self, value: &impl Serialize) -> PageRef {
        let (generation, offset, start) = (self.generation, self.len, self.bytes.len());
        serialize(value, &mut self.bytes);
        let bytes = &self.bytes[start..];
        self.len += bytes.len() as u64;
        PageRef { generation, offset, len: bytes.len() as u64, hash: hash(bytes) }
    }

    /// Has `add` take those of `pages` that `base` lacks, and says where each of them all lies.
    pub(super) fn add_changed<T>(
        &mut self,
        pages: &Pages<T>,
        base: Base<T>,
        add: fn(&mut Self, &Arc<T>) -> PageRef,
    ) -> Vec<Option<PageRef>> {
        let place = |(number, page): (usize, &Option<Arc<T>>)| {
            let page = page.as_ref()?;
            if let Some((places, old)) = base
                && let Some(Some(old)) = old.get(number)
                && Arc::ptr_eq(old, page)
                && places[number].is_some_and(|at| !self.spent.contains(&at.generation))
            {
                return places[number];
            }
            Some(add(self, page))
        };
        pages.iter().enumerate().map(place).collect()
    }

    /// Writes the file and its twin, and syncs them. Their directory entries are not yet durable.
    pub(super) fn write(self, files: &Files) -> Result<()> {
        let [first, twin] = Name::Pages(self.generation).twins();
        let twins = [files.open(first, Mode::Create)?, files.open(twin, Mode::Create)?];
        let (mut bytes, mut offset) = (self.bytes, 0);
        for page in self.deferred {
            if bytes.len() >= BUFFER {
                twins.iter().try_for_each(|file| file.write_in_steps(&bytes, offset))?;
                offset += bytes.len() as u64;
                bytes.clear();
            }
            page(&mut bytes);
        }
        assert_eq!(offset + bytes.len() as u64, self.len, "a page serializes the same each time");
        twins.iter().try_for_each(|file| {
            file.write_in_steps(&bytes, offset)?;
            file.set_size(self.len)?;
            file.sync()
        })
    }
}
