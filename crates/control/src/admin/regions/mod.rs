//! Adds a standby region, switches to it, and removes it.
//!
//! Each command gives its [order](crate::regions) to the map, and then waits for the leaders. So one
//! that is interrupted goes on by itself, or when it is run again.

mod add;
mod switch;
mod takeover;

use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use shardroot_wire::pb::{ClusterMap, Description, Host, Placement, Regions};

pub use self::add::{add, equip, remove};
pub use self::switch::{Switch, Switched, switch};
use super::fleet::{self, Fleet, Report};
use super::health::{Problem, Severity};
use super::number::Number;
use super::replace::Replacement;
use super::topology::Machine;
use crate::map::{self, CATALOGUE};
use crate::regions::{self, Place};

/// How many partitions a command works on at a time.
const AT_ONCE: usize = 512;

/// Runs `work` for each of `items`, and gives the results in their order.
async fn for_all<T, R>(
    items: impl IntoIterator<Item = T>,
    work: impl AsyncFn(T) -> Result<R>,
) -> Result<Vec<R>> {
    stream::iter(items).map(|item| work(item)).buffered(AT_ONCE).try_collect().await
}

/// The partitions that exist, without the catalogue.
fn created(map: &ClusterMap) -> Vec<Placement> {
    map::live(map).filter(|placement| placement.version > 0).cloned().collect()
}

/// Gives `order` to every node that answers.
async fn announce(fleet: &Fleet, map: &mut ClusterMap, order: Regions) {
    regions::give(map, order, fleet.random());
    fleet.spread(map).await;
}

/// Hands the order in `map` to `leader`, which may have missed it. It fails if a later one has come.
async fn remind(fleet: &Fleet, map: &ClusterMap, leader: &Host) -> Result<()> {
    let Ok(theirs) = fleet.map_of(&leader.addr).await else { return Ok(()) };
    if regions::serial(&theirs) < regions::serial(map) {
        fleet.share(&leader.addr, map).await.ok();
    }
    let wish = |map: &ClusterMap| map.regions.clone().map(|it| (it.active, it.standby));
    ensure!(
        regions::serial(&theirs) <= regions::serial(map) || wish(&theirs) == wish(map),
        "another command has changed the regions meanwhile: see `cluster status`"
    );
    Ok(())
}

/// What to do for a partition that [`is_stranded`].
const WAY_ACROSS: &str = "move each of its nodes with `cluster replace OLD NEW --zone ZONE`";

/// Whether the log of `node` has no standbys, and has members in the standby region of `map`. No switch
/// moves those. A takeover leaves no standbys either, so only the zones tell the two apart.
pub(super) fn is_stranded(map: &ClusterMap, node: &Description) -> bool {
    let is_catalogue = node.seat.as_ref().is_some_and(|seat| seat.partition == CATALOGUE);
    let mut hosts = node.members.iter().flat_map(|member| &member.host);
    !is_catalogue && node.region.is_empty() && hosts.any(|host| map.stands_by(&host.zone))
}

/// Whether the log of `node` has members in the active region of `map` alone.
fn is_wholly_active(map: &ClusterMap, node: &Description) -> bool {
    node.region.is_empty() && !is_stranded(map, node)
}

/// Whether the partition that `leader` leads would stop, or lose copies, without the standby region.
fn needs_standby_region(map: &ClusterMap, leader: &Description) -> bool {
    let has_turned = map.regions.as_ref().is_some_and(|order| order.active == leader.region);
    !is_wholly_active(map, leader)
        && (!has_turned || leader.members.iter().any(|it| it.standby && it.voter))
}

/// Refuses a catalogue that the loss of either region would stop.
fn check_catalogue(map: &ClusterMap, order: &Regions) -> Result<()> {
    let Some(catalogue) = map::placement(map, CATALOGUE) else {
        bail!("a standby region needs a catalogue: see `cluster add-catalogue`");
    };
    let place_of = |host: &Host| regions::place(map, &host.zone);
    let mut places = Vec::from_iter(catalogue.hosts.iter().map(place_of));
    places.sort();
    let describe = |host: &Host| {
        let place = match place_of(host) {
            Place::Active => &order.active,
            Place::Standby => &order.standby,
            Place::Elsewhere => "neither region",
        };
        format!("{} is in zone \"{}\", of {place}", host.addr, host.zone)
    };
    ensure!(
        places == [Place::Active, Place::Standby, Place::Elsewhere],
        "the catalogue needs one node in a zone of each region, and one in a third place. Move them \
         with `cluster replace OLD NEW --zone ZONE`:{}",
        fleet::list(&Vec::from_iter(catalogue.hosts.iter().map(describe)))
    );
    Ok(())
}

