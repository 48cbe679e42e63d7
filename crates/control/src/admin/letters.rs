//! Finds the letters that a partition would lose by going back, since their senders no longer keep them.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::{join_all, select_ok};
use shardroot_groups::Gone;
use shardroot_groups::records::TAKES;
use shardroot_store::Seq;
use shardroot_wire::pb::{ClusterMap, DescribeRequest, Description, Host, Placement, Role};

use super::fleet::{Fleet, before};
use super::seeding::is_pooled;
use crate::map;

/// How long a partition has to show a leader, and how often its nodes are asked.
const PATIENCE: [Duration; 2] = [Duration::from_secs(10), Duration::from_millis(200)];

/// The losses if partitions go on from these `seq`s, each having let go of some letters.
pub fn lost_among(starts: &BTreeMap<u32, (Seq, Gone)>) -> Vec<String> {
    let senders = || starts.iter().map(|(from, it)| (*from, &it.1));
    starts.iter().filter_map(|(to, it)| lost((*to, it.0), senders())).collect()
}

/// The same if `founder` takes the place of partition `number`, while the others of `map` go on.
pub async fn lost_in_recreation(
    fleet: &Fleet,
    map: &ClusterMap,
    number: u32,
    founder: &Description,
) -> Vec<String> {
    let Some(seed) = founder.seed.filter(|it| it.store.is_some_and(is_pooled)) else {
        return Vec::new();
    };
    let exists = |it: &&Placement| it.partition != number && (it.version > 0 || it.generation > 0);
    let asks = map::live(map).filter(exists).map(async |it| (it.partition, ask(fleet, it).await));
    let answers = join_all(asks).await;
    let senders = answers.iter().filter_map(|(from, gone)| Some((*from, gone.as_ref()?)));
    // Under a schedule, they keep whatever the newest backup lacks.
    let silent = answers.iter().filter(|it| it.1.is_none() && !founder.is_backed_up);
    let doubts = silent.map(|(from, _)| {
        format!("partition {from} has no leader to say if it still keeps its letters to this one")
    });
    lost((number, seed.seq), senders).into_iter().chain(doubts).collect()
}

fn lost<'a>(
    (to, start): (u32, Seq),
    senders: impl Iterator<Item = (u32, &'a Gone)> + Clone,
) -> Option<String> {
    // Groups that moved there may have had any letter that has gone, wherever it reached them.
    senders.clone().flat_map(|it| it.1.keys()).find(|it| **it < TAKES)?;
    let last = |gone: &Gone| gone.get(&to).max(gone.get(&(to | TAKES))).copied();
    let (seq, from) = senders.filter_map(|(from, gone)| Some((last(gone)?, from))).max()?;
    (start < seq).then(|| {
        format!(
            "partition {to} would start at seq {start}, and partition {from} no longer keeps the \
             letters or groups that reached it up to seq {seq}: use a later backup"
        )
    })
}

async fn ask(fleet: &Fleet, placement: &Placement) -> Option<Gone> {
    let request = DescribeRequest { with_letters: true, ..<_>::default() };
    let once_it_leads = async |host: &Host| loop {
        let call = fleet.call(&host.addr, PATIENCE[0], async |mut it| it.describe(request).await);
        match call.await {
            Ok(node) if node.role() == Role::Leader => return Ok::<_, ()>(node.letters_gone),
            _ => fleet.sleep(PATIENCE[1]).await,
        }
    };
    placement.hosts.first()?;
    let first = select_ok(placement.hosts.iter().map(|it| Box::pin(once_it_leads(it))));
    Some(before(fleet.sleep(PATIENCE[0]), first).await?.ok()?.0)
}
