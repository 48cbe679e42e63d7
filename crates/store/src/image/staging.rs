//! Gathers an image's files beside a closed store, without disturbing that store.
//!
//! A file is written under a `partial` name. Once it is whole, checked and synced, it takes a name
//! made from its contents, so a later attempt finds it, also one for another image. A caller that
//! may be interrupted, or be short of room, goes through [`Steps`](super::Steps).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;

use super::describe::check_log;
use super::install::{self, Destination, staged_name};
use super::plan::{Plan, Want, read_extents};
use super::progress::Progress;
use super::steps::Outset;
use super::stock::Stock;
use super::{BlobKind, Image, Piece, Request};
use crate::catalog::ShardState;
use crate::disk::{Files, Handle, Mode};
use crate::env::Env;
use crate::format::{Name, entry};
use crate::layout::Layout;
use crate::space::SpaceGuard;
use crate::{Error, Result, Root, ShardId};

/// An image on its way into a directory. It holds the writer's lock, and may be dropped at any time.
pub struct Staging {
    destination: Destination,
    pub(super) files: Arc<Files>,
    pub(super) plan: Plan,
    pub(super) outset: Mutex<Outset>,
    salt: u64,
    own_error: Option<Error>,
    /// Has the keys of the plan's `wants`.
    arrivals: BTreeMap<(ShardId, Root), Mutex<Arrival>>,
}

/// What has come of one file.
#[derive(Default)]
struct Arrival {
    staged: bool,
    /// The start and end of each run of bytes in the partial file.
    runs: BTreeMap<u64, u64>,
    /// A table's partial file. A sync vouches only for writes through a handle that stayed open.
    table: Option<Handle>,
}

impl Staging {
    /// Starts or resumes. The directory may be missing, behind, crashed or damaged, but must not
    /// hold another store, nor a later root unless it is a replica. The `damaged` shards are fetched
    /// whole.
    pub fn begin(env: &Env, image: Image, damaged: &[ShardId]) -> Result<Self> {
        let destination = Destination::lock(env)?;
        let files = destination.files.clone();
        let (own, own_error) = own_layout(&files)?;
        let is_sound = own.is_some() && own_error.is_none();
        if let Some(own) = &own {
            check_may_replace(&files, own, &image)?;
        }
        let next_table = install::next_table(&files, own.as_ref())?;
        let (progress, entries) = Progress::read(&files)?;
        let stock = Stock::take(&files, own.as_ref(), damaged, entries, &image)?;
        let spare = SpaceGuard::new(files.clone())?.look().spare().bytes;
        let plan = Plan::new(&files, &stock, &image, spare, next_table)?;

        let arrivals = plan.wants.iter().map(|(&key, want)| {
            let staged = stock.is_staged(&want.target);
            (key, Mutex::new(Arrival { staged, ..Arrival::default() }))
        });
        let arrivals = arrivals.collect();
        let superseded = sort_out(&files, &stock, &plan)?;
        let is_outrun = own
            .as_ref()
            .map(Layout::last)
            .is_none_or(|last| last.index < image.index() || last.term < image.term());
        let outset = Mutex::new(Outset { progress, superseded, is_sound, is_outrun });
        let salt = own.as_ref().map_or_else(|| (env.random)(), |own| own.manifest.overview.salt);
        Ok(Self { destination, files, plan, outset, salt, own_error, arrivals })
    }

    /// Fails if the disk would not give the directory's own store. That then counts as damaged or
    /// missing, so whoever knows it to be sound must not go on: it may be another store.
    pub fn check_own_was_read(&self) -> Result<()> {
        self.own_error.clone().filter(Error::is_unreadable).map_or(Ok(()), Err)
    }

    /// What is still lacking: at most one piece of each blob, which runs to the blob's end.
    pub fn lacking(&self) -> impl Iterator<Item = Piece> {
        self.plan.catalog.written().flat_map(|(shard, _)| self.lacking_in(shard))
    }

    pub(super) fn lacking_in(&self, shard: ShardId) -> impl Iterator<Item = Piece> {
        self.rests_in(shard).filter(|piece| piece.len > 0)
    }