/// Keeps those `hosts` that are in the region of a replacement, which must not lead out of it. The
/// catalogue's may: that is how it is spread.
pub(super) fn keep_to_one(
    map: &ClusterMap,
    partition: u32,
    hosts: &mut Vec<Host>,
    args: &Replacement,
) -> Result<()> {
    let named = [&args.old, &args.new].map(|addr| hosts.iter().find(|host| host.addr == *addr));
    let Some(known) = named.into_iter().flatten().next().filter(|_| partition != CATALOGUE) else {
        return Ok(());
    };
    let is_standby = map.stands_by(&known.zone);
    if let Some(zone) = args.zone.as_ref().filter(|zone| map.stands_by(zone) != is_standby) {
        bail!("zone \"{zone}\" is not in the region of {}: leave --zone out", known.addr);
    }
    hosts.retain(|host| map.stands_by(&host.zone) == is_standby);
    Ok(())
}

/// Parts a new partition's `nodes` into those that are to vote, and its standbys. One that is recreated
/// need not wait for machines in the standby region.
pub fn part(
    map: &ClusterMap,
    nodes: Vec<Machine>,
    is_recreated: bool,
) -> Result<(Vec<Machine>, Vec<Machine>)> {
    let (standbys, voters): (Vec<_>, Vec<_>) =
        nodes.into_iter().partition(|node| map.stands_by(&node.zone));
    if let Some(Regions { active, standby, zones, .. }) = map.with_standby() {
        ensure!(
            voters.len() == 3 && (standbys.len() == 3 || (is_recreated && standbys.is_empty())),
            "a partition takes three nodes in {active}, and three in {standby}, whose zones are {}",
            zones.join(", ")
        );
    }
    Ok((voters, standbys))
}

/// Refuses `standbys` that another partition has than that of `voters`, or the one to `recreate`. After
/// a switch, an earlier run's voters are this one's standbys.
pub(super) fn check_standbys(
    map: &ClusterMap,
    [voters, standbys]: [&[Machine]; 2],
    recreate: Option<u32>,
) -> Result<()> {
    for (other, host) in standbys.iter().filter_map(|it| fleet::find(map, &it.addr).ok()) {
        let (number, addr) = (other.partition, &host.addr);
        let has_voter = voters.iter().any(|it| other.hosts.iter().any(|own| own.addr == it.addr));
        let way_out = match other.hosts.iter().all(|it| map.stands_by(&it.zone)) {
            _ if has_voter || recreate == Some(number) => continue,
            false => "use another".into(),
            true if other.version == 0 => {
                format!("it was planned before a switch, so add --recreate {number}")
            }
            true => format!("it serves in the region that stands by, so {WAY_ACROSS}"),
        };
        bail!("nothing was changed, since {addr} is a node of {}: {way_out}", map::name(number));
    }
    Ok(())
}

/// What would keep a partition from going on in the standby region.
pub fn problem(map: &ClusterMap, placement: &Placement, reports: &[Report]) -> Option<Problem> {
    let (order, partition) = (map.with_standby()?, placement.partition);
    let standby = &order.standby;
    if fleet::leader(reports).is_some_and(|(_, leader)| is_stranded(map, leader)) {
        let message = format!("it serves in {standby}, which is to stand by: {WAY_ACROSS}");
        return Some(Problem {
            severity: Severity::Degraded,
            partition: Number(partition),
            message,
        });
    }
    let why = match fleet::leader(reports) {
        Some((_, leader)) if regions::can_take_over(map, partition, &leader.members) => {
            return None;
        }
        Some(_) if partition == CATALOGUE => {
            format!("under two of its nodes vote and keep up outside {}", order.active)
        }
        Some((_, leader)) if leader.members.iter().all(|member| !member.standby) => {
            format!("it has no standbys. Give it some with `cluster region add {standby}`")
        }
        Some(_) => "under two of its standbys keep up".into(),
        None if partition == CATALOGUE => "it has no leader".into(),
        None if takeover::holders(reports, |zone| map.stands_by(zone)).len() >= 2 => return None,
        None => "under two of its standbys answer".into(),
    };
    let message = format!("{standby} cannot take over: {why}");
    Some(Problem { severity: Severity::Warning, partition: Number(partition), message })
}
