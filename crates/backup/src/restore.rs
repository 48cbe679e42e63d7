//! Rebuilds a store: installs a backup's image, then replays history up to the root that is wanted.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::SystemTime;

use rayon::prelude::*;
use shardroot_store::env::Env;
use shardroot_store::image::{self, Image, Piece, Staging};
use shardroot_store::{Head, Info, Options, Seq, Store};

use crate::pack::{self, Chunk, PackId, Stock};
use crate::record::{self, Contents, History, Numbers, Record};
use crate::site::Site;
use crate::work::Meter;
use crate::{Error, Place, Result, Work};

/// Which root to restore. By default, the newest backup's.
#[derive(Clone, Copy, Debug, Default)]
pub struct Target {
    /// Looks only at this backup. Without it, only those of the newest backup's epoch count.
    pub backup: Option<u64>,
    /// The root at this `seq`, from the newest backup that covers it.
    pub seq: Option<Seq>,
}

impl Target {
    /// A root that the store had reached at `time`. It is never too late, and too early by about a
    /// second or 2% of the time to the next backup. Fails if no backup has the commits of that time.
    pub fn at(place: &Place, time: SystemTime) -> Result<Self> {
        let (numbers, time) = (Numbers::list(place)?, record::micros(time));
        numbers.expect_some(place)?;
        let stock = Stock::list(place)?;
        let mut closest = Record::read(place, numbers.newest())?;
        let (newest, mut before, mut later) = (closest.info, None, Vec::new());
        for &number in numbers.kept.iter().rev().skip(1) {
            let earlier = Record::read(place, number)?;
            if earlier.time < time {
                before = Some(earlier);
                break;
            }
            later.push(std::mem::replace(&mut closest, earlier));
        }
        // That is the first backup to end after `time`, but its root may be hours older than its end.
        let seq = loop {
            let seq = closest.contents(place, &stock)?.image.seq_at(time);
            match later.pop_if(|next| seq == closest.head.seq && next.info == closest.info) {
                Some(next) => before = Some(std::mem::replace(&mut closest, next)),
                None => break seq,
            }
        };
        if closest.info != newest {
            tracing::warn!(
                "that time is in backup {}, of an earlier epoch: the store has since been \
                 restored or recovered, and may have dropped these commits",
                closest.number
            );
        }
        if closest.time < time {
            tracing::warn!("the newest backup ended before that time, and may lack later commits");
        } else if seq == 0 {
            tracing::warn!("that time is before the first commit, so the store is empty");
        }
        let (backup, seq) = match before {
            // Its root was reached by then, however coarse the later backup's dates are.
            Some(it) if it.info == closest.info && it.head.seq >= seq => (it.number, it.head.seq),
            _ if seq >= closest.first_seq(&numbers.kept) => (closest.number, seq),
            _ => {
                let before = before.map(|it| format!("--backup {} from before it, or ", it.number));
                return Err(Error::Invalid(format!(
                    "no backup has the commits of that time: restore {}--backup {} from after it",
                    before.unwrap_or_default(),
                    closest.number
                )));
            }
        };
        Ok(Self { backup: Some(backup), seq: Some(seq) })
    }
}

/// A store that was restored, and is closed.
#[derive(Clone, Copy, Debug)]
pub struct Restored {
    /// Its root.
    pub head: Head,
    /// Its identity, with the new epoch.
    pub info: Info,
    /// The backup that covered the root.
    pub backup: u64,
    /// A later backup that is running or was interrupted, and so could not be used.
    pub incomplete: Option<u64>,
}

/// The way to a root: an image, and the history after it.
struct Route {
    head: Head,
    /// The backup that covers the root.
    covering: Record,
    /// With none, the route starts from the empty store.
    base: Option<Record>,
    history: Option<History>,
}

/// Rebuilds a store in `dir`, which must be missing or empty, and checks every file and the root.
/// If it is interrupted, `dir` holds no store, and running it again reuses the files that came.
pub fn restore(place: &Place, target: Target, dir: &Path, work: &Work) -> Result<Restored> {
    Site::inspect(dir)?;
    let numbers = Numbers::list(place)?;
    numbers.expect_some(place)?;
    let stock = Stock::list(place)?;
    let Route { head, covering, base, history } = Route::find(place, &numbers, &stock, target)?;
    let contents = match &base {
        Some(base) => stock.meets(&base.needs).and_then(|()| base.contents(place, &stock))?,
        None => Contents { image: Image::empty(covering.info), blobs: BTreeMap::new() },
    };

    let site = Site::claim(dir)?;
    let env = site.env();
    work.run(|meter| {
        let runs = history.iter().flat_map(|history| history.runs_to(head.seq));
        meter.expect(runs.map(|(_, chunk)| chunk.len).sum());
        install(place, &contents, &env, meter)?;
        history.as_ref().map_or(Ok(()), |history| history.replay(place, &env, head, meter))
    })?;
    image::start_epoch(&env)?;

    // This also clears away what the steps above left behind.
    let store = Store::open_in(env, Options::default())?;
    let (found, info) = (store.head(), store.info());
    store.close()?;
    if found != head {
        let detail = format!("it leads to root {} and not to {}", found.root, head.root);
        return Err(Error::damaged(record::name(covering.number), detail));
    }
    site.finish()?;
    let incomplete = stock.0.keys().map(|pack| pack.backup).find(|&it| it > numbers.newest());
    Ok(Restored { head, info, backup: covering.number, incomplete })
}