    /// What each of `shard`'s unstaged files lacks. That is nothing for a log of the store's own bytes.
    pub(super) fn rests_in(&self, shard: ShardId) -> impl Iterator<Item = Piece> {
        self.unstaged_in(shard).map(|Want { source, offset, .. }| Piece {
            shard: source.shard,
            blob: source.id,
            offset: *offset,
            len: source.len - offset,
        })
    }

    /// What is still lacking, in requests of `max_bytes`.
    pub fn requests(&self, max_bytes: u64) -> Vec<Request> {
        Request::gather(self.lacking(), max_bytes)
    }

    /// Takes the answer to one of [`requests`](Self::requests), as [`put_piece`](Self::put_piece).
    pub fn put(&self, request: &Request, bytes: &[u8]) -> Result<()> {
        let pieces = request.clone().split(bytes.to_vec().into())?;
        pieces.iter().try_for_each(|(piece, bytes)| self.put_piece(piece, bytes))
    }

    /// Takes lacking bytes, in any order, from any thread, and any number of times. When they
    /// complete a file, it is checked and synced. After an error, all of that file is lacking again.
    pub fn put_piece(&self, piece: &Piece, bytes: &[u8]) -> Result<()> {
        let key = (piece.shard, piece.blob);
        let end = piece.offset.saturating_add(piece.len);
        let want = self.plan.wants.get(&key).filter(|want| {
            piece.offset >= want.offset && end <= want.source.len && piece.len == bytes.len() as u64
        });
        let want = want.ok_or_else(|| piece.unknown())?;
        let mut arrival = self.arrivals[&key].lock();
        if arrival.staged {
            return Ok(());
        }
        let received = self.receive(want, &mut arrival, piece.offset - want.offset, bytes);
        received.inspect_err(|_| *arrival = Arrival::default())
    }

    /// Makes the image the directory's store. After a crash or an error, the next open finds the
    /// old store or the new one. Records that the old one held beyond the image are dropped.
    pub fn install(self) -> Result<()> {
        if let Some(piece) = self.lacking().next() {
            let shard = piece.shard;
            return Err(Error::Invalid(format!("shard {shard} of the image has not all come yet")));
        }
        let mut catalog = self.plan.catalog.clone();
        for &(_, shard) in &self.plan.behind {
            *catalog.shard_mut(shard) = self.complete(shard)?;
        }
        catalog.overview.salt = self.salt;
        self.destination.install(catalog, self.plan.next_table, false)
    }

    /// Stages what needs no fetching of a shard that lacks nothing, and gives its state.
    pub(super) fn complete(&self, shard: ShardId) -> Result<ShardState> {
        let mut state = self.plan.catalog.shard(shard).clone();
        for want in self.plan.wants_of(shard).filter(|want| want.target.kind == BlobKind::Log) {
            let mut arrival = self.arrival(want).lock();
            if !arrival.staged {
                self.stage_log(want, &[])?;
                arrival.staged = true;
            }
            state.logs[0].len = self.files.open(staged_name(&want.target), Mode::Read)?.size()?;
        }
        Ok(state)
    }

    pub(super) fn unstaged_in(&self, shard: ShardId) -> impl Iterator<Item = &Want> {
        self.plan.wants_of(shard).filter(|want| !self.arrival(want).lock().staged)
    }

    fn arrival(&self, want: &Want) -> &Mutex<Arrival> {
        &self.arrivals[&(want.source.shard, want.source.id)]
    }

    fn receive(&self, want: &Want, arrival: &mut Arrival, at: u64, bytes: &[u8]) -> Result<()> {
        let len = want.source.len - want.offset;
        let whole = Some(bytes).filter(|bytes| bytes.len() as u64 == len);
        if let (BlobKind::Log, Some(bytes)) = (want.source.kind, whole) {
            self.stage_log(want, bytes)?;
        } else {
            let file = match arrival.table.take() {
                Some(file) => file,
                None => self.files.open(partial_name(want), Mode::Create)?,
            };
            file.write_in_steps(bytes, at)?;
            let end = arrival.runs.entry(at).or_default();
            *end = (*end).max(at + bytes.len() as u64);
            if arrival.unbroken() < len {
                // A log is written anew once it is whole, so it needs no descriptor until then.
                arrival.table = Some(file).filter(|_| want.source.kind == BlobKind::Table);
                return Ok(());
            }
            match want.source.kind {
                BlobKind::Log => self.stage_log(want, &file.read(0, len as usize)?)?,
                BlobKind::Table => self.stage_table(want, &file)?,
            }
        }
        *arrival = Arrival { staged: true, ..Arrival::default() };
        Ok(())
    }

