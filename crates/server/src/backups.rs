//! Backs up the node's partition on a schedule.
//!
//! Every copy looks at the partition's place once a beat, and the one that holds the place's
//! [`Lease`] makes the backups. The lease does not follow leadership, because copies compact
//! independently, and so a change of holder copies most tables again. It moves only when its holder
//! has stopped renewing it: because it is down, is cut off from its partition, keeps failing, or
//! lacks the commits since the last backup. A partition that was restored or recovered takes it at
//! once, unless its recovery is disputed with the holder's: then the place forks. A node with no peers shares
//! it with no one: another holder may be its clone, which only a backup of its own can show.
//!
//! All that is remembered is in the place, but for what [`opening`] keeps.

mod audit;
mod opening;
mod retired;
mod round;
mod saved;

use std::cmp::Ordering;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prost::Message;
use shardroot_backup::{Covered, Damage, Error, Holder, Lease, Place, Result, expect_no_fork};
use shardroot_control::backups::{Claim, check_restore_stands, claim_against, must_wait};
use shardroot_control::{generations, map};

use shardroot_store::observer::Snapshot;
use shardroot_wire::pb;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use crate::service::Service;

use audit::Audit;
use round::{Done, Plan, Round};
use saved::{Pinned, Saved};

/// Looks at the place in one period.
const BEATS: u32 = 5;
/// A lease lapses after a period, but never so soon that one slow write could end it.
const SHORTEST_LAPSE: Duration = Duration::from_secs(3);
/// After this many failed backups in a row, the holder lets another copy try.
const TRIES: u32 = 3;
/// How often the thread asks whether the node serves or stops, and whether a backup has ended.
const POLL: Duration = Duration::from_millis(200);

/// Where and when a node backs up its partition.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Backups {
    /// A folder or `s3://BUCKET/PREFIX`, under which each partition has a place.
    pub to: String,
    /// The time from the start of one backup to the next.
    pub period: Duration,
    /// Backups are pruned, but for what is needed to restore any root this recent.
    pub keep: Duration,
    /// The most bytes a second that a backup reads.
    pub rate: Option<NonZeroU64>,
}

/// What the metrics say of backups.
#[derive(Default)]
pub(crate) struct Report {
    pub failures: Counter,
    /// `None` unless the node serves, and has a schedule.
    pub state: Mutex<Option<State>>,
}

#[derive(Clone, Copy)]
pub(crate) struct State {
    pub period: Duration,
    /// Commits since then may be in no backup. With none known, it is the time of the first.
    pub since: SystemTime,
    pub holds_lease: bool,
    /// The newest backup that is known to be of this store's own history.
    pub newest: Option<Covered>,
}

/// One copy's part in the schedule.
struct Schedule {
    settings: Backups,
    service: Arc<Service>,
    saved: Saved,
    state: State,
    /// The lease's number, and when that was first seen.
    seen: (u64, Instant),
    /// The number of the last lease that it wrote.
    written: Option<u64>,
    running: Option<Round>,
    audit: Audit,
    /// The packs that the audit has found damaged, until a backup does without them.
    damaged: Vec<Damage>,
    /// What this node's last backup covers, until the lease says so.
    news: Option<Covered>,
    failures_in_a_row: u32,
    /// When and why its last backup failed, until any copy has made a later one.
    failure: Option<(SystemTime, String)>,
    /// Why a restore would refuse the place, as of the last look at it.
    fork: Option<String>,
    /// Its last backup left a gap, so to wait for another copy has not helped.
    left_gap: bool,
    /// `state` has been given a time from the store or the place.
    is_dated: bool,
    /// It leaves the lease to others until then.
    rests_until: Instant,
    next_prune: Instant,
    /// Since when it has not been able to tell what its partition has saved.
    cut_off_since: Option<Instant>,
    /// Its last beat found that the cluster's restore had not ended.
    awaits_restore: bool,
}

