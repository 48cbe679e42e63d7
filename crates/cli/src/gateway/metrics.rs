//! Prometheus metrics. `docs/reference/metrics.md` lists them.

use std::time::Instant;

use hyper::StatusCode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use super::{Call, Gateway};

pub struct Metrics {
    pub connections: Gauge,
    pub feeds: Gauge,
    pub turned_away: Counter,
    pub cut_off: Counter,
    pub bad_handshakes: Counter,
    requests: Family<[(&'static str, String); 2], Counter>,
    /// The busiest of `requests`, kept at hand.
    applied: Counter,
    apply_seconds: Histogram,
}

/// Counts as one in a gauge, until it is dropped.
pub struct Counted(Gauge);

impl Default for Metrics {
    fn default() -> Self {
        let requests = Family::default();
        // A counter that first appears at 1 has no rate, and so would raise no alert.
        for status in [429, 503, 504] {
            requests.get_or_create_owned(&labels(Call::Apply, status));
        }
        Self {
            connections: Gauge::default(),
            feeds: Gauge::default(),
            turned_away: Counter::default(),
            cut_off: Counter::default(),
            bad_handshakes: Counter::default(),
            applied: requests.get_or_create_owned(&labels(Call::Apply, 200)),
            requests,
            apply_seconds: Histogram::new(exponential_buckets(0.000_625, 2.0, 17)),
        }
    }
}

impl Metrics {
    pub(super) fn note(&self, call: Call, status: StatusCode, began: Instant) {
        if call == Call::Apply {
            self.apply_seconds.observe(began.elapsed().as_secs_f64());
        }
        if (call, status) == (Call::Apply, StatusCode::OK) {
            self.applied.inc();
        } else if call.touches_keys() {
            self.requests.get_or_create(&labels(call, status.as_u16())).inc();
        }
    }
}

impl Gateway {
    pub(super) fn render_metrics(&self) -> String {
        let (it, mut all) = (&self.metrics, Registry::with_prefix("shardroot_gateway"));
        all.register("requests", "Requests that have had a status", it.requests.clone());
        all.register("apply_seconds", "Time to answer /v1/apply", it.apply_seconds.clone());
        all.register("connections", "Open connections", it.connections.clone());
        all.register("feeds", "Open feeds", it.feeds.clone());
        all.register("turned_away", "Connections beyond the limit", it.turned_away.clone());
        all.register("cut_off", "Connections ended for being slow", it.cut_off.clone());
        all.register("bad_handshakes", "Failed TLS handshakes", it.bad_handshakes.clone());
        let mut gauge = |name, help, value: i64| all.register(name, help, ConstGauge::new(value));
        let used = self.lasting.used() + self.passing.used();
        gauge("held_bytes", "The part of --memory that is in use", used as i64);
        gauge("memory_bytes", "Its --memory", self.settings.memory as i64);
        if let Some(expiry) = self.settings.tls.as_ref().and_then(|tls| tls.expiry()) {
            gauge("certificate_expiry_seconds", "When a certificate next expires", expiry);
        }
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &all).expect("a string has room");
        text
    }
}

impl Counted {
    pub fn among(gauge: &Gauge) -> Self {
        gauge.inc();
        Self(gauge.clone())
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.dec();
    }
}

fn labels(call: Call, status: u16) -> [(&'static str, String); 2] {
    let name = if call == Call::Apply { "apply" } else { "watch" };
    [("call", name.into()), ("status", status.to_string())]
}
