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
use crate::replica::Barrier;

/// How long one read barrier vouches for the node.
const KEPT_UP_FOR: Duration = Duration::from_secs(1);
/// How often a read that may be stale looks whether the store has become current enough.
const STALE_POLL: Duration = Duration::from_millis(2);

/// A stalled node still serves the reads that return within this.
const LONG_READ: Duration = Duration::from_secs(2);
/// A compaction loads the disk itself, so its caller sits out a stall of this long.
const HUNG_COMPACTION: Duration = Duration::from_secs(25);

impl Service {
    /// The replica's standing, which is down once the node is stopping or has lost its directory.
    pub fn standing(&self) -> Standing {
        let mut standing = self.replica.standing();
        if self.stopping.is_cancelled() {
            (standing.role, standing.detail) = (Role::Down, Some("it is stopping".into()));
        } else {
            standing.check_directory(self.replica.store().as_ref());
        }
        standing
    }

    /// The store, if this node can answer requests, and if it is the one that the caller means.
    pub fn serving(&self, header: &pb::Header) -> Result<Store, Status> {
        self.admit(header, &[Role::Leader, Role::Follower, Role::Standby])
    }

    /// The same for a stream, which a standby takes only from a caller that has asked for one. Any other
    /// would stay for good where each answer has to cross between the regions.
    pub(crate) fn streaming(&self, header: &pb::Header) -> Result<Store, Status> {
        match header.max_stale_micros.is_some() || header.relayed {
            true => self.serving(header),
            false => self.admit(header, &[Role::Leader, Role::Follower]),
        }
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
        self.after_barrier(header, None).await
    }

    /// The same, for reads that may have `joined` a barrier since they came.
    pub(super) async fn after_barrier(
        &self,
        header: &pb::Header,
        joined: Option<Barrier>,
    ) -> Result<Store, Status> {
        self.serving(header)?;
        if header.partition.is_none() && self.replica.standing().partition == CATALOGUE {
            return Err(Status::failed_precondition(
                "this node is part of the catalogue, which holds no caller's keys: look up the \
                 partition's nodes in the map",
            ));
        }
        let barrier = match joined {
            Some(barrier) => barrier.await,
            None => {
                let replica = self.replica.clone();
                self.barriers.join(async move { replica.read_barrier().await }).await
            }
        };
        barrier.map_err(|why| self.redirect(Status::unavailable(why)))?;
        // The store may have been replaced meanwhile.
        let store = self.serving(header)?;
        let (seq, seen) = (store.head().seq, header.seen_seq);
        if !has_all_seen(&store, header) {
            let mut status = Status::failed_precondition(format!(
                "this store is at seq {seq}, but lacks what the caller has seen up to {seen}: it was rolled back \
                 and has lost saved commits; bring back the newer disk, or restore a backup, \
                 then make a new client"
            ));
            let cause = MetadataValue::from_static(trailers::ROLLED_BACK);
            status.metadata_mut().insert(trailers::CAUSE, cause);
            return Err(status);
        }
        self.with_deeds(store).await
    }

    /// As [`for_reads`](Self::for_reads), but with no barrier if the store is as current as the caller
    /// asks. So only a barrier ever finds that the store lacks what the caller has seen.
    pub(crate) async fn for_stale_reads(&self, header: &pb::Header) -> Result<Store, Status> {
        let most = header.max_stale_micros.map(Duration::from_micros);
        let Some(most) = most.filter(|_| self.replica.standing().partition != CATALOGUE) else {
            return self.for_reads(header).await;
        };
        let is_current = async {
            loop {
                // In this order: a store that has been replaced meanwhile is closed, and answers nothing.
                let (store, staleness) = (self.serving(header)?, self.replica.staleness());
                if staleness.is_some_and(|it| it <= most) && has_all_seen(&store, header) {
                    return self.with_deeds(store).await;
                }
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
        let store = self.admit(header, &[Role::Leader])?;
        if let Some(why) = self.replica.bar_to_commits() {
            return Err(Status::unavailable(why));
        }
        if !has_all_seen(&store, header) {
            // A new leader may be behind for a moment. After a barrier, it has no such excuse.
            return self.for_reads(header).await;
        }
        self.with_deeds(store).await
    }

    async fn with_deeds(&self, store: Store) -> Result<Store, Status> {
        if store.info().is_pooled() {
            Box::pin(self.await_vouching()).await?;
            Box::pin(self.deeds.refresh(&store, self.replica.standing().partition)).await?;
        }
        Ok(store)
    }

    /// Adds the leader's address to a failure, if another node leads.
    pub(crate) fn redirect(&self, mut status: Status) -> Status {
        let Standing { leader, addr, .. } = self.replica.standing();
        if let Some(Ok(leader)) = leader.filter(|leader| *leader != addr).map(|to| to.parse()) {
            status.metadata_mut().insert(trailers::LEADER, leader);
        }
        status
    }

    fn admit(&self, header: &pb::Header, roles: &[Role]) -> Result<Store, Status> {
        check_version(header.version)?;
        if header.group.is_some() {
            return Err(Status::invalid_argument("this call takes no group in its header"));
        }
        let standing = self.standing();
        let Some(store) = self.replica.store().filter(|_| roles.contains(&standing.role)) else {
            return Err(self.redirect(Status::unavailable(excuse(&standing))));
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
        let (info, pb::Header { store_id, epoch, .. }) = (store.info(), header);
        if !store_id.is_empty() && (store_id, *epoch) != (&id_text(&info), info.epoch) {
            return Err(Status::failed_precondition(format!(
                "this node holds store {} at epoch {}, not {store_id} at epoch {epoch}: it was \
                 restored or replaced, or forced to recover; check the address, then make \
                 a new client",
                id_text(&info),
                info.epoch
            )));
        }
        Ok(store.in_epoch(info.epoch))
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
    format!("{:032x}", info.id)
}

fn excuse(standing: &Standing) -> String {
    match (standing.role, &standing.leader, &standing.detail) {
        (Role::Follower, Some(leader), _) => format!("this node is a follower: send to {leader}"),
        (Role::Standby, Some(leader), _) => format!("this node is a standby: send to {leader}"),
        (role, _, Some(detail)) => format!("this node is {}: {detail}", role.name()),
        _ => "this node is not ready: try again, or try another".into(),
    }
}
