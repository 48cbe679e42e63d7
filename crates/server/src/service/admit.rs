//! The checks that come before a request reaches the store.

use std::pin::pin;
use std::time::{Duration, Instant};

use shardroot_store::{Info, Store};
use shardroot_wire::pb::{self, Role};
use shardroot_wire::{check_version, trailers};
use tokio::time::{sleep, timeout};
use tonic::Status;
use tonic::metadata::MetadataValue;

use super::Service;
use crate::Standing;
use crate::cluster::map::{self, CATALOGUE};
use crate::hang;

/// How long one read barrier vouches for the node.
const KEPT_UP_FOR: Duration = Duration::from_secs(1);
/// How often a read that may be stale looks whether the store has become current enough.
pub(super) const STALE_POLL: Duration = Duration::from_millis(2);

/// A stalled node still serves the reads that return within this.
const LONG_READ: Duration = Duration::from_secs(2);
/// A compaction loads the disk itself, so its caller sits out a stall of this long.
const HUNG_COMPACTION: Duration = Duration::from_secs(25);

const SERVING: [Role; 3] = [Role::Leader, Role::Follower, Role::Standby];

/// How the node stood at one moment. It judges any number of requests that had come by then.
pub(super) struct Scene {
    standing: Standing,
    /// It is held to the epoch that it had then.
    store: Option<(Store, Info)>,
}

impl Service {
    /// The replica's standing, which is down once the node is stopping or has lost its directory.
    pub fn standing(&self) -> Standing {
        self.scene().standing
    }

    pub(super) fn scene(&self) -> Scene {
        let (mut standing, store) = (self.replica.standing(), self.replica.store());
        if self.stopping.is_cancelled() {
            (standing.role, standing.detail) = (Role::Down, Some("it is stopping".into()));
        } else {
            standing.check_directory(store.as_ref());
        }
        let store = store.map(|store| {
            let info = store.info();
            (store.in_epoch(info.epoch), info)
        });
        Scene { standing, store }
    }

    /// The store, if this node can answer requests, and if it is the one that the caller means.
    pub fn serving(&self, header: &pb::Header) -> Result<Store, Status> {
        self.scene().admit(header, &SERVING).cloned()
    }

    /// The same for a stream.
    pub(crate) fn streaming(&self, header: &pb::Header) -> Result<Store, Status> {
        self.scene().admit_stream(header).cloned()
    }

    /// Fails unless this node has lately shown that it can answer reads. A role does not show that:
    /// a node keeps its own while its disk hangs, or while it lags.
    pub async fn keeps_up(&self) -> Result<(), Status> {
        let partition = Some(self.replica.standing().partition);
        let (header, asked) = (pb::Header { partition, ..pb::Header::default() }, Instant::now());
        self.serving(&header)?;
        if self.kept_up.lock().is_none_or(|at| asked > at + KEPT_UP_FOR) {
            self.for_reads(&header).await?;
            *self.kept_up.lock() = Some(asked);
        }
        Ok(())
    }

    /// Fails, with the reason, unless callers should be sent here.
    pub async fn ready(&self) -> Result<(), Status> {
        self.check_stall()?;
        self.keeps_up().await
    }

    /// Waits for `read`, unless that takes long on a node that has stalled. It may never return,
    /// and another copy may serve its caller.
    pub(super) async fn unless_hung<T>(
        &self,
        read: impl Future<Output = Result<T, Status>>,
    ) -> Result<T, Status> {
        let mut read = pin!(read);
        loop {
            match timeout(LONG_READ, &mut read).await {
                Ok(done) => return done,
                Err(_) => self.check_stall()?,
            }
        }
    }

    /// Waits for a `compaction` of `store`, which may take hours, unless the disk hangs meanwhile.
    pub(super) async fn unless_disk_hangs<T>(
        &self,
        store: &Store,
        compaction: impl Future<Output = Result<T, Status>>,
    ) -> Result<T, Status> {
        let (mut compaction, mut stalled) = (pin!(compaction), Duration::ZERO);
        loop {
            if let Ok(done) = timeout(hang::POLL, &mut compaction).await {
                return done;
            }
            let checked = self.check_stall().and_then(|()| match store.disk_health() {
                health if health.hangs() => {
                    Err(Status::unavailable(format!("this node's disk {health}")))
                }
                _ => Ok(()),
            });
            stalled = if checked.is_ok() { Duration::ZERO } else { stalled + hang::POLL };
            if stalled >= HUNG_COMPACTION {
                checked?;
            }
        }
    }

