//! The catalogue: a partition that holds facts about the others, and takes no caller's commit.
//!
//! Each kind of fact has a prefix of keys. So far there is one, `voters/`. Its keys name the
//! catalogue's own epoch, since a forced recovery may bring back a list that has been replaced. The
//! catalogue then has no lists until their leaders repeat them.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use prost::Message;
use shardroot_control::voters::{check_not_abandoned, check_not_over, later, list_in};
use shardroot_replication::{Input, Listing, Request, VoterList};
use shardroot_store::observer::Origin;
use shardroot_store::{Commit, Expect, ShardId, Store};
use shardroot_wire::pb::peer_client::PeerClient;
use shardroot_wire::pb::pool_client::PoolClient;
use shardroot_wire::pb::store_client::StoreClient;
use shardroot_wire::pb::{self, ClusterMap, Seat, VotersRequest};
use shardroot_wire::{Malformed, status_of};
use tokio::time::sleep;
use tonic::{Code, Status};

use super::control::refusal_status;
use super::map::{self, CATALOGUE};
use super::{Shared, blocking, seat};

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const HEAD_START: Duration = Duration::from_millis(250);

/// The catalogue that the node in `seat` can ask. Its own nodes have none.
pub fn find<'a>(map: &'a ClusterMap, seat: &Seat) -> Option<&'a pb::Placement> {
    map::placement(map, CATALOGUE)
        .filter(|_| seat.partition != CATALOGUE && map.cluster == seat.cluster)
}

/// Offers the catalogue in `map` a list for the partition of `seat`, and gives what it then has.
/// Any of its nodes can read and only its leader can write, so all are asked at once.
pub(super) async fn ask(
    shared: &Shared,
    map: &ClusterMap,
    seat: &Seat,
    offer: Option<&VoterList>,
) -> Listing {
    ask_after(shared, map, seat, offer, None).await
}

/// The same, of no catalogue but one that the partition's root was `noted_in`.
pub(super) async fn ask_after(
    shared: &Shared,
    map: &ClusterMap,
    seat: &Seat,
    offer: Option<&VoterList>,
    noted_in: Option<Origin>,
) -> Listing {
    // Its nodes may have yet to hear of that.
    if let Some(dispute) = shared.map.dispute(CATALOGUE) {
        return Listing::Unreachable(dispute.into());
    }
    let list = offer.map(VoterList::encode).unwrap_or_default();
    let (term, offer_is_list) = (offer.map_or(0, VoterList::term), offer.is_some());
    let proof = (term > 0).then_some(0);
    let offer = Some(pb::Voters { generation: seat.generation, list, challenge: 0 });
    let request = VotersRequest {
        cluster: seat.cluster.clone(),
        partition: seat.partition,
        offer,
        proof,
        noted_in: noted_in.map(challenge_of),
        highest: shardroot_store::Level::HIGHEST.number(),
        passes_on: false,
    };
    let exchange = async |channel, passes_on| {
        let mut node = PeerClient::new(channel);
        let mut request = VotersRequest { passes_on, ..request.clone() };
        loop {
            let answer = node.exchange_voters(request.clone()).await?;
            let challenge = answer.get_ref().challenge;
            if challenge == 0 {
                return Ok(answer);
            }
            shared.inbox()?.request(Request::ProveLead(term)).await.map_err(refusal_status)?;
            request.proof = Some(challenge);
        }
    };
    let hosts = find(map, seat).map_or(&[][..], |catalogue| &catalogue.hosts);
    let mut calls = FuturesUnordered::new();
    for (host, is_detour) in ways_to(hosts, offer_is_list) {
        let exchange = &exchange;
        calls.push(async move {
            let within = await_turn(is_detour, CALL_TIMEOUT).await;
            shared.peers.call(&host.addr, within, |channel| exchange(channel, is_detour)).await
        });
    }
    let mut why = "see `cluster status`".to_owned();
    while let Some(answer) = calls.next().await {
        match answer.and_then(|voters| list_in(&voters)) {
            Ok(list) => return list.map_or(Listing::Unlisted, Listing::Listed),
            Err(status) if status.code() == Code::FailedPrecondition => {
                why = status.message().into()
            }
            Err(status) => tracing::debug!("a node of the catalogue gave no list: {status}"),
        }
    }
    Listing::Unreachable(why)
}

/// Each of `hosts`, and each again as a detour to their leader if the call `needs_leader`. The caller may
/// reach two nodes and not the one that leads.
pub fn ways_to(hosts: &[pb::Host], needs_leader: bool) -> Vec<(&pb::Host, bool)> {
    let detours = hosts.iter().filter(|_| needs_leader).map(|host| (host, true));
    hosts.iter().map(|host| (host, false)).chain(detours).collect()
}

/// Gives the leader a head start on a detour, so that it seldom gets a call twice. Gives what is then
/// left of `patience`.
pub async fn await_turn(is_detour: bool, patience: Duration) -> Duration {
    if !is_detour {
        return patience;
    }
    sleep(HEAD_START).await;
    patience - HEAD_START
}