impl Backups {
    /// Keeps the schedule until the node stops. A place may take minutes to answer, so this has a
    /// thread that nothing waits for.
    pub(crate) fn start(self, service: Arc<Service>, cut: CancellationToken) {
        let now = Instant::now();
        let schedule = Schedule {
            state: State {
                period: self.period,
                since: SystemTime::now(),
                holds_lease: false,
                newest: None,
            },
            audit: Audit::new(&self),
            damaged: Vec::new(),
            settings: self,
            saved: Saved {
                service: service.clone(),
                runtime: Handle::current(),
                skew: Arc::default(),
            },
            service,
            seen: (0, now),
            written: None,
            running: None,
            news: None,
            failures_in_a_row: 0,
            failure: None,
            fork: None,
            left_gap: false,
            is_dated: false,
            rests_until: now,
            next_prune: now,
            cut_off_since: None,
            awaits_restore: false,
        };
        thread::spawn(move || schedule.run(&cut));
    }
}

impl Schedule {
    fn run(mut self, cut: &CancellationToken) {
        let mut next_beat = Instant::now();
        while !cut.is_cancelled() {
            // The partitions' leaders fill a new catalogue, and an old one would be wrong.
            let serves = self.service.serving(&pb::Header::default()).is_ok()
                && self.service.standing().partition != map::CATALOGUE;
            *self.service.metrics.backups.state.lock() = serves.then_some(self.state);
            let has_news = self.collect();
            let now = Instant::now();
            if self.awaits_restore && self.check_restore().is_ok() {
                self.report(None);
                next_beat = now;
            }
            if !serves || (!has_news && now < next_beat) {
                thread::sleep(POLL);
                continue;
            }
            let beat = self.beat();
            if let Err(error) = &beat {
                self.service.metrics.backups.failures.inc();
                tracing::warn!("cannot back up: {error}");
            }
            self.report(beat.err());
            if let Err(error) = self.audit() {
                self.service.metrics.backups.failures.inc();
                tracing::warn!("cannot read the backups back: {error}");
            }
            // An election takes far less than a beat.
            let longest = self.cut_off_since.map_or(Duration::MAX, |_| SHORTEST_LAPSE);
            next_beat = now + longest.min(self.settings.period / BEATS);
        }
    }

    /// Tells `cluster status` what is wrong, given how the last beat failed.
    fn report(&mut self, of_beat: Option<Error>) {
        self.failure.take_if(|(time, _)| *time < self.state.since);
        let lasting = self.fork.as_ref().or(self.failure.as_ref().map(|(_, why)| why));
        let fault = of_beat.map(|error| error.to_string()).or(lasting.cloned());
        self.service.replica.note_backup_fault(fault);
    }

    fn check_restore(&mut self) -> Result<()> {
        let replica = &self.service.replica;
        let stands = check_restore_stands(&replica.cluster_map(), replica.standing().partition);
        self.awaits_restore = stands.is_err();
        stands.map_err(Error::Invalid)
    }

    fn lapse(&self) -> Duration {
        self.settings.period.max(SHORTEST_LAPSE)
    }

    fn has_peers(&self) -> bool {
        self.service.replica.standing().members.len() > 1
    }

    /// Until the place says otherwise, no commit is in a backup. It may be slow to say so.
    fn date_from(&mut self, snapshot: &Snapshot) -> Result<()> {
        if !self.is_dated {
            let oldest = SystemTime::now().checked_sub(snapshot.ages()?.of(1));
            self.state.since = self.state.since.min(oldest.unwrap_or(SystemTime::UNIX_EPOCH));
            *self.service.metrics.backups.state.lock() = Some(self.state);
            self.is_dated = true;
        }
        Ok(())
    }

    /// Whether to leave the lease to the others for now. A copy that was rebuilt lacks the commits
    /// since the last backup, and waits until any that has them has had time to take over.
    fn stands_back(
        &self,
        place: &Place,
        covered: Option<Covered>,
        snapshot: &Snapshot,
    ) -> Result<bool> {
        let beat = self.settings.period / BEATS;
        let may_wait = self.has_peers()
            && self.running.is_none()
            && !self.left_gap
            && self.seen.1.elapsed() < self.lapse() + 3 * beat.max(POLL);
        Ok(match covered {
            _ if Instant::now() < self.rests_until => true,
            Some(covered) if may_wait => covered.is_nearer_to_others(place, snapshot)?,
            _ => false,
        })
    }

