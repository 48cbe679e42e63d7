//! Checks every byte of a table.

use std::sync::Arc;

use xorf::{Filter, Xor8};

use super::bands::Fit;
use super::block::Block;
use super::ceilings::ceiling;
use super::parts::Top;
use super::{Access, Cache, Reader, Record, Step, TableMeta, key_hash};
use crate::disk::Files;
use crate::{Result, Root, ShardId};

const READ_BYTES: u64 = 1 << 20;

/// Reads all of `table` from its file. Checks each block's checksum, that the keys are in order and
/// agree with the indexes, filters and bands, and the file's length and hash.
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
    let (mut previous, mut records, mut strays) = (None, 0, 0);
    let forms = table.bands.forms;
    for number in 0.. {
        let Some(partition) = reader.partition(table, &top, number)? else { break };
        let filter: Arc<Xor8> = reader.part(table, partition.filter)?;
        let few = partition.strays().map(|at| reader.part::<Arc<Xor8>>(table, at)).transpose()?;
        let index: Block = reader.part(table, partition.index)?;
        for block in 0.. {
            let Some(location) = reader.data_location(table, &index, block)? else { break };
            let data: Block = reader.part(table, location)?;
            for at in 0..data.len() {
                let key = data.key(at);
                let (hash, fit) = (key_hash(&key), table.bands.fit(&key, forms.id(&key).as_ref()));
                let sound = previous.is_none_or(|previous| previous < key)
                    && (top.partitions.rank(&key), index.rank(&key)) == (number, block)
                    && filter.contains(&hash)
                    && fit != Fit::Above
                    && (fit == Fit::Within || few.as_ref().is_none_or(|few| few.contains(&hash)))
                    && ceiling(partition.ceilings, forms, &key)
                        .is_none_or(|edge| edge.is_above(&key))
                    && Record::decode(data.entry(at).1).is_some_and(|it| it.seq < table.horizon);
                if !sound {
                    return Err(reader.malformed(table));
                }
                previous = Some(key);
                records += 1;
                strays += u64::from(fit == Fit::Stray);
            }
        }
    }
    if (records, strays) == (table.records, table.strays) {
        Ok(())
    } else {
        Err(reader.malformed(table))
    }
}
