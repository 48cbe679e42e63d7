//! Gives partitions their standbys, and takes them away.

use std::collections::BTreeSet;

use anyhow::{Context, Result, anyhow, bail, ensure};
use shardroot_wire::pb::{ClusterMap, Host, Placement, Regions, StandbysRequest};

use super::{
    WAY_ACROSS, announce, check_catalogue, created, for_all, needs_standby_region, remind,
};
use crate::admin::create;
use crate::admin::desk::Counts;
use crate::admin::fleet::{self, ACTING, Fleet, Patience, Report};
use crate::admin::topology::{Machine, check_partition};
use crate::map;
use crate::regions::{self, HOME};

/// The longest name of a region.
const NAME_BYTES: usize = 64;

/// Gives each partition that has no standbys one of `trios`, and waits until all follow.
pub async fn add(
    fleet: &Fleet,
    mut map: ClusterMap,
    name: &str,
    mut trios: Vec<Vec<Machine>>,
    patience: Patience,
) -> Result<Vec<Placement>> {
    let placements = refresh(fleet, &mut map, patience).await?;
    let order = order_to_add(&map, name, &trios)?;
    let mut planned = map.clone();
    regions::give(&mut planned, order.clone(), fleet.random());
    let is_standby = |host: &Host| planned.stands_by(&host.zone);
    let lacking = Vec::from_iter(placements.iter().filter(|it| !it.hosts.iter().any(is_standby)));
    if let Some(stranded) = placements.iter().find(|it| it.hosts.iter().all(is_standby)) {
        bail!("partition {} serves in {name}: first {WAY_ACROSS}", stranded.partition);
    }
    if let Some(lone) = lacking.iter().find(|placement| placement.hosts.len() < 3) {
        bail!("partition {} has one copy: first run `cluster add-replicas`", lone.partition);
    }
    check_catalogue(&planned, &order)?;
    // An earlier run has placed these. The rest keep their order, so every run pairs them alike.
    let is_placed = |it: &Machine| fleet::find(&map, &it.addr).is_ok_and(|it| is_standby(it.1));
    trios.retain(|trio| !trio.iter().any(is_placed));
    ensure!(
        trios.len() == lacking.len(),
        "nothing was changed: {} partitions have no standbys, so the file needs {} new nodes, and \
         not {}",
        lacking.len(),
        3 * lacking.len(),
        3 * trios.len()
    );
    let recruit =
        async |(placement, trio)| Ok((placement, recruit(fleet, &map, placement, trio).await?));
    let recruits = for_all(lacking.into_iter().zip(trios), recruit).await?;

    map = planned.clone();
    fleet.spread(&map).await;
    for_all(recruits, async |(it, new)| request(fleet, &map, it, new, patience).await).await?;
    let bar = fleet.bar("copying", Counts::Items(placements.len() as u64));
    let follow = async |placement| {
        await_standbys(fleet, placement, patience).await.inspect(|_| bar.add(1, 0))
    };
    let placements = for_all(&placements, follow).await?;
    map::merge(&mut map, placements.clone());
    fleet.spread(&map).await;
    Ok(placements)
}

/// Gives a new partition its `standbys`, if there are any.
pub async fn equip(
    fleet: &Fleet,
    map: &ClusterMap,
    placement: Placement,
    standbys: Vec<Machine>,
    patience: Patience,
) -> Result<Placement> {
    if standbys.is_empty() {
        return Ok(placement);
    }
    check_partition(&standbys, 3).map_err(|why| anyhow!(why))?;
    let placement = create::settled(fleet, &placement, patience, |_| true).await?;
    if !placement.hosts.iter().any(|host| map.stands_by(&host.zone)) {
        let new = recruit(fleet, map, &placement, standbys).await;
        let new = new.context("the partition was created, with no standbys yet: run this again")?;
        request(fleet, map, &placement, new, patience).await?;
    }
    let (placement, mut map) = (await_standbys(fleet, &placement, patience).await?, map.clone());
    map::merge(&mut map, [placement.clone()]);
    fleet.spread(&map).await;
    Ok(placement)
}

/// Has every partition drop its standbys, which may be dead.
pub async fn remove(
    fleet: &Fleet,
    mut map: ClusterMap,
    name: &str,
    patience: Patience,
) -> Result<Vec<Placement>> {
    let placements = refresh(fleet, &mut map, patience).await?;
    let order = map.regions.clone().context("the cluster has no standby region")?;
    ensure!(order.active != name, "{name} is the active region: first switch to the other");
    ensure!(
        ["", name].contains(&&*order.standby),
        "the standby region is {}, not {name}",
        order.standby
    );
    let check = async |placement: &Placement| {
        let can_spare = async |reports: &[Report]| match fleet::leader(reports) {
            None => Ok(Err("nothing was changed, since it has no leader".to_owned())),
            Some((_, leader)) if needs_standby_region(&map, leader) => bail!(
                "nothing was changed, since {} still needs the votes of {name}: see `cluster status`",
                map::name(placement.partition)
            ),
            Some(_) => Ok(Ok(())),
        };
        fleet.until(placement, patience, can_spare).await
    };
    for_all(&placements, check).await?;
    announce(fleet, &mut map, Regions { active: order.active, ..Regions::default() }).await;
    let shed = async |placement| {
        let is_rid = async |reports: &[Report]| {
            let Some((leader, node)) = fleet::leader(reports) else {
                return Ok(Err("it has no leader".to_owned()));
            };
            remind(fleet, &map, leader).await?;
            let is_done = node.region.is_empty() && !node.changing;
            Ok(is_done.then_some(()).ok_or_else(|| "it still has standbys".to_owned()))
        };
        fleet.until(placement, patience, is_rid).await?;
        create::settled(fleet, placement, patience, |_| true).await
    };
    let placements = for_all(&placements, shed).await?;
    map::merge(&mut map, placements.clone());
    fleet.spread(&map).await;
    Ok(placements)
}