    fn check_stall(&self) -> Result<(), Status> {
        let stalled = |why| Err(Status::unavailable(format!("this node has stalled: {why}")));
        self.standing().stall.map_or(Ok(()), stalled)
    }

    /// The store, once it shows everything that was saved before this call.
    pub(crate) async fn for_reads(&self, header: &pb::Header) -> Result<Store, Status> {
        self.scene().admit_reads(header)?;
        let replica = self.replica.clone();
        let passed = self.barriers.join(async move { replica.read_barrier().await }).await;
        passed.map_err(|why| self.redirect(Status::unavailable(why)))?;
        // The store may have been replaced meanwhile.
        let scene = self.scene();
        self.with_deeds(scene.after_barrier(header)?.clone(), scene.partition()).await
    }

    /// As [`for_reads`](Self::for_reads), but with no barrier if the store is as current as the caller
    /// asks. So only a barrier ever finds that the store lacks what the caller has seen.
    pub(crate) async fn for_stale_reads(&self, header: &pb::Header) -> Result<Store, Status> {
        if header.max_stale_micros.is_none() {
            return self.for_reads(header).await;
        }
        let is_current = async {
            loop {
                let scene = self.scene();
                if let Some(store) = scene.current(header, self.replica.staleness())? {
                    return self.with_deeds(store.clone(), scene.partition()).await;
                }
                drop(scene);
                sleep(STALE_POLL).await;
            }
        };
        // What the caller has seen is mostly on its way here, and comes sooner than a barrier would end.
        let first = async {
            tokio::select! {
                biased;
                store = is_current => store,
                store = self.for_reads(header) => store,
            }
        };
        Box::pin(first).await
    }

    /// The store, if this node takes commits.
    pub(crate) async fn for_commits(&self, header: &pb::Header) -> Result<Store, Status> {
        let scene = self.scene();
        scene.admit(header, &[Role::Leader])?;
        let (partition, (store, _)) = (scene.partition(), scene.store.expect("it was admitted"));
        if let Some(why) = self.replica.bar_to_commits() {
            return Err(Status::unavailable(why));
        }
        if !has_all_seen(&store, header) {
            // A new leader may be behind for a moment. After a barrier, it has no such excuse.
            return Box::pin(self.for_reads(header)).await;
        }
        self.with_deeds(store, partition).await
    }

    pub(super) async fn with_deeds(&self, store: Store, partition: u32) -> Result<Store, Status> {
        if store.info().is_pooled() {
            if self.awaits_vouching() {
                Box::pin(self.await_vouching()).await?;
            }
            if self.deeds.current(&store, partition).is_none() {
                Box::pin(self.deeds.refresh(&store, partition)).await?;
            }
        }
        Ok(store)
    }

    /// Adds the leader's address to a failure, if another node leads.
    pub(crate) fn redirect(&self, status: Status) -> Status {
        redirect(&self.replica.standing(), status)
    }
}

fn redirect(Standing { leader, addr, .. }: &Standing, mut status: Status) -> Status {
    if let Some(Ok(leader)) = leader.as_ref().filter(|leader| *leader != addr).map(|to| to.parse())
    {
        status.metadata_mut().insert(trailers::LEADER, leader);
    }
    status
}

impl Scene {
    pub fn partition(&self) -> u32 {
        self.standing.partition
    }

    /// The store that it gives to any request that it admits.
    pub fn store(&self) -> Option<&Store> {
        self.store.as_ref().map(|(store, _)| store)
    }

    /// A standby takes a stream only from a caller that has asked for one. Any other would stay for
    /// good where each answer has to cross between the regions.
    fn admit_stream(&self, header: &pb::Header) -> Result<&Store, Status> {
        match header.max_stale_micros.is_some() || header.relayed {
            true => self.admit(header, &SERVING),
            false => self.admit(header, &[Role::Leader, Role::Follower]),
        }
    }

    /// Fails if reads need not wait for a barrier, since they would be refused behind it.
    fn admit_reads(&self, header: &pb::Header) -> Result<(), Status> {
        self.admit(header, &SERVING)?;
        if header.partition.is_none() && self.standing.partition == CATALOGUE {
            return Err(Status::failed_precondition(
                "this node is part of the catalogue, which holds no caller's keys: look up the \
                 partition's nodes in the map",
            ));
        }
        Ok(())
    }