impl Route {
    /// A record that cannot be read is an error: to pass over it could give another epoch's root.
    fn find(place: &Place, numbers: &Numbers, stock: &Stock, target: Target) -> Result<Route> {
        let candidates = numbers.kept.iter().rev();
        let (mut covered, mut epoch) = (Vec::new(), None);
        for &number in candidates.filter(|&&number| target.backup.is_none_or(|it| it == number)) {
            let covering = Record::read(place, number)?;
            let (end, seq) = (covering.head, target.seq.unwrap_or(covering.head.seq));
            let history = covering.usable_history(&numbers.kept).cloned();
            let start = covering.first_seq(&numbers.kept);
            let is_current = *epoch.get_or_insert(covering.info.epoch) == covering.info.epoch;
            match ((start..=end.seq).contains(&seq), is_current) {
                (true, true) => return Self::through(place, stock, covering, history, seq),
                (true, false) => {
                    return Err(Error::Invalid(format!(
                        "only an earlier epoch has a backup of seq {seq}, and the store may since \
                         have given that seq to another commit: to restore it anyway, add \
                         --backup {number}"
                    )));
                }
                (false, true) => match covered.last_mut() {
                    Some((later_start, _)) if *later_start == end.seq => *later_start = start,
                    _ => covered.push((start, end.seq)),
                },
                (false, false) => {}
            }
        }
        let spans: Vec<String> = covered.iter().rev().map(|(a, b)| format!("{a} to {b}")).collect();
        Err(Error::Invalid(match (target.seq, target.backup) {
            (Some(seq), _) if !spans.is_empty() => {
                format!("no backup covers seq {seq}: choose from {}", spans.join(", "))
            }
            (_, backup) => format!(
                "{place} has no complete backup {}: see backup list",
                backup.unwrap_or_default()
            ),
        }))
    }

    /// The way to `seq`, which `covering` and its `history` cover.
    fn through(
        place: &Place,
        stock: &Stock,
        covering: Record,
        history: Option<History>,
        seq: Seq,
    ) -> Result<Route> {
        let Some(history) = history.filter(|_| seq < covering.head.seq) else {
            let (head, base) = (covering.head, Some(covering.clone()));
            return Ok(Route { head, covering, base, history: None });
        };
        let base = history.base.map(|number| Record::read(place, number)).transpose()?;
        if seq == history.base_seq {
            let head =
                base.as_ref().map_or_else(|| Image::empty(covering.info).head(), |it| it.head);
            return Ok(Route { head, covering, base, history: None });
        }
        stock.meets(&history.runs_to(seq).iter().map(|(_, chunk)| chunk).collect())?;
        let head = history.root_at(place, seq, covering.info.shards)?;
        Ok(Route { head, covering, base, history: Some(history) })
    }
}

/// Reads each pack that has something lacking once, and installs the image.
fn install(place: &Place, contents: &Contents, env: &Env, meter: &Meter) -> Result<()> {
    let staging = Staging::begin(env, contents.image.clone(), &[])?;
    let mut packs: Vec<Vec<(Chunk, Piece)>> = Vec::new();
    // In the order of the blobs, so that few files are half-written at a time.
    let mut places: BTreeMap<PackId, usize> = BTreeMap::new();
    for lacking in staging.lacking() {
        meter.expect(lacking.len);
        let mut offset = 0;
        for &chunk in &contents.blobs[&(lacking.shard, lacking.blob)].chunks {
            let at = *places.entry(chunk.pack).or_insert(packs.len());
            packs.resize_with(packs.len().max(at + 1), Vec::new);
            packs[at].push((chunk, Piece { offset, len: chunk.len, ..lacking }));
            offset += chunk.len;
        }
    }
    packs.iter().par_bridge().try_for_each(|members| {
        let chunks: Vec<Chunk> = members.iter().map(|&(chunk, _)| chunk).collect();
        let read = pack::read(place, &chunks)?;
        meter.count(chunks.iter().map(|chunk| chunk.len).sum());
        // Each file that a piece completes is synced, so a pack of small ones needs every thread.
        let pieces = members.par_iter().zip(read);
        Ok::<_, Error>(pieces.try_for_each(|((_, piece), bytes)| staging.put_piece(piece, &bytes))?)
    })?;
    Ok(staging.install()?)
}
