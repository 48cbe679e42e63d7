//! The manual's reference of the metrics, against what real processes serve.

use std::collections::BTreeSet;
use std::fs;

use tempfile::TempDir;

use super::backups::{metrics_addr, scheduled, scrape};
use crate::manual::in_repository;
use crate::support::{eventually, program, shardroot};

const PAGE: &str = "docs/reference/metrics.md";

/// The names in the first column of the page's tables.
fn listed() -> BTreeSet<String> {
    let page = fs::read_to_string(in_repository(PAGE)).unwrap();
    let cells = page.lines().filter_map(|row| row.strip_prefix("| `")?.split('|').next());
    cells.flat_map(|cell| cell.split(", ")).map(|it| it.trim_matches(['`', ' ']).into()).collect()
}

/// The names in a scrape, as the page spells them.
fn served(scrape: &str) -> impl Iterator<Item = String> {
    let types =
        scrape.lines().filter_map(|it| it.strip_prefix("# TYPE shardroot_")?.split_once(' '));
    types.map(|(name, kind)| name.to_owned() + if kind == "counter" { "_total" } else { "" })
}

/// Whether the code spells `name`, as it must for a metric that appears only in some states.
fn is_in_the_code(name: &str) -> bool {
    let quoted = format!("\"{}\"", name.trim_start_matches("gateway_").trim_end_matches("_total"));
    let sources = ["crates/server/src", "crates/cli/src/gateway"].map(in_repository);
    program("grep").args(["-rqF", &quoted]).args(sources).run().status.success()
}

#[test]
fn the_reference_has_every_metric_and_no_other() {
    let backups = TempDir::new().unwrap();
    let rig = scheduled(4, backups.path());
    rig.init(1, 1).run().success();
    rig.catalogue_on([1, 2, 3]).run().success();
    let gateway = ["gateway", "--addr", &rig.addr(0), "--listen", &rig.addr(4)];
    let _gateway = shardroot(gateway).args(["--metrics", &metrics_addr(&rig, 4)]).spawn();
    shardroot(["certs"]).dir(rig.path("certs")).run().success();
    let tls = [("ca", "ca.pem"), ("cert", "peer.pem"), ("key", "peer.key")]
        .map(|(flag, file)| format!("--tls-{flag}={}", rig.path("certs").join(file).display()));
    let secure = shardroot(["serve", "--create", "--listen", &rig.addr(5)]).dir(rig.path(5));
    let _secure = secure.args(tls).args(["--metrics", &metrics_addr(&rig, 5)]).spawn();

    // One of each kind that a process may lack for a while.
    let awaited = ["seq", "pins", "backup_lease", "moves", "certificates_refused", "gateway_feeds"];
    let mut seen = BTreeSet::new();
    eventually("every kind of metric has been served", || {
        (0..6).filter_map(|machine| scrape(&rig, machine)).for_each(|it| seen.extend(served(&it)));
        awaited.iter().all(|&name| seen.contains(name)).then_some(())
    });

    let listed = listed();
    let missing = Vec::from_iter(seen.difference(&listed));
    assert!(missing.is_empty(), "add these to {PAGE}: {missing:?}");
    let gone = Vec::from_iter(listed.difference(&seen).filter(|name| !is_in_the_code(name)));
    assert!(gone.is_empty(), "remove these from {PAGE}: {gone:?}");
}
