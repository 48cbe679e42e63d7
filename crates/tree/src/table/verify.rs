//! Checks every byte of a table.

use std::sync::Arc;

use xorf::{Filter, Xor8};

use super::block::Block;
use super::ceilings::ceiling;
use super::directory::Directory;
use super::forms::{Prefix, digits};
use super::outline::Clue;
use super::parts::Top;
use super::{Access, Cache, Reader, Record, Sought, Step, TableMeta, key_hash, shared_prefix};
use crate::disk::Files;
use crate::{Result, Root, ShardId};

const READ_BYTES: u64 = 1 << 20;

/// Reads all of `table` from its file. Checks each block's checksum, that the keys are in order and
/// agree with the indexes, filters, directory and bands, and the file's length and hash.
pub fn verify_table(files: &Files, shard: ShardId, table: &TableMeta) -> Result<()> {
    let name = table.name(shard);
    let file = files.reader(name)?;
    let size = file.size()?;
    if size != table.size {
        return Err(name.damaged(format!("it has {size} bytes, and should have {}", table.size)));
    }
    // This comes first, so that the disk gets a few large requests and not one for each block.
    let mut hasher = blake3::Hasher::new();
    for offset in (0..size).step_by(READ_BYTES as usize) {
        hasher.update(&file.read(offset, READ_BYTES.min(size - offset) as usize)?);
    }
    check_blocks(Reader { files, cache: &Cache::new(0), shard, access: Access::Once }, table)?;
    if Root(hasher.finalize().into()) != table.hash {
        return Err(name.damaged("its hash is not the one in the manifest"));
    }
    Ok(())
}

fn check_blocks(reader: Reader<'_>, table: &TableMeta) -> Step<()> {
    let top: Arc<Top> = reader.part(table, table.top)?;
    let (directory, forms) = (reader.directory(table)?, table.bands.forms);
    let entry = |owner| Ok(directory.as_ref().and_then(|it| it.get(owner)));
    let (mut previous, mut prefixes, mut records) = (Vec::new(), Vec::new(), 0);
    for number in 0.. {
        let Some(partition) = reader.partition(table, &top, number)? else { break };
        let filter: Arc<Xor8> = reader.part(table, partition.strays(table))?;
        if partition.strays(table) != partition.filter {
            reader.part::<Arc<Xor8>>(table, partition.filter)?;
        }
        let counters = partition.counters(table).map(|at| reader.part::<Block>(table, at));
        let (counters, mut copied) = (counters.transpose()?, 0);
        let index = reader.index(table, &top, number, &partition)?;
        for block in 0.. {
            let Some(location) = reader.data_location(table, &index, block)? else { break };
            let data: Block = reader.part(table, location)?;
            for at in 0..data.len() {
                let key = data.key(at);
                let sought = Sought::new(&key, key_hash(&key), forms);
                forms.split(&key, shared_prefix(&previous, &key), &mut prefixes);
                let copy = counters
                    .as_ref()
                    .filter(|_| !sought.has_id(table))
                    .and_then(|it| it.find(&key));
                copied += usize::from(copy.is_some());
                let sound = (records == 0 || previous < key)
                    && copy.is_none_or(|copy| copy == data.entry(at).1)
                    && ((1..data.len() - 1).contains(&at)
                        || (top.partitions.rank(&key), index.rank(&key)) == (number, block))
                    && match sought.clue(table, entry)? {
                        Clue::Filtered => filter.contains(&sought.hash),
                        clue => clue == Clue::Likely,
                    }
                    && prefixes.iter().all(|&it| is_listed(table, directory.as_deref(), &key, it))
                    && ceiling(partition.ceilings, forms, &key)
                        .is_none_or(|edge| edge.is_above(&key))
                    && Record::decode(data.entry(at).1).is_some_and(|it| {
                        it.seq < table.horizon && (it.seq >= table.lowest || it.value.is_none())
                    });
                if !sound {
                    return Err(reader.malformed(table));
                }
                (previous, records) = (key, records + 1);
            }
        }
        if copied != counters.map_or(0, |it| it.len()) {
            return Err(reader.malformed(table));
        }
    }
    if records == table.records && top.ranges.horizon() <= table.deletes_below() {
        Ok(())
    } else {
        Err(reader.malformed(table))
    }
}

/// Whether a scan of the keys that start with `prefix` would come to `key`.
fn is_listed(table: &TableMeta, directory: Option<&Directory>, key: &[u8], prefix: Prefix) -> bool {
    let Prefix { len, shape } = prefix;
    let Some(outline) = table.outline.as_ref().filter(|it| !it.untracked.may_have(shape)) else {
        return true;
    };
    let (id, bands) = (digits(&key[len..]), &table.bands);
    directory.and_then(|it| it.get(key_hash(&key[..len]))).is_some_and(|entry| {
        let is_in_band = bands.after(shape).is_some_and(|after| after < id);
        Some(id) <= bands.last(shape)
            && (is_in_band || (entry.is_unbanded() && outline.unbanded.may_have(shape)))
    })
}
