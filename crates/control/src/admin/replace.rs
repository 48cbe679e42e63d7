//! Swaps one machine for another.

use anyhow::{Result, anyhow, bail, ensure};
use shardroot_wire::pb::{ClusterMap, Host, Placement, ReplaceRequest};

use super::desk::Counts;
use super::fleet::{self, ACTING, ASKING, Fleet, Patience, Report};
use super::topology::{Machine, check_partition};
use super::{create, health, regions};
use crate::map;

pub struct Replacement {
    pub old: String,
    pub new: String,
    pub zone: Option<String>,
    /// Former nodes of the catalogue that stay off until they are wiped.
    pub off: Vec<String>,
    pub patience: Patience,
}

pub async fn replace(fleet: &Fleet, mut map: ClusterMap, args: &Replacement) -> Result<Placement> {
    // An earlier run may have got as far as taking the old node out.
    let found = fleet::find(&map, &args.old);
    let placement = found.or_else(|error| fleet::find(&map, &args.new).or(Err(error)))?.0.clone();
    ensure!(
        placement.hosts.len() > 1,
        "{} is the only copy of partition {}. First give it two more with `cluster add-replicas`",
        args.old,
        placement.partition
    );
    let reports = fleet.survey(&placement, ASKING).await;
    let mut hosts = Vec::from_iter(reports.iter().map(|it| it.host.clone()));
    if !fleet::leader(&reports).is_some_and(|(_, leader)| regions::is_stranded(&map, leader)) {
        regions::keep_to_one(&map, placement.partition, &mut hosts, args)?;
    }
    let at = |addr: &str| hosts.iter().find(|host| host.addr == addr).cloned();
    match (at(&args.old), at(&args.new)) {
        (Some(old), Some(new)) if hosts.len() > 3 => {
            request(fleet, &placement, args, old, new).await?
        }
        (Some(old), None) => {
            let (new, is_seated) = admit(fleet, &map, &placement, &hosts, &old, args).await?;
            let asked = request(fleet, &placement, args, old, new).await;
            asked.map_err(|error| match is_seated {
                true => error.context(format!(
                    "if {} was a member before, start it on an empty directory",
                    args.new
                )),
                false => error,
            })?;
        }
        (None, Some(_)) => check_has_left(fleet, &placement, args).await?,
        (Some(_), Some(_)) => bail!("{} is already a node of that partition", args.new),
        (None, None) => bail!("{} has already been replaced by another node", args.old),
    }

    if !args.off.is_empty() {
        let word = ReplaceRequest { off: args.off.clone(), ..<_>::default() };
        send(fleet, &placement, args, &word).await?;
    }

    let spinner = fleet.bar("replacing", Counts::Nothing);
    let done = |reports: &[Report]| {
        let new = reports.iter().find(|report| report.host.addr == args.new);
        spinner.say(new.map(Report::to_string).unwrap_or_default());
        let is_in_place = fleet::leader(reports).iter().flat_map(|(_, it)| &it.members).any(|it| {
            (it.voter || it.standby) && it.host.as_ref() == new.map(|report| &report.host)
        });
        is_in_place
            && new.is_some_and(Report::serves)
            && reports.iter().all(|it| it.host.addr != args.old)
    };
    if placement.partition == map::CATALOGUE {
        let check = async |reports: &[Report]| match (
            done(reports),
            fleet::leader(reports).and_then(|(_, it)| health::awaited_word(it)),
        ) {
            (true, _) => Ok(Ok(())),
            (false, Some(word)) => bail!("{word}"),
            (false, None) => Ok(Err("not all of its nodes are ready".to_owned())),
        };
        fleet.until(&placement, args.patience, check).await?;
    }
    let placement = create::settled(fleet, &placement, args.patience, done).await?;
    map::merge(&mut map, [placement.clone()]);
    fleet.spread(&map).await;
    Ok(placement)
}

/// Checks that the new node can take the old one's place, and gives it an id. True if it had one.
async fn admit(
    fleet: &Fleet,
    map: &ClusterMap,
    placement: &Placement,
    hosts: &[Host],
    old: &Host,
    args: &Replacement,
) -> Result<(Host, bool)> {
    let zone = args.zone.as_deref().or(old.given_zone()).unwrap_or(&args.new).into();
    let new = Machine { addr: args.new.clone(), zone, line: None };
    // With a fourth node another replacement is under way, and the leader rules on that.
    // The two that stay may share a zone already, which must not hold up a repair.
    if let [one, other] = hosts.iter().filter(|host| *host != old).collect::<Vec<_>>()[..] {
        for stays in [one, other] {
            check_partition(&[stays.into(), new.clone()], 2).map_err(|why| anyhow!(why))?;
        }
    }
    if let Some(host) = create::seated_early(fleet, map, placement, &new).await {
        return Ok((host, true));
    }
    Ok((create::recruit(fleet, map, &[new]).await?.remove(0), false))
}

/// The new node is a member, and the old one is not. That is so after an earlier run, and also if
/// the two were given in the wrong order, after which the operator would delete a member's data.
async fn check_has_left(fleet: &Fleet, placement: &Placement, args: &Replacement) -> Result<()> {
    let Replacement { old, new, .. } = args;
    let was_member = match fleet.describe(old, ASKING).await {
        Ok(node) => node.seat.is_some_and(|seat| seat.partition == placement.partition),
        Err(_) => {
            placement.hosts.iter().map(|it| &it.addr).chain(&placement.former).any(|it| it == old)
        }
    };
    ensure!(
        was_member,
        "nothing was changed: {new} is a member of {}, and {old} is not. Name the node to \
         take out first, and then the blank one",
        map::name(placement.partition)
    );
    Ok(())
}

async fn request(
    fleet: &Fleet,
    placement: &Placement,
    args: &Replacement,
    old: Host,
    new: Host,
) -> Result<()> {
    send(fleet, placement, args, &ReplaceRequest { old: old.id, new: Some(new), off: vec![] }).await
}

async fn send(
    fleet: &Fleet,
    placement: &Placement,
    args: &Replacement,
    request: &ReplaceRequest,
) -> Result<()> {
    let ask = async |reports: &[Report]| {
        let Some((leader, _)) = fleet::leader(reports) else {
            return Ok(Err(
                "it has no leader; if it cannot get one, see `cluster force-recover`".into()
            ));
        };
        let call = fleet.call(&leader.addr, ACTING, |mut node| async move {
            node.replace(request.clone()).await
        });
        fleet::retry_if_unavailable(call.await.map(drop))
    };
    fleet.until(placement, args.patience, ask).await
}