    pub fn admit_streamed_reads(&self, header: &pb::Header) -> Result<(), Status> {
        if self.standing.standbys > 0 {
            self.admit_stream(header)?;
        }
        self.admit_reads(header)
    }

    /// The store, if reads with `header` need no barrier. Learn its `staleness` after the scene: a
    /// store that has been replaced meanwhile is closed, and answers nothing.
    pub fn current(
        &self,
        header: &pb::Header,
        staleness: Option<Duration>,
    ) -> Result<Option<&Store>, Status> {
        let (store, most) = (self.admit(header, &SERVING)?, header.max_stale_micros);
        let is_fresh =
            staleness.zip(most).is_some_and(|(it, most)| it <= Duration::from_micros(most));
        let is_current =
            is_fresh && self.standing.partition != CATALOGUE && has_all_seen(store, header);
        Ok(is_current.then_some(store))
    }

    /// The store for reads whose barrier had passed before this scene.
    pub fn after_barrier(&self, header: &pb::Header) -> Result<&Store, Status> {
        let store = self.admit(header, &SERVING)?;
        if !has_all_seen(store, header) {
            let (seq, seen) = (store.head().seq, header.seen_seq);
            let mut status = Status::failed_precondition(format!(
                "this store is at seq {seq}, but lacks what the caller has seen up to {seen}: it was rolled back \
                 and has lost saved commits; bring back the newer disk, or restore a backup, \
                 then make a new client"
            ));
            let cause = MetadataValue::from_static(trailers::ROLLED_BACK);
            status.metadata_mut().insert(trailers::CAUSE, cause);
            return Err(status);
        }
        Ok(store)
    }

    fn admit(&self, header: &pb::Header, roles: &[Role]) -> Result<&Store, Status> {
        check_version(header.version)?;
        if header.group.is_some() {
            return Err(Status::invalid_argument("this call takes no group in its header"));
        }
        let Self { standing, store } = self;
        let Some((store, info)) = store.as_ref().filter(|_| roles.contains(&standing.role)) else {
            return Err(redirect(standing, Status::unavailable(excuse(standing))));
        };
        if let Some(meant) = header.partition.filter(|&meant| meant != standing.partition) {
            return Err(Status::failed_precondition(format!(
                "this node serves {}, not {meant}: look up its nodes in the map",
                map::name(standing.partition)
            )));
        }
        if standing.partition == CATALOGUE && roles == [Role::Leader] && header.partition.is_none()
        {
            let why = "this node is part of the catalogue, which takes no caller's commits";
            return Err(Status::failed_precondition(why));
        }
        if standing.generation < header.generation {
            return Err(Status::unavailable(format!(
                "{} was created again on other nodes: look them up in the map",
                map::name(standing.partition)
            )));
        }
        let pb::Header { store_id, epoch, .. } = header;
        if !store_id.is_empty() && (store_id.as_bytes(), *epoch) != (&id_digits(info), info.epoch) {
            return Err(Status::failed_precondition(format!(
                "this node holds store {} at epoch {}, not {store_id:.64} at epoch {epoch}: it was \
                 restored or replaced, or forced to recover; check the address, then make \
                 a new client",
                id_text(info),
                info.epoch
            )));
        }
        Ok(store)
    }
}

fn has_all_seen(store: &Store, header: &pb::Header) -> bool {
    header.seen_seq <= store.head().seq
        && header.seen.is_none_or(|seen| store.may_have_passed(seen.seq, seen.line))
}

/// Covers every answer that `store` has given.
pub(crate) fn reached(store: &Store) -> pb::Waypoint {
    let seq = store.head().seq;
    pb::Waypoint { seq, line: store.line_of(seq) }
}

/// A store's id as the protocol carries it.
pub(super) fn id_text(info: &Info) -> String {
    id_digits(info).map(char::from).iter().collect()
}

fn id_digits(info: &Info) -> [u8; 32] {
    std::array::from_fn(|at| b"0123456789abcdef"[(info.id >> (124 - 4 * at)) as usize & 15])
}

fn excuse(standing: &Standing) -> String {
    match (standing.role, &standing.leader, &standing.detail) {
        (Role::Follower, Some(leader), _) => format!("this node is a follower: send to {leader}"),
        (Role::Standby, Some(leader), _) => format!("this node is a standby: send to {leader}"),
        (role, _, Some(detail)) => format!("this node is {}: {detail}", role.name()),
        _ => "this node is not ready: try again, or try another".into(),
    }
}
