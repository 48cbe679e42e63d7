//! Which node of which cluster a directory belongs to.
//!
//! A directory with no seat is blank. It takes one from `cluster init`, or from the first peer that
//! dials it. That is all a node needs to rejoin with an emptied directory, and taking a seat from a
//! peer never creates anything.

use std::convert::Infallible;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use shardroot_backup::{is_origin, origin_of};
use shardroot_replication::CLUSTER_NAME_BYTES;
use shardroot_store::disk::{Disk, Files, Mode, OsDisk};
use shardroot_store::format::{Dir, Founder, Label, Name};
use shardroot_store::{Error, Info, Result, limits};
use shardroot_wire::pb::{self, ClusterId, Seat, StoreId};
use shardroot_wire::{Malformed, status_of};
use tonic::Status;

use super::admission::{self, Admission};
use super::{Settings, Shared, blocking, files, founding, gossip, map};

const FILE: &str = "member";

const LABEL_CHECK: Duration = Duration::from_secs(5);

const IN_NO_CLUSTER: &str = "it is in no cluster: start it with --cluster NAME";

/// The node that `dir` belongs to, if it belongs to one.
pub fn seat_of(dir: &Path) -> Option<Seat> {
    files::read(&OsDisk::new(dir), Path::new(FILE)).ok()?
}

/// Reads the directory's seat, and checks that it is the seat of the node that `settings` describe.
pub(super) fn load(disk: &dyn Disk, settings: &Settings) -> Result<Option<Seat>> {
    let dir = disk.location();
    let file = dir.join(FILE);
    let seat: Option<Seat> = match files::read(disk, Path::new(FILE)) {
        Ok(seat) => seat,
        // The `replica` file still keeps any other node from taking the directory.
        Err(error) if error.kind() == ErrorKind::InvalidData && has_been_a_replica(disk) => {
            tracing::warn!("{} is damaged, so the node's peers will say who it is", file.display());
            None
        }
        Err(error) => {
            return Err(Error::Invalid(format!(
                "cannot read {}: {error}; remove that file, and the node's peers will say who it is",
                file.display()
            )));
        }
    };
    match seat {
        Some(seat) if !fits(&seat, settings) => Err(Error::Invalid(format!(
            "{} belongs to {}, but this is {} of cluster \"{}\": correct --dir, --cluster or \
             --advertise",
            dir.display(),
            describe(&seat),
            settings.advertise,
            settings.cluster.as_deref().unwrap_or_default()
        ))),
        seat => Ok(seat),
    }
}

fn has_been_a_replica(disk: &dyn Disk) -> bool {
    disk.open(&Name::Replica.path(), Mode::Read).is_ok()
}

