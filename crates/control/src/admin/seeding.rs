//! Checks that each partition starts from its own data, before any is created.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use shardroot_store::Info;
use shardroot_wire::pb::{Description, Placement, Seat, StoreId};

use super::consent::Consent;

/// Mistakes that an operator may declare to be none.
#[derive(clap::Args, Clone, Default)]
pub struct Overrides {
    /// Let a store seed another partition than the one that it came from, or several
    // It gains no speed. Off, because the wrong backup would pass for the right one. Turn it on to
    // split or move a partition on purpose: journal/bugs/115-recreate-takes-foreign-store.md.
    #[arg(long)]
    pub renumber: bool,
    #[command(flatten)]
    pub consent: Consent,
}

/// Notes in `plan` what its `founder` holds. It is a loss if that is less than an earlier run saw.
pub fn keep_to(plan: &mut Placement, founder: &Description) -> Option<String> {
    if founder.seat.is_some() {
        return None;
    }
    let (held, intent) =
        (founder.seed.map_or(0, |seed| seed.seq), plan.intent.get_or_insert_default());
    let planned = std::mem::replace(&mut intent.seq, held);
    (held < planned).then(|| {
        format!(
            "partition {} would start {}, and an earlier run planned it from a store at seq {planned}: \
             restore its backup on one of its nodes",
            plan.partition,
            if held == 0 { "empty".into() } else { format!("at seq {held}") },
        )
    })
}

/// Whether a store holds groups.
pub fn is_pooled(StoreId { id_high, id_low, epoch, shards }: StoreId) -> bool {
    Info { id: u128::from(id_high) << 64 | u128::from(id_low), epoch, shards }.is_pooled()
}

/// The loss if `founder` brings groups into a pool that they are not of. All positions have owners there,
/// and of two copies of one only the later is kept.
pub fn foreign_groups(founder: &Description) -> Option<String> {
    is_pooled(founder.seed.filter(|it| it.seq > 0)?.store?).then(|| {
        format!(
            "{} holds groups, and where its ranges meet those of other partitions, one side's are \
             deleted: to merge pools, `dump` and `load` each group",
            founder.addr
        )
    })
}

/// Refuses a `founder` that holds the data of another partition than `number`.
pub fn check_number(number: u32, founder: &Description, overrides: &Overrides) -> Result<()> {
    let origin = founder.seed.and_then(|seed| seed.partition);
    match origin.filter(|&origin| origin != number && !overrides.renumber) {
        Some(origin) => bail!(
            "{} holds the data of partition {origin}, but would seed partition {number}: restore \
             the right backup there, or add --renumber if that is meant",
            founder.addr
        ),
        None => Ok(()),
    }
}

/// Refuses a `founder` whose store is not that of partition `number` of `cluster`, going by the
/// `seats` of the cluster's nodes. A partition that is not `recreated` may have any store of its own.
pub fn check_store(
    (cluster, number, recreated): (u64, u32, bool),
    founder: &Description,
    seats: &[Seat],
    overrides: &Overrides,
) -> Result<()> {
    let Some(seed) = founder.seed.filter(|_| !overrides.renumber) else { return Ok(()) };
    let id = |store: Option<StoreId>| store.map(|store| (store.id_high, store.id_low));
    let has_it = |seat: &Seat| id(seat.store) == id(seed.store);
    let twin = seats.iter().find(|seat| seat.partition != number && has_it(seat));
    let is_unlike = |seat: &Seat| seat.partition == number && !has_it(seat);
    let whose = match (seed.cluster, twin) {
        (Some(other), _) if recreated && other != cluster => "another cluster".into(),
        // One that was split off with --renumber has another's id, and its own label.
        (Some(_), _) => return Ok(()),
        (None, Some(twin)) => format!("partition {}", twin.partition),
        (None, None) if seats.iter().any(is_unlike) => "another store".into(),
        (None, None) if recreated && seed.seq > 0 && !seats.iter().any(has_it) => {
            "a store with no label, which may be another's".into()
        }
        (None, None) => return Ok(()),
    };
    bail!(
        "{} holds the data of {whose}, but would seed partition {number}: restore the right backup \
         there, or add --renumber if that is meant",
        founder.addr
    )
}

/// Checks the `founders` of a new cluster's partitions, each with its number, and gives the losses.
pub fn check_cluster(
    founders: &[(u32, &Description)],
    overrides: &Overrides,
) -> Result<Vec<String>> {
    let mut stores = BTreeMap::new();
    for &(number, founder) in founders {
        check_number(number, founder, overrides)?;
        let seated = founder.seat.as_ref().and_then(|seat| seat.store);
        if let Some(store) = seated.or(founder.seed.and_then(|seed| seed.store))
            && let Some(other) = stores.insert((store.id_high, store.id_low), number)
        {
            ensure!(
                overrides.renumber,
                "partitions {other} and {number} would start from copies of one store: restore \
                 each one's own backup, or add --renumber if that is meant"
            );
        }
    }
    let cluster_of = |(_, node): &(u32, &Description)| node.seed?.cluster;
    let first = founders.iter().find_map(cluster_of);
    let strangers = founders.iter().filter(|it| cluster_of(it).or(first) != first);
    let mut losses = Vec::from_iter(strangers.filter_map(|(_, node)| foreign_groups(node)));
    let start = |(number, node): &(u32, &Description)| {
        Some((*number, (node.seed?.seq, node.letters_gone.clone())))
    };
    losses.extend(super::letters::lost_among(&founders.iter().filter_map(start).collect()));
    let is_restored = |node: &Description| node.seed.is_some_and(|seed| seed.partition.is_some());
    let restored = founders.iter().find(|(_, node)| is_restored(node));
    let Some((restored, _)) = restored else { return Ok(losses) };
    let blank = founders.iter().filter(|(_, node)| {
        node.seat.is_none() && node.seed.is_none_or(|it| it.seq == 0 && it.partition.is_none())
    });
    let loss = |(blank, _): &(u32, _)| {
        format!(
            "partition {restored} is restored, but partition {blank} would start empty: restore \
             its backup on one of its nodes"
        )
    };
    Ok(blank.map(loss).chain(losses).collect())
}
