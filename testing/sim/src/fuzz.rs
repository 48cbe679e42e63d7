//! Feeds any bytes to the decoders that the store has of its own. None may panic, hang, or take
//! memory out of proportion.
//!
//! A checksum would stop nearly every input at the door, so each target forges it. The tests drive
//! these with seeded mutations, and `fuzz/` drives them with libFuzzer.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use shardroot_store::catalog::{Catalog, Overview};
use shardroot_store::disk::Files;
use shardroot_store::format::batch::Batch;
use shardroot_store::format::manifest::Manifest;
use shardroot_store::format::record::{Header, Record};
use shardroot_store::format::{Dir, Extent, Name, checksum, entry};
use shardroot_store::layout::Layout;
use shardroot_store::log::batch_of;
use shardroot_store::{Bytes, Info, Options, Scan, Store};

use crate::{CallKind, Rig, SimDisk, World, tiny_options};

const SHARDS: u32 = 4;

/// A decoder under test.
pub struct Target {
    /// Its name.
    pub name: &'static str,
    /// Decodes the bytes, uses the result, and says whether they were accepted.
    pub run: fn(&[u8]) -> bool,
    /// Valid inputs to start from.
    pub samples: fn() -> Vec<Vec<u8>>,
}

/// Every target.
pub const TARGETS: [Target; 6] = [
    Target { name: "name", run: name, samples: name_samples },
    Target { name: "entry", run: log_entry, samples: entry_samples },
    Target { name: "batch", run: batch, samples: batch_samples },
    Target { name: "record", run: record, samples: record_samples },
    Target { name: "manifest", run: manifest, samples: manifest_samples },
    Target { name: "table", run: table, samples: table_samples },
];

/// A real store that the samples come from: tables, then some records after its last checkpoint.
struct Specimen {
    disk: SimDisk,
    records: Vec<(Record, Batch)>,
    /// Each frame of each table.
    frames: Vec<(Name, Range<usize>)>,
}

fn options() -> Options {
    Options { memory: 8 << 20, checkpoint_bytes: 8 << 20, ..tiny_options(SHARDS, 1 << 20) }
}

fn files(world: &World, disk: &SimDisk) -> Arc<Files> {
    Arc::new(Files::new(world.machine_with(disk.copy()).process().read_only_env().disk, 8))
}

static SPECIMEN: LazyLock<Specimen> = LazyLock::new(|| {
    let mut rig = Rig::opened(1, options());
    (rig.load.keys, rig.load.long_value_bytes) = (150, 300);
    rig.burst(300);
    rig.drain();
    rig.store().compact(None).expect("a healthy store");
    for number in 0..12 {
        rig.submit(rig.load.clone().commit(300).id("client", number));
        rig.burst(3);
        rig.drain();
    }
    rig.kill();

    let (disk, files) = (rig.disk().copy(), files(&rig.world, &rig.disk()));
    let mut layout = Layout::open(&files).expect("a healthy store");
    while layout.read_next().expect("a healthy store") {}
    let whole = |(record, copies): &(Record, Bytes)| {
        (record.clone(), batch_of(&files, record, copies).expect("a healthy store"))
    };
    let records = layout.unreturned.iter().map(whole).collect();

    // A get reads one frame at a time, which shows where they are.
    let (_, calls) = rig.process.clone().trace(|| {
        rig.open().expect("a healthy store");
        let reads: Vec<_> = (0..500).map(|_| rig.load.read()).collect();
        rig.store().read(&reads).expect("a healthy store");
    });
    let reads = calls.into_iter().filter(|call| call.kind == CallKind::Read);
    let frames = reads.filter_map(|call| {
        let name = call.name().filter(|name| name.dir() == Dir::Tables)?;
        Some((name, call.range.start as usize..call.range.end as usize))
    });
    Specimen { disk, records, frames: frames.collect() }
});

fn name(bytes: &[u8]) -> bool {
    let text = String::from_utf8_lossy(bytes);
    let parsed = Dir::ALL.into_iter().filter_map(|dir| Some((dir, Name::parse(dir, &text)?)));
    parsed.inspect(|(dir, name)| assert_eq!(name.path(), dir.path().join(&*text))).count() > 0
}

fn name_samples() -> Vec<Vec<u8>> {
    let names = SPECIMEN.disk.files().into_iter();
    names.filter_map(|path| Some(path.file_name()?.as_encoded_bytes().to_vec())).collect()
}

fn log_entry(bytes: &[u8]) -> bool {
    let _ = entry::check(bytes, 0, 0);
    let mut forged = bytes.to_vec();
    forged.resize(bytes.len().max(entry::HEADER), 0);
    entry::finish(&mut forged, 0);
    let accepted = entry::check(&forged, 0, 0).is_ok();
    for entry in entry::entries(&forged).filter(|_| accepted) {
        let mut again = Vec::new();
        entry.decoded().for_each(|op| op.encode(&mut again));
        assert!(entry.decoded().eq(entry::Entry { ops: &again, ..entry }.decoded()));
    }
    accepted
}