    fn stage_table(&self, want: &Want, file: &Handle) -> Result<()> {
        const STEP: u64 = 1 << 20;
        let mut hasher = blake3::Hasher::new();
        for offset in (0..want.source.len).step_by(STEP as usize) {
            hasher.update(&file.read(offset, STEP.min(want.source.len - offset) as usize)?);
        }
        if hasher.finalize() != want.source.id.0 {
            return Err(want.source.file.damaged("the copy that came has the wrong hash"));
        }
        file.sync()?;
        file.uncache();
        self.files.rename(file.name(), staged_name(&want.target))
    }

    fn stage_log(&self, want: &Want, fetched: &[u8]) -> Result<()> {
        let held = entry::entries(fetched).take_while(|entry| entry.seq <= want.own_seq);
        let mut log = read_extents(&self.files, &want.own_log)?;
        log.extend_from_slice(&fetched[held.map(|entry| entry.size()).sum()..]);
        check_log(want.target.shard, self.plan.catalog.shard(want.target.shard), &log)?;
        self.files.write_whole(partial_name(want), &log)?;
        self.files.rename(partial_name(want), staged_name(&want.target))
    }
}

impl Arrival {
    /// How many bytes have come from the start on, with no gap.
    fn unbroken(&self) -> u64 {
        let reach =
            |reach: u64, (&start, &end)| if start <= reach { reach.max(end) } else { reach };
        self.runs.iter().fold(0, reach)
    }
}

fn partial_name(want: &Want) -> Name {
    Name::Partial(want.target.shard, install::key_of(want.target.id))
}

/// Removes the staged files that nothing can use. Gives, by shard, the files that `plan` does not
/// keep, but that the old store or a base still needs.
fn sort_out(files: &Files, stock: &Stock, plan: &Plan) -> Result<BTreeMap<ShardId, Vec<Name>>> {
    let in_bases: BTreeSet<Name> = stock.staged_in_bases().collect();
    let mut superseded: BTreeMap<ShardId, Vec<Name>> = BTreeMap::new();
    for &name in stock.names.difference(&plan.places) {
        match name {
            Name::Staged(shard, _) if in_bases.contains(&name) => {
                superseded.entry(shard).or_default().push(name)
            }
            Name::Table { shard, .. } | Name::Log { shard, .. } => {
                superseded.entry(shard).or_default().push(name)
            }
            Name::Progress | Name::Dismantled => {}
            _ => files.remove(name)?,
        }
    }
    Ok(superseded)
}

/// As much of the directory's store as can be read and was returned, and the damage that ends it.
fn own_layout(files: &Arc<Files>) -> Result<(Option<Layout>, Option<Error>)> {
    let mut layout = match Layout::open(files) {
        Err(Error::NoStore(_)) => return Ok((None, None)),
        Err(damage @ Error::Damaged { .. }) => return Ok((None, Some(damage))),
        layout => layout?,
    };
    match layout.read_to_end() {
        Ok(_) => Ok((Some(layout), None)),
        Err(damage @ Error::Damaged { .. }) => Ok((Some(layout), Some(damage))),
        Err(error) => Err(error),
    }
}

fn check_may_replace(files: &Files, own: &Layout, image: &Image) -> Result<()> {
    let dir = files.disk().location().display();
    if !image.continues(&own.catalog.overview) {
        return Err(Error::Invalid(format!(
            "{dir} holds another store, or another epoch of this one: use an empty directory"
        )));
    }
    let (returned, offered) = (own.catalog.position().head.seq, image.head().seq);
    // A crash can hide from a replica's source what it had returned. The log then brings the rest.
    if offered < returned && !own.catalog.overview.replicated {
        return Err(Error::Unavailable(format!(
            "{dir} is at seq {returned}, and the image only at {offered}: ask for a newer one"
        )));
    }
    Ok(())
}
