//! Answers a mover's or a reconcile's call, on a partition's leader.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use shardroot_control::copies::may_keep;
use shardroot_groups::fleet::{Ask, Call, Carry, Reply};
use shardroot_groups::notes::is_modest_note;
use shardroot_groups::records::Survey;
use shardroot_groups::{CATALOGUE, Fault, Host, Result, keys};
use shardroot_store::observer::Origin;
use shardroot_store::{Info, Op, Seq, ShardId, Store};
use shardroot_wire::pb::{self, cluster_client::ClusterClient, store_client::StoreClient};
use tonic::Status;
use tonic::transport::Channel;

use crate::service::{Service, blocking};

const REPLICA_TIMEOUT: Duration = Duration::from_secs(2);

impl Service {
    /// A status means that another node may do better.
    pub(super) async fn answer_call(
        self: &Arc<Self>,
        header: &pb::Header,
        Call { origin: meant, ask }: Call,
    ) -> Result<Result<(Origin, Reply)>, Status> {
        crate::runtimes::chores::assert_apart();
        let standing = self.standing();
        if standing.role != pb::Role::Leader {
            return Err(self.redirect(Status::unavailable("this node does not lead")));
        }
        if let Some(why) = self.replica.bar_to_commits().filter(|_| ask.is_delivery()) {
            return Err(Status::unavailable(why));
        }
        // A step would give an old disk's deed a new tenure.
        if ask.is_step() && self.serving(header)?.info().is_pooled() {
            self.await_vouching().await?;
        }
        if !ask.writes() {
            let barrier = self.replica.own_barrier().await;
            barrier.map_err(|why| self.redirect(Status::unavailable(why)))?;
        }
        let store = self.serving(header)?;
        let (info, partition) = (store.info(), standing.partition);
        if !info.is_pooled() && partition != CATALOGUE {
            return Ok(Err(Fault::Plain(partition)));
        }
        if meant.is_some_and(|meant| meant != info.into()) {
            let name = crate::cluster::map::name(partition);
            return Ok(Err(Fault::Changed(format!("{name} has been recovered"))));
        }
        // It would draw on the reserve, which ends the snapshots that dumps read.
        if is_modest_note(&ask) && partition != CATALOGUE && store.room_for_puts() == 0 {
            return Ok(Err(Fault::Refused("its disk is too full for a note".into())));
        }
        let reply = match ask {
            Ask::Commit { conditions, ops, carry } => {
                let surveyed = Survey::scan();
                let changes_state = |op: &Op| {
                    keys::of_op(op).is_some_and(|(shard, key)| {
                        shard == surveyed.shard && key.starts_with(&surveyed.start)
                    })
                };
                let is_news = ops.iter().any(changes_state);
                let reply = Host::commit(&store, (conditions, ops, carry)).await;
                self.pooling.news.send_if_modified(|()| is_news);
                reply
            }
            Ask::Commits(commits) => {
                let queue =
                    |(conditions, ops)| Host::commit(&store, (conditions, ops, Carry::Nothing));
                let seq_of = |outcome: Result<Reply>| match outcome? {
                    Reply::Commit(seq) => Ok(seq),
                    _ => unreachable!("a commit has no other reply"),
                };
                let outcomes = join_all(commits.into_iter().map(queue)).await;
                Ok(Reply::Commits(outcomes.into_iter().map(seq_of).collect()))
            }
            Ask::Read(reads) if let Ok(Some(found)) = store.read_cached(&reads) => {
                Ok(Reply::Read(found))
            }
            Ask::Recall { of, run, senders, receivers } => Ok(Reply::Recall(
                self.deliver_again(&store, (of, run), [senders, receivers]).await?,
            )),
            Ask::Strained => {
                // A move adds nothing to its source's log, so a laggard there loses nothing by it.
                let is_target =
                    super::led(self).await.is_none_or(|it| it.survey.incoming().is_some());
                let lags = is_target && self.replica.has_laggard().await;
                Ok(Reply::Strained(lags || self.queue_ratio() > 0.5))
            }
            ask => {
                let (service, own) = (self.clone(), store.clone());
                let (needs_copies, reads_history) =
                    (matches!(ask, Ask::Secured(_)), matches!(ask, Ask::Changes { .. }));
                let has_peers = !standing.is_lone() && !standing.is_sole_voter;
                let answer = blocking(move || Ok(service.pooling.host.answer(&own, ask)));
                match answer.await? {
                    Ok(Reply::Secured(seq)) if needs_copies => {
                        Ok(Reply::Secured(seq.min(self.secured(&store).await)))
                    }
                    Ok(Reply::Secured(seq)) => Ok(Reply::Secured(seq.min(self.backed_up(&store)))),
                    // A leader that knows of damage hands over to a sound copy, where the move goes on.
                    Err(Fault::Refused(why))
                        if reads_history && has_peers && !store.damage().is_empty() =>
                    {
                        Err(Fault::Unavailable(why))
                    }
                    // A peer will repair them.
                    Ok(Reply::Damaged(_)) if !standing.is_lone() => Ok(Reply::Damaged(Vec::new())),
                    Ok(Reply::Weigh(mut weights)) => {
                        weights.load = self.deeds.meter.take();
                        Ok(Reply::Weigh(weights))
                    }
                    reply => reply,
                }
            }
        };
        Ok(reply.map(|reply| (info.into(), reply)))
    }