    /// Takes the result of a backup that has ended. True if it was made.
    fn collect(&mut self) -> bool {
        let Some(round) = self.running.take_if(|round| round.has_ended()) else { return false };
        match round.result() {
            Ok(Done { covered, has_gap, avoided }) => {
                self.failure = None;
                self.damaged.retain(|damage| !avoided.contains(damage));
                (self.news, self.left_gap, self.failures_in_a_row) = (Some(covered), has_gap, 0);
            }
            Err(error) => {
                tracing::warn!("a backup failed: {error}");
                self.service.metrics.backups.failures.inc();
                self.failures_in_a_row += 1;
                self.failure = Some((SystemTime::now(), error.to_string()));
                self.report(None);
                if self.has_peers() && self.failures_in_a_row.is_multiple_of(TRIES) {
                    self.rests_until = Instant::now() + 2 * self.lapse();
                }
            }
        }
        self.failures_in_a_row == 0
    }

    /// Takes what the audit has found, and lets it go on.
    fn audit(&mut self) -> Result<()> {
        for damage in self.audit.collect(&self.settings)? {
            let Damage { object, detail, .. } = &damage;
            tracing::warn!("{object} is damaged ({detail}), so backups so far may not restore");
            self.service.metrics.backups.failures.inc();
            self.damaged.push(damage);
        }
        if !self.state.holds_lease {
            self.audit.stand_by(&self.settings);
            return Ok(());
        }
        let (to, partition) = (&self.settings.to, self.service.replica.standing().partition);
        let gone = || Error::Invalid(format!("{to} no longer has partition {partition}'s place"));
        self.audit.go_on(&self.settings, || Place::of_partition(to, partition)?.ok_or_else(gone))
    }

    fn plan(&self, snapshot: Snapshot, began: SystemTime) -> Plan {
        let (settings, saved, damaged) =
            (self.settings.clone(), self.saved.clone(), self.damaged.clone());
        Plan { settings, saved, snapshot, began, damaged, prunes: false, claim: Claim::Owner }
    }