/// Makes a call of the catalogue's leader, for a caller that cannot reach it.
pub(super) async fn pass_on(shared: &Shared, call: pb::PoolCall) -> Result<pb::PoolReply, Status> {
    let leader = other_leader(shared).ok_or_else(|| Status::unavailable("it follows nobody"))?;
    let call = |channel| async {
        PoolClient::new(channel).max_decoding_message_size(usize::MAX).call(call).await
    };
    // The catalogue has no clients to say that its leader cannot be reached. Now two nodes have tried.
    let complain = async {
        // One that is only slow to do what it is asked still says who it is.
        let greet = |channel| async {
            StoreClient::new(channel).locate(pb::LocateRequest::default()).await
        };
        sleep(HEAD_START).await;
        loop {
            let greeted = shared.peers.call(&leader, HEAD_START, greet);
            if tokio::join!(greeted, sleep(HEAD_START)).0.is_err() {
                shared.inbox()?.post(Input::Complaint(leader.to_string(), 0));
            }
        }
    };
    tokio::select! {
        answer = shared.peers.call(&leader, CALL_TIMEOUT, call) => answer,
        stopped = complain => stopped,
    }
}

/// The node that this one follows, if they are the catalogue.
fn other_leader(shared: &Shared) -> Option<Arc<str>> {
    let standing = &shared.view.borrow().standing;
    standing.leader.clone().filter(|it| standing.partition == CATALOGUE && *it != standing.addr)
}

/// The other side of [`ask`].
pub(super) async fn answer(
    shared: &Arc<Shared>,
    request: VotersRequest,
) -> Result<pb::Voters, Status> {
    let VotersRequest { cluster, partition, offer, proof, noted_in, .. } = request.clone();
    let seat = shared.seat()?;
    seat::check(seat, &Seat { cluster, partition: CATALOGUE, ..seat.clone() })?;
    let offer = offer.ok_or(Malformed("a request for voters names a generation"))?;
    let store = current_store(shared).await?;

    let (epoch, challenge) = (store.info().epoch, challenge_of(store.info().into()));
    if noted_in.is_some_and(|it| it != challenge) {
        return Err(Status::unavailable("the catalogue has been recovered since it took the note"));
    }
    let store = store.in_epoch(epoch);
    let ((shard, key), reader) = (place_of(&store, epoch, partition), store.clone());
    let (held, unchanged) = blocking(move || held_in(&reader, epoch, partition)).await?;

    let latest = later(partition, &held, &offer)?;
    if *latest != held && !latest.list.is_empty() {
        check_not_abandoned(&shared.map.load(), partition, &held, &offer)?;
        // With no list to outrank it, a deposed leader's would pass for the latest.
        if held.list.is_empty() {
            check_not_over(&shared.map.load(), partition, &offer)?;
            if proof.is_some_and(|proof| proof != challenge) {
                return Ok(pb::Voters { challenge, ..pb::Voters::default() });
            }
        }
        if let Some(leader) = other_leader(shared).filter(|_| request.passes_on) {
            let request = VotersRequest { passes_on: false, ..request };
            let call = |channel| async { PeerClient::new(channel).exchange_voters(request).await };
            return shared.peers.call(&leader, CALL_TIMEOUT, call).await;
        }
        let commit = Commit::new().when(shard, key.clone(), unchanged);
        let saved = store.commit_own(commit.put(shard, key, latest.encode_to_vec())).await;
        saved.map_err(|error| Status::unavailable(error.to_string()))?;
    }
    Ok(latest.clone())
}

/// The partitions that exist, and whose lists the catalogue lacks. An empty disk would stop each.
pub(super) async fn unlisted(shared: &Arc<Shared>) -> Result<Vec<u32>, Status> {
    let seat = shared.seat()?;
    seat::check(seat, &Seat { partition: CATALOGUE, ..seat.clone() })?;
    let (store, map) = (current_store(shared).await?, shared.map.load());
    blocking(move || {
        let (epoch, mut unlisted) = (store.info().epoch, Vec::new());
        for placement in map::live(&map).filter(|it| it.version > 0) {
            let (held, _) = held_in(&store, epoch, placement.partition)?;
            let is_lacking = held.list.is_empty() || held.generation < placement.generation;
            unlisted.extend(is_lacking.then_some(placement.partition));
        }
        Ok(unlisted)
    })
    .await
}

/// This node's copy of the catalogue, once that has all that was saved before now.
async fn current_store(shared: &Shared) -> Result<Store, Status> {
    if let Some(dispute) = shared.dispute() {
        return Err(Status::failed_precondition(dispute));
    }
    shared.inbox()?.ask(Input::OwnRead).await.map_err(refusal_status)?;
    let store = shared.view.borrow().serving().cloned();
    store.ok_or_else(|| Status::unavailable("it has stopped serving"))
}

fn place_of(catalogue: &Store, epoch: u64, partition: u32) -> (ShardId, String) {
    (partition % catalogue.shards(), format!("voters/{epoch}/{partition}"))
}

/// A partition's list, and the condition that it is unchanged.
fn held_in(catalogue: &Store, epoch: u64, partition: u32) -> Result<(pb::Voters, Expect), Status> {
    let (shard, key) = place_of(catalogue, epoch, partition);
    let found = catalogue.get(shard, key).map_err(status_of)?;
    let unchanged = found.as_ref().map_or(Expect::Absent, |found| Expect::Version(found.version));
    let held = pb::Voters::decode(found.map(|found| found.value).unwrap_or_default());
    Ok((held.map_err(|error| Status::data_loss(error.to_string()))?, unchanged))
}

/// Tells a catalogue from those before and after it.
fn challenge_of(Origin { id, epoch }: Origin) -> u64 {
    (id as u64).wrapping_add(epoch).max(1)
}
