//! Makes a waiting partition go on without its missing nodes.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use shardroot_replication::LEASE_WAIT;
use shardroot_wire::pb::{ClusterMap, Description, ForceRecoverRequest, Host, Placement};
use tonic::Code;

use super::consent::Consent;
use super::create;
use super::fleet::{self, ACTING, ASKING, Fleet, Patience, Report};
use super::off::Off;
use super::sides::{self, Sides};
use super::succession::{self, saved_seq_of, seq_of};
use crate::{generations, map};

pub struct Recovery {
    pub partition: u32,
    pub consent: Consent,
    pub off: Off,
    pub keep: Option<String>,
    pub one_copy: bool,
    pub patience: Patience,
}

/// Gives the new leader, and its `seq`.
pub async fn recover(
    fleet: &Fleet,
    mut map: ClusterMap,
    seeds: &[String],
    args: &Recovery,
) -> Result<(String, u64)> {
    let (number, name) = (args.partition, map::name(args.partition));

    let placement = sides::search(fleet, seeds, &mut map, number).await?;
    let has_rivals = generations::rivals(&placement).next().is_some();
    if has_rivals {
        succession::keep(fleet, &mut map, number, args.keep.as_deref(), &args.consent).await?;
    }
    let reports = fleet.survey_survivors(&placement).await;
    if has_rivals && fleet::leader(&reports).is_some() {
        return fleet.await_leader(&placement, args.patience).await;
    } else if let Some((leader, node)) = fleet::leader(&reports) {
        // A leader accepts this only while its commits wait for a second copy.
        let waiver = ForceRecoverRequest { one_copy: true, ..<_>::default() };
        if args.one_copy
            && args.consent.is_given()
            && node.members.iter().filter(|it| it.voter).count() == 1
            && force(fleet, &[node], waiver).await.is_ok()
        {
            return fleet.await_leader(&placement, args.patience).await;
        }
        let advice =
            if args.keep.is_some() { ". To go on from another side, stop this one" } else { "" };
        bail!("{name} needs no recovery: {} leads it{advice}", leader.addr);
    }
    if let [report @ Report { answer: Ok(node), .. }] = &reports[..]
        && node.is_old_disk
    {
        args.consent.accept(&[format!("{report}. It is at seq {}", seq_of(node))])?;
        force(fleet, &[node], ForceRecoverRequest::default()).await?;
        return fleet.await_leader(&placement, args.patience).await;
    }
    if let Some(closed) = reports.iter().find(|report| report.is_closed()) {
        bail!(
            "{closed}. It may have the most of {name}: run this again once it has \
             opened its store, or stop it to go on without it"
        );
    }
    let nodes = fleet::list(&reports.iter().map(Report::to_string).collect::<Vec<_>>());
    let sides = Sides::among(&reports);
    let side = sides.choose(number, args.keep.as_deref())?;
    let holders = &sides::candidates(side, args.consent.is_to_any());
    let is_parted = sides.foremost().count() > 1;
    let remedy = match number {
        map::CATALOGUE => "run `cluster add-catalogue --recreate`".into(),
        _ => format!(
            "restore a backup on a blank node and run `cluster add-partition --recreate {number}`"
        ),
    };
    ensure!(
        !holders.is_empty(),
        "no node that answers holds {name}:{nodes}\nIf it is lost, {remedy}"
    );
    let passed_over = (seq_of(side[0]) > seq_of(holders[0])).then(|| {
        format!(
            "\n{} is at seq {}, but has been replaced and cannot lead, so its further commits are lost \
             too. To keep them, stop it, restore a `backup --durable` of it on a blank node, and \
             recreate {name} from that",
            side[0].addr,
            seq_of(side[0])
        )
    });
    let (from, seq, last) = (&holders[0].addr, saved_seq_of(holders[0]), seq_of(holders[0]));
    let unsure = (last > seq).then(|| {
        format!(
            "\n{from} also keeps commits after seq {seq}, up to seq {last}, which it does not know to be \
             saved. Clients may hold receipts of those numbers for other commits, which are lost."
        )
    });
    let notes = String::from_iter([passed_over, unsure].into_iter().flatten());
    if let Some(flag) = args.consent.lacking(&sides.facts(holders[0])) {
        let others =
            is_parted.then(|| format!(" Of these sides only its own is kept:{}\n", sides.list()));
        bail!(
            "{name} waits:{nodes}{notes}\nForcing it on from {from}, at seq {seq}, LOSES every saved commit \
             that only the missing or emptied nodes had, and clients may have been told of those.{}If a \
             node's disk can still be read, start that node instead. Otherwise make sure that the \
             missing nodes are off, name them with --off, and run this again with {flag}",
            others.as_deref().unwrap_or(" ")
        );
    }
    notes.lines().skip(1).for_each(|note| tracing::warn!("{note}"));
    // The log of a node that was replaced long ago names others that were, too.
    let listed = map::placement(&map, number).into_iter().flat_map(|it| &it.hosts);
    let members = listed.chain(sides.foremost().flat_map(sides::members));
    let members = BTreeSet::from_iter(members.map(|host| host.id));
    let hosts: Vec<Host> = reports.iter().map(|it| it.host.clone()).collect();
    let may_serve = Vec::from_iter(hosts.iter().filter(|it| members.contains(&it.id)).cloned());
    let others_are_off = match args.off.check(fleet, &may_serve).await {
        Ok(()) => true,
        Err(unnamed) => {
            let has_catalogue =
                number != map::CATALOGUE && map::placement(&map, map::CATALOGUE).is_some();
            // Another side may renew its leases without this one.
            ensure!(has_catalogue && args.keep.is_none(), unnamed);
            false
        }
    };
    // The map may show them an earlier recovery, which this one must name.
    join_all(holders.iter().map(|node| fleet.share(&node.addr, &map))).await;
    let (one_copy, keeps_its_side) = (args.one_copy, is_parted || args.keep.is_some());
    let request =
        ForceRecoverRequest { others_are_off, one_copy, keeps_its_side, takes_over: false };
    force(fleet, holders, request).await?;
    let mut patience = args.patience;
    if !others_are_off {
        let most = if map.regions.is_some() { "up to " } else { "" };
        tracing::warn!(
            "waiting {most}{LEASE_WAIT:?} for the missing nodes to stop, in case they run"
        );
        patience.timeout.0 = patience.timeout.0.saturating_add(LEASE_WAIT);
    }
    // The leader's own log names its members, whatever the map says.
    let placement = Placement { hosts, ..placement };
    let placement = create::settled(fleet, &placement, patience, |_| true).await?;
    map::merge(&mut map, [placement.clone()]);
    fleet.spread(&map).await;
    join_all(sides.nodes().map(|node| fleet.share(&node.addr, &map))).await;
    fleet.await_leader(&placement, args.patience).await
}

/// Only the node with the most complete log accepts. It judges that by the peers that it can reach.
async fn force(
    fleet: &Fleet,
    holders: &[&Description],
    request: ForceRecoverRequest,
) -> Result<()> {
    let mut refusals = Vec::new();
    for Description { addr, last_index, .. } in holders {
        match fleet
            .call(addr, ACTING, |mut node| async move { node.force_recover(request).await })
            .await
        {
            Ok(_) => return Ok(()),
            // The call ends before a survivor that lags has caught up. If the log has grown, it has
            // the recovery's entry, and that goes on.
            Err(status)
                if status.code() == Code::Unavailable
                    && fleet
                        .describe(addr, ASKING)
                        .await
                        .is_ok_and(|it| it.last_index > *last_index) =>
            {
                return Ok(());
            }
            Err(status) => refusals.push(format!("{addr}: {}", status.message())),
        }
    }
    bail!("no node could take over:{}", fleet::list(&refusals))
}
