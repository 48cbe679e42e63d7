//! The operator's calls to a cluster's controller, and what its overview means.

use anyhow::Result;
use futures_util::future::select_ok;
use shardroot_wire::pb::controller_client::ControllerClient;
use shardroot_wire::pb::{ClusterMap, Host, MissingNode, OverseeRequest, Overview, Spare};
use tonic::transport::Channel;
use tonic::{Response, Status};

use super::census;
use super::fleet::{Fleet, Patience, before};
use super::health::{Problem, Severity};
use super::number::Number;
use super::pool::Pool;
use crate::map::{self, CATALOGUE};

/// Calls the catalogue's nodes.
pub struct Controller(Pool);

impl Controller {
    pub fn new(fleet: &Fleet, map: &ClusterMap, patience: Patience) -> Result<Self> {
        let why = "this needs a catalogue, and the cluster has none: see `cluster add-catalogue`";
        anyhow::ensure!(map::placement(map, CATALOGUE).is_some(), why);
        Pool::new(fleet, map, CATALOGUE, patience).map(Self)
    }

    /// As [`Pool::call`].
    pub async fn call<T, F: Future<Output = Result<Response<T>, Status>>>(
        &mut self,
        call: impl Fn(ControllerClient<Channel>) -> F,
    ) -> Result<T> {
        self.0.repeat(|channel| call(ControllerClient::new(channel))).await
    }

    /// With `fresh`, it has the controller look now, and so act on any change.
    pub async fn overview(&mut self, fresh: bool) -> Result<Overview> {
        self.call(async |mut node| node.oversee(OverseeRequest { fresh }).await).await
    }
}

/// The last overview, if the cluster has a catalogue whose leader soon gives one.
pub async fn glance(fleet: &Fleet, map: &ClusterMap) -> Option<Overview> {
    let ask = async |host: &Host| {
        let mut node = ControllerClient::new(fleet.channel(&host.addr, true)?);
        anyhow::Ok(node.oversee(OverseeRequest::default()).await?.into_inner())
    };
    let hosts = &map::placement(map, CATALOGUE).filter(|it| !it.hosts.is_empty())?.hosts;
    let first = select_ok(hosts.iter().map(|host| Box::pin(ask(host))));
    Some(before(fleet.silence(census::PATIENCE), first).await?.ok()?.0)
}

/// What only the controller knows to be wrong. Those of the whole pool go under the catalogue.
pub fn problems(view: &Overview) -> Vec<Problem> {
    let mut found = Vec::new();
    let mut add = |severity, partition, message| {
        found.push(Problem { severity, partition: Number(partition), message });
    };
    if !view.unowned.is_empty() {
        let (first, rest) = view.unowned.split_once(',').unwrap_or((&view.unowned, ""));
        let more = if rest.is_empty() { "" } else { " and more" };
        let way_out = "see `shardroot ranges` and `cluster reconcile`";
        add(Severity::Critical, CATALOGUE, format!("nobody serves {first}{more}: {way_out}"));
    }
    if view.braked {
        let count = view.missing.len();
        let why = format!(
            "{count} nodes are missing, so the brakes hold: none is replaced, and no move begins"
        );
        add(Severity::Warning, CATALOGUE, why);
    }
    for Spare { addr, .. } in view.spares.iter().filter(|spare| spare.state == "outdated") {
        let why =
            format!("the spare {addr} runs an earlier release, and is passed over: upgrade it");
        add(Severity::Warning, CATALOGUE, why);
    }
    for &partition in &view.held {
        add(Severity::Warning, partition, "its ranges wait to be reconciled".into());
    }
    let settings = view.settings.unwrap_or_default();
    let is_due =
        |it: &&MissingNode| settings.replace() && it.micros >= settings.replace_after_micros();
    for MissingNode { partition, host, .. } in view.missing.iter().filter(is_due) {
        let host @ Host { addr, zone, .. } = &host.clone().unwrap_or_default();
        let mut near =
            view.spares.iter().filter(|it| it.zone == *zone || host.given_zone().is_none());
        if !near.any(|it| it.state == "ready" || it.replaces() == *addr) {
            let why = match host.given_zone() {
                Some(zone) => format!(
                    "no spare of zone \"{zone}\" is ready for {addr}: see `cluster spare add`"
                ),
                None => format!("no spare is ready for {addr}: see `cluster spare add`"),
            };
            add(Severity::Warning, *partition, why);
        }
    }
    found
}

/// What is under way, for people.
pub fn lines(view: &Overview) -> Vec<String> {
    let (settings, word) = (view.settings.unwrap_or_default(), |on| if on { "on" } else { "off" });
    let mut summary = format!(
        "replace {}, balance {}, spares ready {} of {}",
        word(settings.replace()),
        word(settings.balance()),
        view.spares.iter().filter(|spare| spare.state == "ready").count(),
        view.spares.len()
    );
    if view.size_ratio > 0.0 {
        summary +=
            &format!(", peak over mean: load {:.2}, size {:.2}", view.load_ratio, view.size_ratio);
    }
    let spares = view.spares.iter().filter(|spare| spare.replaces.is_some());
    let spares = spares.map(|it| format!("replacing {} with {}", it.replaces(), it.addr));
    let moves = view.moves.iter();
    let moves =
        moves.map(|it| format!("moving {} from partition {} to {}", it.positions, it.from, it.to));
    let retiring = view.retiring.iter();
    let retiring = retiring
        .map(|it| format!("retiring partition {}: {} ranges left", it.partition, it.ranges));
    [summary]
        .into_iter()
        .chain(spares)
        .chain(retiring)
        .chain(moves)
        .chain(view.waits.clone())
        .collect()
}
