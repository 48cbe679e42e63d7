use futures_util::{FutureExt, Stream, StreamExt};
use prost::Message;
use shardroot_store::{Commit, Options, Read, Scan};
use shardroot_wire::pb::reply::Result::Response;
use tokio::sync::{mpsc, oneshot};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::Code;

use super::*;
use crate::net::Who;
use crate::{Lone, Replica, Standing};

type Ask = oneshot::Sender<Result<(), String>>;

/// A replica whose barriers end when they are told to.
struct Gated {
    lone: Lone,
    asks: mpsc::UnboundedSender<Ask>,
    staleness: Mutex<Option<Duration>>,
    role: Mutex<pb::Role>,
}

#[tonic::async_trait]
impl Replica for Gated {
    fn store(&self) -> Option<Store> {
        self.lone.store()
    }

    fn standing(&self) -> Standing {
        Standing { role: *self.role.lock(), ..self.lone.standing() }
    }

    async fn read_barrier(&self) -> Result<(), String> {
        let (ask, answer) = oneshot::channel();
        self.asks.send(ask).unwrap();
        answer.await.unwrap()
    }

    fn staleness(&self) -> Option<Duration> {
        *self.staleness.lock()
    }
}

struct Rig {
    service: Arc<Service>,
    replica: Arc<Gated>,
    asks: mpsc::UnboundedReceiver<Ask>,
    _dir: tempfile::TempDir,
}

struct Caller {
    requests: mpsc::UnboundedSender<Result<Bytes, Status>>,
    replies: std::pin::Pin<Box<dyn Stream<Item = Result<Bytes, Status>>>>,
}

impl Rig {
    fn new() -> Self {
        let (_dir, (sender, asks)) = (tempfile::tempdir().unwrap(), mpsc::unbounded_channel());
        let store = Store::open(_dir.path(), Options::creating()).unwrap();
        store.commit(Commit::new().put(0, "k", "v")).unwrap();
        let (lone, role) = (Lone::new(store), pb::Role::Leader.into());
        let replica = Arc::new(Gated { lone, asks: sender, staleness: None.into(), role });
        let service =
            Service::new(replica.clone(), None, Options::default().memory, crate::monitor::SLOW);
        Self { service, replica, asks, _dir }
    }

    /// A new stream, which has sent a get with `header`.
    fn call(&self, header: pb::Header) -> Caller {
        let ((requests, sent), who) =
            (mpsc::unbounded_channel(), Who::new(([127, 0, 0, 1], 1).into(), &[]));
        let (pump, replies) = self.service.read_stream(
            (UnboundedReceiverStream::new(sent).boxed(), <_>::default()),
            0,
            who,
        );
        tokio::spawn(pump);
        let caller = Caller { requests, replies: Box::pin(replies) };
        caller.send(header, [(0, get())]);
        caller
    }

    async fn barrier(&mut self) -> Ask {
        self.asks.recv().await.unwrap()
    }
}

fn get() -> Read {
    Read::Get { shard: 0, key: "k".into() }
}

impl Caller {
    fn send(&self, header: pb::Header, reads: impl IntoIterator<Item = (u64, Read)>) {
        let query =
            |(tag, read): (u64, Read)| pb::Query { tag, reads: vec![read.into()], group: None };
        let batch =
            pb::ReadBatch { header: Some(header), queries: reads.into_iter().map(query).collect() };
        self.requests.send(Ok(batch.encode_to_vec().into())).unwrap();
    }

    /// The tags that its next message answers.
    async fn next(&mut self) -> Result<Vec<u64>, Code> {
        let message = self.replies.next().await.unwrap().map_err(|status| status.code())?;
        let replies = pb::AnswerBatch::decode(&message[5..]).unwrap().replies;
        assert!(replies.iter().all(|it| matches!(it.result, Some(Response(_)))));
        Ok(replies.iter().map(|it| it.tag).collect())
    }

    fn waits(&mut self) -> bool {
        self.next().now_or_never().is_none()
    }
}

