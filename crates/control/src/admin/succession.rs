//! Checks that new nodes may take the place of a lost partition.

use anyhow::{Result, bail, ensure};
use shardroot_wire::pb::{ClusterMap, Description, Placement, Seed};

use super::consent::Consent;
use super::create::{self, Recreation};
use super::fleet::{self, ASKING, Fleet, Report};
use super::topology::Machine;
use crate::{generations, map};

/// Refuses `new` nodes for a partition that is not `lost`, and gives the losses if they take its place.
pub async fn check(
    fleet: &Fleet,
    lost: &Placement,
    new: &[Description],
    consent: &Consent,
) -> Result<Vec<String>> {
    let (number, seed) = (lost.partition, seed_seq(new));
    let old = match consent.is_to_any() {
        true => fleet.survey(lost, ASKING).await,
        false => fleet.survey_survivors(lost).await,
    };
    if let Some((leader, node)) = fleet::leader(&old) {
        let advice = match seq_of(node) {
            seq if seq > seed => format!(
                "It is at seq {seq}, and these nodes at {seed}: to move it, stop it, and only then \
                 copy its directory"
            ),
            _ => "Stop its nodes first".into(),
        };
        bail!("partition {number} is not lost: {} leads it. {advice}", leader.addr);
    }
    let is_other =
        |it: &&Report| it.answer.is_ok() && new.iter().all(|new| new.addr != it.host.addr);
    if lost.version == 0
        && lost.generation > 0
        && let Some(planned) = old.iter().find(is_other)
    {
        bail!(
            "another command has planned to recreate partition {number}, on {} among others: run \
             that one again, or stop its nodes first",
            planned.host.addr
        );
    }
    let mut losses = Vec::from_iter(if_empty(Some(lost), new));
    // One that has lost its seat still has its store, unless that is the seed.
    let is_survivor =
        |it: &&Description| it.seat.is_some() || new.iter().all(|new| new.addr != it.addr);
    let survivors = old.iter().flat_map(|report| &report.answer).filter(is_survivor);
    losses.extend(survivors.filter(|it| may_have_left(it, new)).map(|node| {
        let (addr, seq) = (&node.addr, seq_of(node));
        let against = if seq > seed { "these nodes only at" } else { "may have other commits than these nodes at" };
        let way = match node.seat {
            Some(_) => "use `cluster force-recover`",
            None => "stop it, make a `backup --durable` of it with `--in-flight keep` in a new \
                     place, and restore that",
        };
        format!("{addr} still has partition {number} at seq {seq}, and {against} {seed}. To go on from it, {way}")
    }));
    losses.extend(old.iter().filter(|report| report.is_closed()).map(|closed| {
        format!(
            "{closed}. It may have more of partition {number} than these nodes: wait until it has \
             opened its store"
        )
    }));
    let is_outdated = |seed: Seed| {
        seed.partition == Some(number) && seed.generation.is_some_and(|it| it < lost.generation)
    };
    let outdated = new.iter().filter(|it| lost.version > 0 && it.seed.is_some_and(is_outdated));
    losses.extend(outdated.map(|node| {
        format!(
            "the store of {} is from before partition {number} was last recreated or restored, so \
             it may have commits that were undone, and lacks all since: restore a later backup",
            node.addr
        )
    }));
    let copies = new.iter().filter(|node| node.seed.is_some_and(|seed| seed.copied_open));
    losses.extend(copies.map(|copy| {
        format!(
            "the directory of {} was copied from a node that had not stopped cleanly, so it may \
             lack that node's last commits. Stop the old node, or start and stop it if it crashed, \
             and copy it again",
            copy.addr
        )
    }));
    Ok(losses)
}

/// The plan for `machines` to take the place of `lost`. It comes after the generation of their seed too.
pub fn plan(
    fleet: &Fleet,
    lost: &Placement,
    machines: &[Machine],
    new: &[Description],
) -> Placement {
    let seeds = new.iter().flat_map(|it| it.seed).filter(|it| it.partition == Some(lost.partition));
    let seeds = Vec::from_iter(seeds.filter_map(|seed| seed.generation));
    Recreation::after(fleet, &[lost], &seeds).of(create::plan(fleet, lost.partition, machines))
}

/// The loss if `new` nodes hold nothing, unless the partition was never more than planned.
pub fn if_empty(lost: Option<&Placement>, new: &[Description]) -> Option<String> {
    let lost = lost.filter(|it| (it.version > 0 || it.generation > 0) && seed_seq(new) == 0)?;
    Some(format!(
        "none of these nodes holds any commit, so partition {} would start empty, and its old \
         nodes could never serve again. Start those, or restore a backup on one of these",
        lost.partition
    ))
}

/// Gives up the recreations of `partition` that rival the one in `map`, which has the node to `keep`.
pub async fn keep(
    fleet: &Fleet,
    map: &mut ClusterMap,
    partition: u32,
    keep: Option<&str>,
    consent: &Consent,
) -> Result<()> {
    let held = map::placement(map, partition).expect("it has rivals").clone();
    if let Some(dispute) = generations::dispute(&held).filter(|_| !generations::can_be_kept(&held))
    {
        bail!("nothing was changed, since {dispute}");
    }
    let addrs = Vec::from_iter(held.hosts.iter().map(|host| host.addr.as_str()));
    ensure!(
        keep.is_some_and(|keep| addrs.contains(&keep)),
        "nothing was changed, since partition {partition} was created again twice, by commands that \
         knew nothing of each other. To go on from {}, run this again with --keep and one of those. To \
         go on from the others, stop these, and recreate it from a copy of theirs",
        addrs.join(", ")
    );
    let loss = |rival| format!("all that partition {partition} saved in its recreation {rival:x}");
    consent.accept(&Vec::from_iter(generations::rivals(&held).map(loss)))?;
    map::merge(map, [Placement { succeeds: generations::named([&held], []), ..held }]);
    fleet.spread(map).await;
    Ok(())
}

/// Whether `old` may hold a commit that the seed among `new` lacks. Only an equal root rules that out:
/// a seed with a higher `seq` may be from before a rollback, or have been written to since.
fn may_have_left(old: &Description, new: &[Description]) -> bool {
    let is_same = |seed: &Description| seed.last_head.is_some() && seed.last_head == old.last_head;
    seq_of(old) > 0 && !new.iter().filter(|it| it.seed.is_some()).any(is_same)
}

/// The last commit that `node` holds.
pub fn seq_of(node: &Description) -> u64 {
    node.last_head.as_ref().map_or(0, |head| head.seq)
}

/// The last of those that it knows its partition to have saved. Up to there, each is the very commit
/// whose receipt has that `seq`.
pub fn saved_seq_of(node: &Description) -> u64 {
    node.saved_head.as_ref().or(node.head.as_ref()).map_or(0, |head| head.seq)
}

/// How far its log goes, for an operator who judges a loss by that.
pub fn extent(node: &Description) -> String {
    match (saved_seq_of(node), seq_of(node)) {
        (saved, last) if last > saved => format!(
            "at seq {saved} (its further commits, up to seq {last}, may not be those that were saved)"
        ),
        (_, last) => format!("at seq {last}"),
    }
}

fn seed_seq(nodes: &[Description]) -> u64 {
    nodes.iter().flat_map(|node| node.seed).map(|seed| seed.seq).max().unwrap_or(0)
}