/// Takes the directory's own seat once a file that seemed damaged can be read after all. No peer
/// may ever call, since all may be waiting likewise.
pub(super) async fn read_again(shared: &Arc<Shared>) -> Result<(), String> {
    loop {
        let (seating, disk) = (shared.seating.lock().await, shared.env.disk.clone());
        match blocking(move || files::read::<Seat>(&*disk, Path::new(FILE))).await {
            Ok(Some(seat)) if !shared.seat.initialized() => {
                shared.check_settings(&seat)?;
                gossip::check_in(shared, &seat).await?;
                let _ = shared.seat.set(seat);
                return Ok(());
            }
            Ok(_) => return Ok(()),
            Err(_) => drop(seating),
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

/// Labels the directory with the partition of `seat`, unless it says so already. A node serves
/// without a label too, as it must on a full disk.
pub(super) fn label(shared: &Shared, seat: &Seat) {
    let files = Files::new(shared.env.disk.clone(), 1);
    // An open store holds the lock for this process.
    let lock = || shared.lone_store().is_none().then(|| files.lock_writer()).transpose();
    let label = label_of(seat);
    if Label::read(&files).ok().flatten() != Some(label)
        && let Err(error) = lock().and_then(|_lock| label.write(&files))
    {
        tracing::warn!(
            "backups will not name their partition until the label can be written: {error}"
        );
    }
}

/// Writes the label again whenever it is not the seat's, since backups fail or name no partition meanwhile.
pub(super) async fn keep_label(shared: &Shared) -> Infallible {
    let label = label_of(shared.seat.wait().await);
    loop {
        tokio::time::sleep(LABEL_CHECK).await;
        // An open store holds the lock for this process.
        if shared.view.borrow().store.is_none() {
            continue;
        }
        let files = Files::new(shared.env.disk.clone(), 1);
        match blocking(move || label.mend(&files)).await {
            Ok(false) => {}
            Ok(true) => tracing::warn!(
                "the label was damaged, missing or out of date, and is written again"
            ),
            Err(error) => tracing::warn!(%error, "could not mend the label"),
        }
    }
}

fn label_of(seat: &Seat) -> Label {
    let cluster = seat.cluster.as_ref().map_or(0, |cluster| cluster.nonce);
    let Seat { partition, generation, origin, .. } = *seat;
    let origin = origin.map(founder);
    Label { cluster, partition, generation, origin }
}

fn fits(seat: &Seat, settings: &Settings) -> bool {
    seat.addr == settings.advertise
        && Some(name(seat.cluster.as_ref())) == settings.cluster.as_deref()
}

fn name(cluster: Option<&ClusterId>) -> &str {
    cluster.map_or("", |cluster| &cluster.name)
}

fn describe(seat: &Seat) -> String {
    let cluster = name(seat.cluster.as_ref());
    format!("node {} of cluster \"{cluster}\", {}", seat.addr, map::name(seat.partition))
}

/// Makes `seat` that of the node whose store, of `info`, its partition starts from. That store
/// came in `epoch`.
pub(super) async fn found_on(
    shared: &Shared,
    seat: &mut Seat,
    (info, epoch): (Info, u64),
) -> Result<(), Status> {
    let origin = Some(name_directory(shared, epoch).await.map_err(status_of)?);
    (seat.founder, seat.store, seat.origin) = (true, Some(store_id(info)), origin);
    Ok(())
}

async fn name_directory(shared: &Shared, epoch: u64) -> Result<pb::Founder> {
    let dir = shared.dir().to_owned();
    blocking(move || origin_of(&dir, epoch)).await.map(to_wire)
}

fn to_wire(Founder { directory, device, path, disk }: Founder) -> pb::Founder {
    pb::Founder { directory, device, path, disk }
}

fn founder(pb::Founder { directory, device, path, disk }: pb::Founder) -> Founder {
    Founder { directory, device, path, disk }
}

/// Whether the directory, or its seat's file, may be another than the one with which `seat` last served
/// alone. Release 0.4.0 did not record that.
pub(super) async fn is_copied(shared: &Shared, seat: &Seat) -> bool {
    let (dir, Some(home)) = (shared.dir().to_owned(), seat.home) else { return true };
    let is_home = move || is_origin(founder(home), &dir, name_file(&dir.join(FILE))?);
    !blocking(is_home).await.unwrap_or(false)
}

/// A hash that a rename of the file keeps, and no copy does.
fn name_file(path: &Path) -> Result<u64> {
    Ok(origin_of(path, 0)?.directory)
}

/// Records that `seat` serves alone in this directory. It serves without that too, as it must on a full disk.
pub(super) async fn settle_in(shared: &Shared, seat: &Seat) {
    if is_copied(shared, seat).await
        && let Err(error) = outdate_copies(shared, seat).await
    {
        tracing::warn!("a copy of this directory may pass for it: {error}");
    }
}

/// Writes `seat` to a new file that names itself. An earlier one cannot, even if it is written over this.
pub(super) async fn outdate_copies(shared: &Shared, seat: &Seat) -> Result<()> {
    let (disk, seat) = (shared.env.disk.clone(), seat.clone());
    blocking(move || write_at_home(&*disk, seat)).await.map(drop)
}

fn write_at_home(disk: &dyn Disk, mut seat: Seat) -> Result<Seat> {
    let (dir, file) = (disk.location(), Path::new(FILE));
    let failed = |error: std::io::Error| Error::Io { file: file.into(), source: error.into() };
    let draft = files::begin(disk, file).map_err(failed)?;
    seat.home = Some(to_wire(origin_of(dir, name_file(&dir.join(draft))?)?));
    files::write(disk, file, &seat).map(|()| seat).map_err(failed)
}

pub(super) fn store_id(Info { id, epoch, shards }: Info) -> StoreId {
    StoreId { id_high: (id >> 64) as u64, id_low: id as u64, epoch, shards }
}

pub(super) fn info(StoreId { id_high, id_low, epoch, shards }: StoreId) -> Info {
    Info { id: u128::from(id_high) << 64 | u128::from(id_low), epoch, shards }
}

/// Refuses a seat that no replica could open in, before it is recorded for good.
pub(super) fn check_sound(seat: &Seat) -> Result<(), Malformed> {
    if seat.id == 0 || !(1..=CLUSTER_NAME_BYTES).contains(&name(seat.cluster.as_ref()).len()) {
        Err(Malformed("a node needs an id, and a cluster a name of at most 1024 bytes"))
    } else if seat.store.is_some_and(|store| !(1..=limits::SHARDS).contains(&store.shards)) {
        Err(Malformed("a store has from 1 to 65536 shards"))
    } else {
        Ok(())
    }
}

/// Refuses a caller that means another cluster.
pub(super) fn check_cluster(seat: &Seat, meant: Option<&ClusterId>) -> Result<(), Status> {
    if seat.cluster.as_ref() == meant {
        return Ok(());
    }
    let other = if name(meant) == name(seat.cluster.as_ref()) { "another " } else { "" };
    Err(Status::failed_precondition(format!(
        "this is {}, not a node of {other}cluster \"{}\"",
        describe(seat),
        name(meant)
    )))
}

/// Refuses a caller that means another node.
pub(super) fn check(seat: &Seat, meant: &Seat) -> Result<(), Status> {
    check_cluster(seat, meant.cluster.as_ref())?;
    let key = |seat: &Seat| (seat.partition, seat.generation, seat.id);
    if key(seat) == key(meant) {
        return Ok(());
    }
    Err(Status::failed_precondition(format!(
        "this directory belongs to {} (id {:x}), not to {} (id {:x}): if it is left over from \
         before, empty it",
        describe(seat),
        seat.id,
        describe(meant),
        meant.id
    )))
}

/// Whether `seat` is in a partition that has taken the place of `other`'s.
fn supersedes(seat: &Seat, other: &Seat) -> bool {
    (&seat.cluster, seat.partition) == (&other.cluster, other.partition)
        && seat.generation > other.generation
}

impl Shared {
    /// This node's seat, or the refusal of a blank node.
    pub(super) fn seat(&self) -> Result<&Seat, Status> {
        self.seat.get().ok_or_else(|| Status::unavailable(self.blank_detail()))
    }

    pub(super) fn blank_detail(&self) -> String {
        let Some(cluster) = &self.settings.cluster else {
            return self.outgrown.get().map_or(IN_NO_CLUSTER, String::as_str).into();
        };
        format!(
            "this node of cluster \"{cluster}\" is blank: it waits for its peers to call, or for \
             `shardroot cluster init`, `add-partition`, `add-replicas` or `replace` to name it"
        )
    }

    /// Takes the seat that the peer at `from` expects, if this node is blank, and that peer or the
    /// catalogue `vouches` for it.
    pub(super) async fn join(
        self: &Arc<Self>,
        from: &str,
        seat: Seat,
        vouches: bool,
    ) -> Result<(), Status> {
        // An old copy of the partition's own store must stop at once, whoever calls.
        let is_copy = self.lone_store().is_some_and(|it| Some(store_id(it.info())) == seat.store);
        let admission = match self.seat.initialized() || is_copy {
            true => Admission::Granted,
            false => admission::ask(self, &seat, from).await,
        };
        if admission == Admission::Refused {
            return Err(Status::failed_precondition(format!("{} has left", describe(&seat))));
        }
        self.stop_if_outgrown(from, &seat);
        let may_be_over =
            self.lone_store().is_some() || self.lone_listing.is_waiting() || self.map.is_lost();
        if let Some(held) = self.seat.get().filter(|held| may_be_over || supersedes(held, &seat)) {
            // The map tells whichever of the two is left over that it must stop.
            gossip::exchange(self, held, from).await?;
        }
        let check_directory = async |seat: &mut Seat| {
            let env = self.env.clone();
            if blocking(move || founding::has_own_store(&env)).await.map_err(status_of)? {
                return Err(Status::failed_precondition(format!(
                    "{} holds a store that is no copy of {}, or part of one: empty it",
                    self.dir().display(),
                    super::map::name(seat.partition)
                )));
            }
            // A directory that has lost only its seat still names its node.
            let disk = self.env.disk.clone();
            if admission == Admission::Unknown
                && !vouches
                && !blocking(move || has_been_a_replica(&*disk)).await
            {
                return Err(Status::aborted("it is blank, and nobody vouches that it is a member"));
            }
            // With the map in place first, a seated node can always direct clients.
            gossip::fetch_naming(self, seat, from).await?;
            // The caller may be of a partition that was created again, perhaps on this very machine.
            gossip::check_in(self, seat).await.map_err(Status::failed_precondition)
        };
        self.take_seat(seat, check_directory).await
    }

    /// A node that was in no cluster becomes partition 0 when it grows, and keeps its command. If
    /// that partition calls it while it has no seat, its directory is an old or a new one.
    fn stop_if_outgrown(&self, from: &str, seat: &Seat) {
        let is_alone = !self.seat.initialized() && self.lone_store().is_some();
        if is_alone && (seat.partition, seat.generation) == (0, 0) && check_sound(seat).is_ok() {
            let cluster = name(seat.cluster.as_ref());
            let _ = self.outgrown.set(format!(
                "{from} knows this address as {}, and {} is no copy of that, so it is not served. To \
                 rejoin, start with --cluster {cluster} --advertise {} on an empty directory. To \
                 serve this store, listen on another address",
                describe(seat),
                self.dir().display(),
                seat.addr,
            ));
        }
    }

    /// Makes `seat` this node's, once `prepare` has succeeded. A node that has a seat only checks.
    pub(super) async fn take_seat(
        self: &Arc<Self>,
        mut seat: Seat,
        prepare: impl AsyncFnOnce(&mut Seat) -> Result<(), Status>,
    ) -> Result<(), Status> {
        let _seating = self.seating.lock().await;
        if let Some(held) = self.seat.get() {
            return check(held, &seat);
        }
        check_sound(&seat)?;
        self.check_settings(&seat).map_err(Status::failed_precondition)?;
        let shared = self.clone();
        blocking(move || Files::new(shared.env.disk.clone(), 1).create_dir(Dir::Top))
            .await
            .map_err(status_of)?;
        prepare(&mut seat).await?;
        self.record_seat(seat).await
    }

    /// Makes `seat` this blank node's. The caller holds `seating`.
    pub(super) async fn record_seat(self: &Arc<Self>, seat: Seat) -> Result<(), Status> {
        let shared = self.clone();
        // All in one job, so that a caller that hangs up cannot part the file from the memory.
        blocking(move || {
            if let Some(held) = load(&*shared.env.disk, &shared.settings).map_err(status_of)? {
                check(&held, &seat)?;
            }
            let seat = match seat.lone {
                true => write_at_home(&*shared.env.disk, seat).map_err(status_of)?,
                false => files::write(&*shared.env.disk, Path::new(FILE), &seat).map(|()| seat)?,
            };
            label(&shared, &seat);
            tracing::info!("this is now {}", describe(&seat));
            let _ = shared.seat.set(seat);
            Ok(())
        })
        .await
    }

    fn check_settings(&self, seat: &Seat) -> Result<(), String> {
        let Settings { cluster: Some(cluster), advertise, .. } = &self.settings else {
            return Err(self.blank_detail());
        };
        if !fits(seat, &self.settings) {
            return Err(format!(
                "this is {advertise} of cluster \"{cluster}\", not {}",
                describe(seat)
            ));
        }
        match self.options.shards.zip(seat.store.map(|store| store.shards)) {
            Some((ours, theirs)) if ours != theirs => Err(format!(
                "{advertise} was started with --shards {ours}, but its partition has {theirs}: \
                 leave that flag out"
            )),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_seat_that_no_replica_could_open_in_is_not_taken() {
        let (dir, addr) = (tempfile::tempdir().unwrap(), "127.0.0.1:1".to_owned());
        let cluster = Some("c".into());
        let settings =
            Settings { cluster, advertise: addr.clone(), fetch_rate: 1, ..Settings::default() };
        let env = shardroot_store::env::Env::os(dir.path());
        let shared = super::super::Member::open(env, Default::default(), settings).unwrap().0;
        let cluster = Some(ClusterId { name: "c".into(), nonce: 1 });
        let sound = Seat { cluster, addr, id: 1, ..Seat::default() };
        let no_shards = Seat { store: Some(StoreId::default()), ..sound.clone() };
        for seat in [Seat { id: 0, ..sound.clone() }, no_shards] {
            shared.take_seat(seat, async |_| Ok(())).await.unwrap_err();
            assert_eq!(seat_of(dir.path()), None);
        }
        shared.take_seat(sound.clone(), async |_| Ok(())).await.unwrap();
        assert_eq!(seat_of(dir.path()), Some(sound));
    }

    #[tokio::test]
    async fn a_lone_seat_that_names_no_directory_may_be_a_copy() {
        let (dir, addr) = (tempfile::tempdir().unwrap(), "127.0.0.1:1".to_owned());
        let cluster = Some("c".into());
        let settings =
            Settings { cluster, advertise: addr.clone(), fetch_rate: 1, ..Settings::default() };
        let env = shardroot_store::env::Env::os(dir.path());
        let shared = super::super::Member::open(env, Default::default(), settings).unwrap().0;
        let cluster = Some(ClusterId { name: "c".into(), nonce: 1 });
        let old = Seat { cluster, addr, id: 1, lone: true, ..Seat::default() };
        shared.take_seat(old.clone(), async |_| Ok(())).await.unwrap();
        assert!(!is_copied(&shared, &seat_of(dir.path()).unwrap()).await);
        assert!(is_copied(&shared, &old).await);
    }

    #[test]
    fn a_directory_that_cannot_be_listed_is_not_taken_for_blank() {
        for folder in ["manifests", shardroot_store::image::WORKSHOP] {
            let dir = tempfile::tempdir().unwrap();
            let env = shardroot_store::env::Env::os(dir.path());
            assert!(!founding::has_own_store(&env).unwrap());
            // A link to itself cannot be opened, even by root.
            std::os::unix::fs::symlink(folder, dir.path().join(folder)).unwrap();
            founding::has_own_store(&env).unwrap_err();
        }
    }
}