#[tokio::test]
async fn streams_share_a_barrier_only_until_it_is_asked_for() {
    let mut rig = Rig::new();
    let mut early = Vec::from_iter((0..40).map(|_| rig.call(<_>::default())));
    let first = rig.barrier().await;
    let mut late = rig.call(<_>::default());
    let second = rig.barrier().await;
    assert!(early.iter_mut().all(Caller::waits));
    first.send(Ok(())).unwrap();
    for caller in &mut early {
        assert_eq!(caller.next().await, Ok(vec![0]));
    }
    assert!(late.waits() && rig.asks.is_empty());
    second.send(Err("it has no leader".into())).unwrap();
    assert_eq!(late.next().await, Err(Code::Unavailable));
    assert!(early.iter_mut().all(Caller::waits));
}

#[tokio::test]
async fn each_stream_of_a_round_is_judged_by_its_own_header() {
    let mut rig = Rig::new();
    let mut stranger = rig.call(pb::Header { store_id: "other".into(), ..<_>::default() });
    let mut ahead = rig.call(pb::Header { seen_seq: 2, ..<_>::default() });
    let mut sound = rig.call(pb::Header { seen_seq: 1, ..<_>::default() });
    assert_eq!(stranger.next().await, Err(Code::FailedPrecondition));
    assert!(ahead.waits());
    rig.barrier().await.send(Ok(())).unwrap();
    assert_eq!(
        [ahead.next().await, sound.next().await],
        [Err(Code::FailedPrecondition), Ok(vec![0])]
    );
}

#[tokio::test]
async fn only_reads_that_allow_it_leave_a_round_before_its_barrier_ends() {
    let mut rig = Rig::new();
    *rig.replica.staleness.lock() = Some(Duration::from_micros(50));
    let [mut lax, mut stricter, mut exact] = [Some(50), Some(49), None]
        .map(|max_stale_micros| rig.call(pb::Header { max_stale_micros, ..<_>::default() }));
    let barrier = rig.barrier().await;
    assert_eq!(lax.next().await, Ok(vec![0]));
    assert!(stricter.waits());
    *rig.replica.staleness.lock() = Some(Duration::ZERO);
    assert_eq!(stricter.next().await, Ok(vec![0]));
    assert!(exact.waits());
    barrier.send(Ok(())).unwrap();
    assert_eq!(exact.next().await, Ok(vec![0]));
}

#[tokio::test]
async fn each_query_is_answered_once_whichever_thread_takes_it() {
    let mut rig = Rig::new();
    let read = |tag| (tag, if tag % 2 == 0 { get() } else { Read::Scan(Scan::prefix(0, "k")) });
    let mut callers = [4, 5000].map(|count| (rig.call(<_>::default()), count));
    callers.iter().for_each(|(caller, count)| caller.send(<_>::default(), (1..*count).map(read)));
    rig.barrier().await.send(Ok(())).unwrap();
    for (caller, count) in &mut callers {
        let mut tags = Vec::new();
        while tags.len() < *count as usize {
            tags.extend(caller.next().await.unwrap());
        }
        tags.sort_unstable();
        assert!(tags.into_iter().eq(0..*count) && caller.waits());
    }
}

#[tokio::test]
async fn rounds_that_end_together_give_a_stream_one_reply() {
    let mut rig = Rig::new();
    let (mut caller, mut barriers) = (rig.call(<_>::default()), vec![rig.barrier().await]);
    for tag in 1..4 {
        caller.send(<_>::default(), [(tag, get())]);
        barriers.push(rig.barrier().await);
    }
    let last = barriers.pop().unwrap();
    barriers.into_iter().for_each(|it| it.send(Ok(())).unwrap());
    assert_eq!(caller.next().await, Ok(vec![0, 1, 2]));
    last.send(Ok(())).unwrap();
    assert_eq!(caller.next().await, Ok(vec![3]));
}

#[tokio::test]
async fn only_a_follower_tries_the_first_of_too_many_queries_where_they_arrive() {
    for (role, at_hand) in [(pb::Role::Follower, 4), (pb::Role::Leader, 0)] {
        let mut rig = Rig::new();
        *rig.replica.role.lock() = role;
        let mut caller = rig.call(<_>::default());
        (1..9).for_each(|tag| caller.send(<_>::default(), [(tag, get())]));
        rig.barrier().await.send(Ok(())).unwrap();
        // A read thread gives its share in one message.
        for tags in [0..at_hand, at_hand..9].into_iter().filter(|it| !it.is_empty()) {
            assert_eq!(caller.next().await, Ok(tags.collect()), "{role:?}");
        }
    }
}