    /// Reads the lease, renews or takes it if this node may, and starts a backup if one is due.
    fn beat(&mut self) -> Result<()> {
        let cut_off_since = *self.cut_off_since.get_or_insert_with(Instant::now);
        let Some(Pinned { snapshot, complete_at }) = self.saved.pin()? else { return Ok(()) };
        self.cut_off_since.take_if(|_| complete_at.is_ok());
        self.date_from(&snapshot)?;
        self.state.holds_lease = false;
        let standing = self.service.replica.standing();
        self.check_restore()?;
        let place = opening::open(&self.settings.to, standing.partition, &*snapshot.env().disk)?;
        let holder = Holder::admitted(&place, &standing.addr, &snapshot);
        let ((number, lease), map) = (Lease::read(&place)?, self.service.replica.cluster_map());
        if number != self.seen.0 {
            self.seen = (number, Instant::now());
        }
        let own = map::placement(&map, standing.partition);
        if own.is_some_and(|own| must_wait(own, standing.term, complete_at.is_ok())) {
            return Ok(());
        } else if let Some(lease) = &lease
            && let recency = holder.as_ref().map_or(Ordering::Less, |it| it.recency(&lease.holder))
            && recency.is_ne()
            && let Ok(theirs) = pb::ClusterMap::decode(&lease.map[..])
            && let Some(both) = map::in_both([&map, &theirs], standing.partition)
            && let Some(claim) = match lease.holder.is_peer_of(&snapshot)? {
                true => {
                    let has_waited = self.seen.1.elapsed() >= 2 * self.lapse();
                    claim_against(
                        both,
                        recency.is_lt(),
                        (&standing.addr, standing.term),
                        has_waited,
                    )
                }
                false => generations::are_unrelated(both).then_some(Claim::Rival),
            }
        {
            // The lease keeps that map until it is renewed, so one that is interrupted begins again.
            let is_its_turn = claim == Claim::Rival || standing.role == pb::Role::Leader;
            if let (true, None, Ok(began)) = (is_its_turn, &self.running, complete_at) {
                tracing::warn!(%place, "claiming the backups from another history of the partition");
                let plan = Plan { claim, ..self.plan(snapshot, began) };
                self.running = Some(Round::start(plan, place));
            }
            return Ok(());
        }
        let holder = holder?;
        self.fork = expect_no_fork(&place).err().map(|fork| fork.to_string());
        let was_mine = lease.as_ref().is_some_and(|lease| lease.holder.is(&holder));
        let recency = lease.as_ref().map_or(Ordering::Equal, |lease| holder.recency(&lease.holder));
        // A clone may have this node's address too.
        let is_contested =
            standing.is_lone() && (!was_mine || self.written.is_some_and(|it| it != number));
        let is_free =
            number == 0 || is_contested || recency.is_gt() || self.seen.1.elapsed() >= self.lapse();
        if !was_mine || recency.is_ne() {
            (self.running, self.news) = (None, None);
        }
        if recency.is_lt() {
            return Err(Error::Invalid(format!(
                "{place} has gone to the nodes that this partition was restored or recovered on: \
                 stop this one. If it is the one to keep, run `backup` with --take-over once"
            )));
        }
        let covered = self.news.or(lease.and_then(|lease| lease.covered));
        // A lone node may be on an old disk, where the `seq`s of an earlier lease name other commits.
        let newest = if standing.is_lone() { self.news.or(self.state.newest) } else { covered };
        self.state.newest = newest.filter(|_| covered.is_some() && self.fork.is_none());
        let since = covered.and_then(|covered| covered.until(snapshot.info()));
        let since = since.map(|since| self.saved.skew().to_own(since));
        // A time that is yet to come is from a clock that was ahead, and would hold the age at 0.
        let since = since.filter(|&since| since < SystemTime::now() + self.lapse());
        self.state.since = since.unwrap_or(self.state.since);

        let began = match complete_at {
            Ok(began) => began,
            Err(why) => {
                let is_stuck = is_free && cut_off_since.elapsed() >= self.lapse();
                let why = format!("this node cannot tell what its partition has saved: {why}");
                return if is_stuck { Err(Error::Invalid(why)) } else { Ok(()) };
            }
        };
        // A standby's job would outlast a takeover, so it has the first try.
        let head_start = if number == 0 { Duration::ZERO } else { self.lapse() }
            + 2 * POLL.max(self.settings.period / BEATS);
        let leaves_it = standing.standbys > 0
            && standing.role != pb::Role::Standby
            && recency.is_eq()
            && self.seen.1.elapsed() < head_start;
        if !(was_mine || (is_free && !leaves_it)) || self.stands_back(&place, covered, &snapshot)? {
            return Ok(());
        }
        let map = map.encode_to_vec();
        let renewed = Lease { holder, covered, map }.succeed(&place, number);
        // The place may be too full even for that.
        self.state.holds_lease = renewed.inspect_err(|_| _ = self.settings.prune(&place))?;
        if !self.state.holds_lease {
            return Ok(());
        }
        (self.news, self.written) = (None, Some(number + 1));
        if !was_mine {
            tracing::info!(%place, "this node now makes its partition's backups");
        }
        // Beats do not fall exactly on a period's end. A time in the future came from a wrong clock.
        let Backups { period, keep, .. } = self.settings;
        let age = since.and_then(|since| began.duration_since(since).ok());
        let is_due = age.is_none_or(|age| age + period / BEATS / 2 >= period);
        if self.running.is_none() && (is_due || is_contested || !self.damaged.is_empty()) {
            // A prune reads the record of every backup that it keeps, so few rounds have one.
            let prunes = self.next_prune <= Instant::now();
            if prunes {
                self.next_prune = Instant::now() + keep / 8;
            }
            let plan = Plan { prunes, ..self.plan(snapshot, began) };
            self.running = Some(Round::start(plan, place));
        }
        Ok(())
    }
}
