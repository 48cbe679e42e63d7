//! Prometheus metrics. None has a label per shard. `docs/reference/metrics.md` lists them.

use std::sync::Arc;
use std::time::Duration;

use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use shardroot_store::{Cause, CommitError, Outcome, Passage, Stats};
use shardroot_wire::pb::{self, Role};
use tokio::time::timeout;

use super::Stages;
use super::histogram::Histogram;
use crate::cluster::map;
use crate::service::READ_STAGES;
use crate::service::{Service, commit_clock};
use crate::{Tls, backups};

/// A node that takes longer to show that it is ready is not, and its other metrics must still come.
const READY_WAIT: Duration = Duration::from_secs(1);

/// What the node counts as it works. The rest is read from the store at each scrape.
pub(crate) struct Metrics {
    pub connections: Gauge,
    pub turned_away: Counter,
    pub bad_handshakes: Counter,
    pub denied: Counter,
    pub reads: Counter,
    pub cold_reads: Counter,
    pub relayed_reads: Counter,
    pub feeds_behind: Gauge,
    pub preserved_bytes: Gauge,
    pub feed_commits_read: Counter,
    pub expiry_lateness: Gauge<f64, std::sync::atomic::AtomicU64>,
    pub backups: backups::Report,
    pub commit_seconds: Histogram,
    pub commit_stages: Stages<{ commit_clock::STAGES.len() }>,
    pub read_stages: Stages<{ READ_STAGES.len() }>,
    pub read_seconds: Histogram,
    commits: Family<[(&'static str, String); 2], Counter>,
    /// The busiest of `commits`, kept at hand.
    saved: Counter,
}

impl Metrics {
    /// A request that takes as long as `slow` is logged.
    pub fn new(slow: Duration) -> Self {
        let commits = Family::default();
        // A counter that first appears at 1 has no rate, and so would raise no alert.
        for cause in [Cause::DiskFull, Cause::DiskError, Cause::Damaged, Cause::Overloaded] {
            for outcome in ["refused", "unknown"] {
                commits.get_or_create_owned(&labels(outcome, cause.to_string()));
            }
        }
        Self {
            connections: Gauge::default(),
            turned_away: Counter::default(),
            bad_handshakes: Counter::default(),
            denied: Counter::default(),
            reads: Counter::default(),
            cold_reads: Counter::default(),
            relayed_reads: Counter::default(),
            feeds_behind: Gauge::default(),
            preserved_bytes: Gauge::default(),
            feed_commits_read: Counter::default(),
            expiry_lateness: Gauge::default(),
            backups: backups::Report::default(),
            commit_seconds: Histogram::new(Duration::from_micros(625), 2, 15),
            commit_stages: Stages::new("commit", commit_clock::STAGES, slow),
            read_stages: Stages::new("read", READ_STAGES, slow),
            read_seconds: Histogram::new(Duration::from_nanos(156_250), 2, 15),
            saved: commits.get_or_create_owned(&labels("saved", String::new())),
            commits,
        }
    }

    pub fn count_commit(&self, outcome: &Outcome) {
        let Err(error) = outcome else {
            self.saved.inc();
            return;
        };
        let cause = match error {
            CommitError::Refused(cause, _) | CommitError::Unknown(cause, _) => cause.to_string(),
            CommitError::Invalid(_) | CommitError::Conflict(_) => String::new(),
        };
        self.commits.get_or_create(&labels(error.kind(), cause)).inc();
    }

    fn register(&self, registry: &mut Registry) {
        registry.register("commits", "Commit attempts answered", self.commits.clone());
        self.commit_stages.register(registry);
        self.read_stages.register(registry);
        registry.register("connections", "Open connections", self.connections.clone());
        registry.register("feeds_behind", "Feeds that are catching up", self.feeds_behind.clone());
        let preserved = self.preserved_bytes.clone();
        registry.register("preserved_bytes", "What legal holds keep, on a leader", preserved);
        let late = self.expiry_lateness.clone();
        registry.register("expiry_late_seconds", "Since the oldest timer fell due", late);
        for (name, help, counter) in [
            ("feed_commits_read", "Commits read from history for feeds", &self.feed_commits_read),
            ("connections_turned_away", "Connections closed at the limit", &self.turned_away),
            ("bad_handshakes", "TLS handshakes that failed", &self.bad_handshakes),
            ("denied_calls", "Calls that lacked their role", &self.denied),
            ("backup_failures", "Failed backups, and looks at their place", &self.backups.failures),
            ("reads", "Read requests", &self.reads),
            ("cold_reads", "Read requests that needed the disk", &self.cold_reads),
            (
                "relayed_reads",
                "Reads that met damage, and another copy answered",
                &self.relayed_reads,
            ),
        ] {
            registry.register(name, help, counter.clone());
        }
        for (name, help, histogram) in [
            (
                "commit_seconds",
                "From a message of commits to its last answer",
                &self.commit_seconds,
            ),
            ("read_seconds", "From a message of reads to its answers", &self.read_seconds),
        ] {
            registry.register(name, help, histogram.clone());
        }
    }
}

fn labels(outcome: &str, cause: String) -> [(&'static str, String); 2] {
    [("outcome", outcome.into()), ("cause", cause)]
}

type Labels<const N: usize> = [(&'static str, String); N];

/// A gauge that is 1 or 0 for each of these sets of labels.
fn flags<const N: usize>(
    all: impl IntoIterator<Item = (Labels<N>, bool)>,
) -> Family<Labels<N>, Gauge> {
    let family = Family::<_, Gauge>::default();
    all.into_iter().for_each(|(labels, flag)| _ = family.get_or_create(&labels).set(flag.into()));
    family
}

/// The text of a scrape.
pub(super) async fn render(service: &Arc<Service>) -> String {
    let info = service.info();
    // A blank node must not pass for one of partition 0.
    let number = (!service.standing().is_blank).then(|| match info.partition {
        crate::cluster::map::CATALOGUE => "catalogue".into(),
        number => number.to_string(),
    });
    let partition = ("partition".into(), number.map_or("none".into(), Into::into));
    let mut registry = Registry::with_prefix_and_labels("shardroot", [partition].into_iter());
    service.metrics.register(&mut registry);
    let about = [
        ("version", env!("CARGO_PKG_VERSION").into()),
        ("store", info.store_id.clone()),
        ("addr", info.addr.clone()),
    ];
    registry.register(
        "node_info",
        "The release, the store's id and the node's name",
        flags([(about, true)]),
    );
    if info.partition == crate::cluster::map::CATALOGUE {
        let retired = service
            .replica
            .map()
            .retired
            .into_keys()
            .map(|it| ([("number", it.to_string())], true));
        registry.register("retired", "1 for each partition that has been retired", flags(retired));
        let spares =
            service.spares().into_iter().map(|(addr, is_ready)| ([("addr", addr)], is_ready));
        registry.register("spare", "1 for each spare that could be used now", flags(spares));
    }

    let is_ready = matches!(timeout(READY_WAIT, service.ready()).await, Ok(Ok(())));
    let flag = |flag: bool| f64::from(u8::from(flag));
    let mut gauges = vec![
        ("members", "How many nodes its partition has", info.members.len().max(1) as f64),
        ("ready", "1 if it answers reads and has not stalled", flag(is_ready)),
        (
            "leader",
            "1 if it takes commits",
            flag(info.role() == Role::Leader && !is_held_up(service)),
        ),
        // A float would lose the elections beside the era of a forced recovery.
        ("term", "Changes with each election", (info.term % (1 << 48)) as f64),
        ("queue_ratio", "How full the queue of commits is", service.queue_ratio()),
    ];
    gauges.extend(region_gauges(service, &info).await);
    gauges.extend(info.head.map(|head| ("seq", "The last saved commit", head.seq as f64)));
    let level = service.replica.store().map(|store| store.levels().level.number().into());
    gauges.extend(level.map(|it| ("level", "The cluster's, as its partition has saved it", it)));
    gauges.extend(service.controller_gauges());
    let expiry = service.tls.as_ref().and_then(Tls::expiry);
    gauges.extend(expiry.map(|at| ("certificate_expiry_seconds", "As a Unix time", at as f64)));
    let due = service.tls.as_ref().and_then(Tls::lists_due);
    gauges.extend(due.map(|at| ("revocation_list_due_seconds", "As a Unix time", at as f64)));
    gauges.extend(service.tls.as_ref().map(|tls| {
        ("certificates_refused", "1 if it keeps an earlier set", flag(tls.has_refused_files()))
    }));
    if let Some(backups::State { period, since, holds_lease, .. }) =
        *service.metrics.backups.state.lock()
    {
        let age = since.elapsed().unwrap_or_default();
        gauges.extend([
            ("backup_age_seconds", "Commits this recent may be in no backup", age.as_secs_f64()),
            ("backup_period_seconds", "The time between backups", period.as_secs_f64()),
            ("backup_lease", "1 if it makes its partition's backups", flag(holds_lease)),
        ]);
    }
    let stats = service.stats().await;
    let damaged = match &stats {
        Some(stats) => stats.damage.len(),
        None => service.replica.damage_while_closed().len(),
    };
    let help = "Shards known to be damaged; shared files count as one";
    gauges.push(("damaged_shards", help, damaged as f64));
    if let Some(stats) = stats {
        gauges.extend(store_gauges(&stats));
        for (name, help, value) in store_counters(&stats) {
            registry.register(name, help, ConstCounter::new(value));
        }
    }
    if let Some(Stats { batches, passage, .. }) = service.replica.store().map(|it| it.log_stats()) {
        let seconds = Family::<_, Counter<f64>>::default();
        for (stage, took) in Passage::STAGES.into_iter().zip(passage.0) {
            seconds.get_or_create(&[("stage", stage)]).inc_by(took.as_secs_f64());
        }
        registry.register(
            "batches",
            "Batches that this copy has saved",
            ConstCounter::new(batches),
        );
        registry.register("batch_seconds", "The time that they took in each stage", seconds);
    }
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value));
    }
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry)
        .expect("a string takes any text");
    text
}

/// Whether commits wait, or are turned away, though the node may lead. No counter shows those.
fn is_held_up(service: &Service) -> bool {
    let replica = &service.replica;
    replica.standing().stall.is_some()
        || replica.bar_to_commits().is_some()
        || replica.store().is_some_and(|store| store.disk_health().hangs())
}

/// None, unless a region stands by.
async fn region_gauges(service: &Service, info: &pb::NodeInfo) -> Vec<Reading> {
    let map = service.replica.cluster_map();
    let hosts = map::live(&map).flat_map(|placement| &placement.hosts);
    let is_standby = hosts.filter(|it| it.addr == info.addr).any(|it| map.stands_by(&it.zone));
    let can_take_over = timeout(READY_WAIT, service.replica.can_take_over()).await.ok().flatten();
    let readings = [
        (
            "standby",
            "1 if it is a standby",
            map.regions.is_some().then(|| u8::from(is_standby).into()),
        ),
        ("standby_lag_seconds", "It has all that is older", info.lag_ms.map(|ms| ms as f64 / 1e3)),
        (
            "can_take_over",
            "1 if the standby region could",
            can_take_over.map(|it| u8::from(it).into()),
        ),
    ];
    readings.into_iter().filter_map(|(name, help, value)| Some((name, help, value?))).collect()
}

type Reading = (&'static str, &'static str, f64);

fn store_gauges(stats: &pb::Stats) -> Vec<Reading> {
    let readings = [
        ("resident_bytes", "The process's memory", stats.resident_bytes),
        ("returned_seq", "The last commit that observers may show", stats.returned_seq),
        ("queued_commits", "Commits that wait to be ordered", stats.queued),
        ("replay_bytes", "What a restart would replay", stats.replay_bytes),
        ("history_bytes", "Bytes kept only as history", stats.history_bytes),
        ("pins", "Old states that readers have pinned", stats.pins),
        ("pinned_bytes", "Bytes kept only for pins", stats.pinned_bytes),
        ("disk_bytes", "The disk's size", stats.disk_bytes),
        ("disk_free_bytes", "The disk's free space", stats.free_bytes),
        ("table_bytes", "Bytes in tables", stats.table_bytes),
        ("log_bytes", "Bytes of shard logs not yet in tables", stats.log_bytes),
        ("compaction_debt_bytes", "Bytes that due merges have yet to read", stats.debt_bytes),
    ];
    readings.map(|(name, help, value)| (name, help, value as f64)).into()
}

fn store_counters(stats: &pb::Stats) -> Vec<Reading> {
    vec![
        ("cpu_seconds", "The process's CPU time", stats.cpu_micros as f64 / 1e6),
        ("written_bytes", "Bytes that the process has sent to disk", stats.written_bytes as f64),
        ("records", "Commit records written", stats.records as f64),
        ("record_bytes", "Bytes of commit records", stats.record_bytes as f64),
        ("syncs", "Syncs of the commit log", stats.syncs as f64),
        ("sync_seconds", "Time spent in syncs of the commit log", stats.sync_micros as f64 / 1e6),
        ("checkpoints", "Checkpoints published", stats.checkpoints as f64),
        ("flushed_bytes", "Bytes written by flushes", stats.flushed_bytes as f64),
        ("merged_bytes", "Bytes written by merges", stats.merged_bytes as f64),
        ("maintenance_failures", "Failed flushes and merges", stats.maintenance_failures as f64),
        ("held_seconds", "Time that commits waited for them", stats.held_micros as f64 / 1e6),
        ("block_reads", "Blocks that reads fetched from disk", stats.block_reads as f64),
    ]
}