    /// The last commit that is known to be on every replica, and in any scheduled backup. A node's
    /// head comes from its memory, so it counts only if nothing is known against its disk.
    async fn secured(&self, store: &Store) -> Seq {
        let (info, members) = (store.info(), self.standing().members);
        let own = store.clone();
        let Ok(Ok(served)) = &blocking(move || Ok(Host::served_shards(&own))).await else {
            return 0;
        };
        let seq_at = |addr: String| async move {
            let head = self.sound_head(&addr, info, served).await;
            head.map_err(|why| format!("{addr}: {}", why.message()))
        };
        let heads = try_join_all(Vec::from(&*members).into_iter().map(seq_at)).await;
        if self.pooling.is_unsecured.swap(heads.is_err(), Relaxed) != heads.is_err() {
            match &heads {
                Ok(_) => tracing::info!("every replica answers again, so what waited goes on"),
                Err(why) => tracing::warn!(
                    "moved ranges and delivered letters are kept until every replica answers: {why}"
                ),
            }
        }
        heads.map_or(0, |heads| heads.into_iter().fold(self.backed_up(store), Seq::min))
    }

    /// The last `seq` of the member at `addr`, if it has the store of `info` and can keep `served`.
    async fn sound_head(
        &self,
        addr: &str,
        info: Info,
        served: &BTreeSet<ShardId>,
    ) -> Result<Seq, Status> {
        let ask = |channel: Channel| async {
            let mut node = ClusterClient::new(channel.clone());
            if !may_keep(node.describe(pb::DescribeRequest::default()).await?.get_ref(), served) {
                return Err(Status::unavailable("its disk has a fault, or it has damage"));
            }
            StoreClient::new(channel).locate(pb::LocateRequest::default()).await
        };
        let found = self.peers.call(addr, REPLICA_TIMEOUT, ask).await?;
        let is_ours = (&found.store_id, found.epoch) == (&format!("{:032x}", info.id), info.epoch);
        let head = found.head.filter(|_| is_ours).map(|head| head.seq);
        head.ok_or_else(|| Status::unavailable("it does not have this store open"))
    }

    /// A `seq` that is in a scheduled backup, or the highest if there are none.
    fn backed_up(&self, store: &Store) -> Seq {
        if self.pooling.is_backed_up.get() == Some(&false) {
            return Seq::MAX;
        }
        let newest = self.metrics.backups.state.lock().and_then(|state| state.newest);
        newest.and_then(|it| it.seq(store.info())).unwrap_or(0)
    }
}