fn entry_samples() -> Vec<Vec<u8>> {
    let entries = SPECIMEN.records.iter().flat_map(|(_, batch)| entry::entries(&batch.data));
    entries.map(|entry| [&[0; 8], &entry.seq.to_le_bytes(), entry.ops].concat()).collect()
}

fn batch(bytes: &[u8]) -> bool {
    let Some(batch) = Batch::decode(&Bytes::copy_from_slice(bytes), SHARDS) else { return false };
    batch.summary.op_order().for_each(drop);
    assert_eq!(Batch::decode(&batch.encode(), SHARDS), Some(batch));
    true
}

fn batch_samples() -> Vec<Vec<u8>> {
    SPECIMEN.records.iter().map(|(_, batch)| batch.encode().to_vec()).collect()
}

/// The input is a record's `seq`, then its body.
fn record(bytes: &[u8]) -> bool {
    let _ = Header::decode(bytes, 0, Default::default());
    let Some((seq, body)) = bytes.split_first_chunk() else { return false };
    let (body_checksum, body_length) = (checksum(body), body.len() as u32);
    let seq = u64::from_le_bytes(*seq);
    let header = Header { body_checksum, body_length, index: 1, seq, ..Header::default() };
    let file = Name::Segment { number: 1, size: 1 << 20 };
    let extent = Extent { file, offset: 0, len: header.record_size() };
    let decoded = Record::decode(header, extent, &Bytes::copy_from_slice(body), SHARDS);
    let Some((record, _)) = decoded else { return false };
    record.sources().for_each(drop);
    let info = Info { shards: SHARDS, ..Info::default() };
    Catalog::new(Overview { info, ..Overview::default() }).apply(&record);
    true
}

fn record_samples() -> Vec<Vec<u8>> {
    let sample = |(record, batch): &(Record, Batch)| {
        let (bytes, len) = (record.encode(0, &batch.data), record.header.body_length as usize);
        [&record.header.seq.to_le_bytes(), &bytes[Header::SIZE..][..len]].concat()
    };
    SPECIMEN.records.iter().map(sample).collect()
}

fn manifest_name() -> (Name, u64) {
    let newest = SPECIMEN.disk.names().into_iter().rev().find_map(|name| match name {
        Name::Manifest(generation) => Some((name, generation)),
        _ => None,
    });
    newest.expect("a store has a manifest")
}

/// The input is a manifest without its closing hash.
fn manifest(bytes: &[u8]) -> bool {
    let forged = [bytes, blake3::hash(bytes).as_bytes()].concat();
    let Ok(manifest) = Manifest::decode(&forged, manifest_name().1) else { return false };
    let world = World::new(0);
    let catalog = manifest.catalog(&files(&world, &SPECIMEN.disk), None);
    catalog.inspect(|catalog| _ = (catalog.hash_tree(), catalog.seq_at(1 << 50))).is_ok()
}

fn manifest_samples() -> Vec<Vec<u8>> {
    let bytes = SPECIMEN.disk.read(manifest_name().0.path()).expect("it was listed");
    vec![bytes[..bytes.len() - blake3::OUT_LEN].to_vec()]
}

/// The input picks a frame of a real table with its first byte, and the rest replaces its start.
fn table(bytes: &[u8]) -> bool {
    let Some((&pick, bytes)) = bytes.split_first() else { return false };
    let (name, range) = &SPECIMEN.frames[usize::from(pick) % SPECIMEN.frames.len()];
    let disk = SPECIMEN.disk.copy();
    let mut file = disk.read(name.path()).expect("it was read before");
    let (frame, sum) = file[range.clone()].split_last_chunk_mut().expect("a checksum");
    // What else the checksum mixes in stays the same.
    let mixed_in = u32::from_le_bytes(*sum) ^ checksum(frame);
    frame.iter_mut().zip(bytes).for_each(|(old, new)| *old = *new);
    *sum = (checksum(frame) ^ mixed_in).to_le_bytes();
    disk.write(name.path(), &file);

    let world = World::new(0);
    let store = Store::open_in(world.machine_with(disk).process().env(), options());
    let (store, shard) = (store.expect("tables load later"), name.shard().expect("a table's"));
    (0..150).step_by(7).for_each(|key| drop(store.get(shard, format!("key/{key}"))));
    let scans = [Scan::all(shard), Scan::all(shard).reverse()].map(|scan| store.scan(scan));
    let _ = store.commit(Default::default());
    store.compact(Some(shard)).is_ok() && scans.iter().all(Result::is_ok)
}

fn table_samples() -> Vec<Vec<u8>> {
    let sample = |(pick, (name, range)): (u8, &(Name, Range<usize>))| {
        let file = SPECIMEN.disk.read(name.path()).expect("it was read before");
        [&[pick], &file[range.start..range.end - 4]].concat()
    };
    (0..=u8::MAX).zip(&SPECIMEN.frames).map(sample).collect()
}