/// Adds to `map` what every partition's leader knows, and gives the partitions.
async fn refresh(
    fleet: &Fleet,
    map: &mut ClusterMap,
    patience: Patience,
) -> Result<Vec<Placement>> {
    let ask = async |placement: Placement| {
        let placement = create::settled(fleet, &placement, patience, |_| true).await?;
        Ok((fleet.await_leader(&placement, patience).await?.0, placement))
    };
    let found = for_all(created(map), ask).await.context("nothing was changed")?;
    let (leaders, placements): (Vec<_>, Vec<_>) = found.into_iter().unzip();
    map::merge(map, placements);
    fleet.learn_from(leaders.iter().take(3).map(String::as_str), map).await;
    Ok(created(map))
}

fn order_to_add(map: &ClusterMap, name: &str, trios: &[Vec<Machine>]) -> Result<Regions> {
    let is_plain = |it: u8| it.is_ascii_alphanumeric() || b"-_.".contains(&it);
    ensure!(
        (1..=NAME_BYTES).contains(&name.len()) && name.bytes().all(is_plain),
        "a region's name has 1 to {NAME_BYTES} letters, digits, dots, dashes and underscores"
    );
    let known = map.regions.clone();
    let known = known.unwrap_or_else(|| Regions { active: HOME.into(), ..Regions::default() });
    ensure!(known.active != name, "{name} is the active region: give the new one another name");
    ensure!(
        ["", name].contains(&&*known.standby),
        "{} stands by already, and a cluster has two regions at most",
        known.standby
    );
    let mut zones = BTreeSet::from_iter(trios.iter().flatten().map(|node| node.zone.clone()));
    if let Some(zone) = regions::active_zones(map).into_iter().find(|it| zones.contains(*it)) {
        bail!("zone \"{zone}\" is in {}: each region needs zones of its own", known.active);
    }
    zones.extend(known.zones.clone());
    Ok(Regions { standby: name.into(), zones: Vec::from_iter(zones), ..known })
}

async fn recruit(
    fleet: &Fleet,
    map: &ClusterMap,
    placement: &Placement,
    trio: Vec<Machine>,
) -> Result<Vec<Host>> {
    let mut hosts = Vec::new();
    for machine in trio {
        match create::seated_early(fleet, map, placement, &machine).await {
            Some(host) => hosts.push(host),
            None => hosts.extend(create::recruit(fleet, map, &[machine]).await?),
        }
    }
    Ok(hosts)
}

async fn request(
    fleet: &Fleet,
    map: &ClusterMap,
    placement: &Placement,
    new: Vec<Host>,
    patience: Patience,
) -> Result<()> {
    let request = &StandbysRequest { regions: map.regions.clone(), new };
    let ask = async |reports: &[Report]| {
        let Some((leader, _)) = fleet::leader(reports) else {
            return Ok(Err("it has no leader".to_owned()));
        };
        let is_member = |new: &Host| reports.iter().any(|it| it.host.addr == new.addr);
        // Another run has given them other ids.
        if request.new.iter().all(|new| is_member(new) && reports.iter().all(|it| it.host != *new))
        {
            return Ok(Ok(()));
        }
        remind(fleet, map, leader).await?;
        let call = fleet.call(&leader.addr, ACTING, |mut node| async move {
            node.add_standbys(request.clone()).await
        });
        fleet::retry_if_unavailable(call.await.map(drop))
    };
    let asked = fleet.until(placement, patience, ask).await;
    asked.with_context(|| format!("partition {} has no standbys yet", placement.partition))
}

async fn await_standbys(
    fleet: &Fleet,
    placement: &Placement,
    patience: Patience,
) -> Result<Placement> {
    let all_follow = |reports: &[Report]| {
        let members = fleet::leader(reports).into_iter().flat_map(|(_, leader)| &leader.members);
        let standbys = Vec::from_iter(members.filter(|member| member.standby));
        let serves = |host| reports.iter().any(|it| Some(&it.host) == host && it.serves());
        !standbys.is_empty() && standbys.iter().all(|it| it.healthy() && serves(it.host.as_ref()))
    };
    let followed = create::settled(fleet, placement, patience, all_follow).await;
    followed.context("the standbys go on copying by themselves: run this again to wait")
}
