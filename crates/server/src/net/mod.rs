//! Connections: accepting them, and deciding what each may do and hold.

mod access;
mod arrival;
mod caller;
mod direct;
mod encoding;
mod gate;
mod greeting;
mod http2;
mod inflow;
mod intake;
pub(crate) mod outflow;
mod outgoing;
mod paced;
mod parts;
mod permit;
mod room;
mod silence;
mod stay;
mod streams;
mod who;

use std::convert::Infallible;
use std::error::Error;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{BoxFuture, Either, FutureExt, TryFutureExt, ready};
use futures_util::{Stream, StreamExt, TryStreamExt};
use hyper::body::Bytes;
use hyper::{Request, Uri};
use shardroot_wire::direct::Connection;
use shardroot_wire::{Task, pb};
use tokio::io::{AsyncRead, AsyncWrite, DuplexStream};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::{AbortOnDropHandle, TaskTracker};
use tonic::{Status, body::Body, service::Routes};
use tower::Service as _;

pub use access::Access;
pub(crate) use arrival::Arrival;
pub(crate) use intake::SMALL;
pub(crate) use outgoing::{Carried, Label};
pub use permit::Permit;
pub(crate) use stay::Stay;
pub(crate) use streams::{Framed, frame};
pub(crate) use who::Who;

use crate::runtimes::{Desks, Place, chores, is_desk, rehome};
use crate::service::{Service, Single};
use crate::top::Asked;
use caller::Caller;
use gate::Gate;
use greeting::Greeting;
use inflow::Inflow;
use intake::Meter;
use outgoing::Outgoing;
use paced::Heard;
use room::Rooms;
use silence::Awake;

/// Connections beyond the limit, which only peers may keep.
const SPARE_CONNECTIONS: usize = 16;
/// The most single commits and reads under way. Each holds up to 20 KiB, however small it is.
const MAX_SINGLE_CALLS: usize = 65_536;
/// For TLS's handshake, and again for HTTP/2's greeting. After those, pings find a silent caller.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

type Answer = BoxFuture<'static, Result<hyper::Response<Body>, Infallible>>;

/// What all of a node's connections share.
pub(crate) struct Front {
    service: Arc<Service>,
    routes: Routes,
    rooms: Arc<Rooms>,
    single_calls: Arc<Semaphore>,
    /// The runtime that drives replication, and serves peers.
    home: Handle,
    desks: Desks,
    cut: CancellationToken,
}

impl Front {
    pub fn new(service: &Arc<Service>, cut: CancellationToken) -> Arc<Self> {
        let (service, routes) = (service.clone(), service.routes());
        Arc::new(Self {
            service,
            routes,
            rooms: Rooms::new(),
            single_calls: Arc::new(Semaphore::new(MAX_SINGLE_CALLS)),
            home: Handle::current(),
            desks: Desks::start(),
            cut,
        })
    }

    /// Accepts connections until the node stops.
    pub async fn accept(self: Arc<Self>, listener: TcpListener, limit: usize, tasks: TaskTracker) {
        let Service { stopping, metrics, .. } = &*self.service;
        while let Some((socket, from)) = stopping.run_until_cancelled(next(&listener)).await {
            let open = metrics.connections.get() as usize;
            if open >= limit + SPARE_CONNECTIONS {
                metrics.turned_away.inc();
                continue;
            }
            metrics.connections.inc();
            let (front, place) = (self.clone(), self.desks.take_place());
            let runtime = place.as_ref().map_or(&self.home, |it| it.runtime()).clone();
            let served = async move {
                let spare = (open >= limit).then(Arc::default);
                let caller = Caller { spare, ..Caller::new(from, open) };
                let connection = Box::pin(front.greet((socket, place), from, caller.clone()));
                let end = tokio::select! {
                    end = connection => end,
                    () = caller.outstays() => Err("too many connections".into()),
                    () = front.cut.cancelled() => Ok(()),
                };
                if let Err(error) = end {
                    tracing::debug!(%from, %error, "a connection failed");
                }
                front.service.metrics.connections.dec();
            };
            tasks.spawn_on(served, &runtime);
        }
    }

    /// Serves the connections that the node at `addr` makes to itself, until it stops.
    pub async fn accept_own(
        self: Arc<Self>,
        mut streams: mpsc::UnboundedReceiver<DuplexStream>,
        addr: SocketAddr,
        tasks: TaskTracker,
    ) {
        while let Some(Some(stream)) =
            self.service.stopping.run_until_cancelled(streams.recv()).await
        {
            let front = self.clone();
            let served =
                async move { front.receive(stream, Caller::new(addr, 0), None, |_| None).await };
            tasks.spawn(self.cut.clone().run_until_cancelled_owned(served));
        }
    }

    async fn greet(
        self: &Arc<Self>,
        (mut socket, place): (TcpStream, Option<Place>),
        from: SocketAddr,
        caller: Caller,
    ) -> Result<(), Box<dyn Error + Send + Sync>> {
        socket.set_nodelay(true)?;
        place.iter().for_each(|place| rehome(&mut socket, place.runtime()));
        let Some(tls) = &self.service.tls else {
            return self.receive(socket, caller, place, |socket| Some(socket)).await;
        };
        // Boxed, so that a plain connection's task does not carry room for a TLS one.
        Box::pin(async {
            let handshake = timeout(HANDSHAKE_TIMEOUT, tls.accept(socket)).await?;
            let stream = handshake.inspect_err(|error| {
                self.service.metrics.bad_handshakes.inc();
                who::note_failed_handshake(from, error);
            })?;
            let Permit { access, grants, who } = Permit::of(from, stream.chain());
            let caller = Caller { access, grants, who, ..caller };
            self.receive(stream, caller, place, |it| Some(it.get_mut().get_mut().0)).await
        })
        .await
    }

    /// Serves a connection at its `place`, unless its greeting shows that it is a peer's.
    async fn receive<S: AsyncRead + AsyncWrite + Unpin + Send + 'static>(
        self: &Arc<Self>,
        mut stream: S,
        caller: Caller,
        place: Option<Place>,
        socket: fn(&mut S) -> Option<&mut TcpStream>,
    ) -> Result<(), Box<dyn Error + Send + Sync>> {
        let greeting = timeout(HANDSHAKE_TIMEOUT, Greeting::read(&mut stream));
        let Some(greeting) = self.service.stopping.run_until_cancelled(greeting).await else {
            return Ok(());
        };
        let greeting = greeting??;
        caller.note(&greeting);
        let must_move = place.is_some() && caller.is_peer(&greeting);
        if must_move {
            socket(&mut stream).into_iter().for_each(|socket| rehome(socket, &self.home));
        }
        let served = Box::pin(self.clone().converse(stream, greeting, caller));
        if !must_move {
            return served.await;
        }
        drop(place);
        AbortOnDropHandle::new(self.home.spawn(served)).await?
    }

    async fn converse(
        self: Arc<Self>,
        mut stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        greeting: Greeting,
        caller: Caller,
    ) -> Result<(), Box<dyn Error + Send + Sync>> {
        if greeting.asks_for_direct_calls() {
            return Box::pin(self.converse_directly(stream, greeting, caller)).await;
        }
        Box::pin(self.serve_http2(&mut stream, greeting, &caller, None)).await?;
        // Closing with bytes unread would reset the connection, and a caller that is still sending
        // would lose its last answers. So read on until it closes, or the node cuts it.
        if self.service.stopping.is_cancelled() {
            tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.ok();
        }
        Ok(())
    }

    /// The socket gets a task of its own, so that a direct request polls nothing of HTTP/2.
    async fn converse_directly(
        self: Arc<Self>,
        stream: impl AsyncRead + AsyncWrite + Send + 'static,
        greeting: Greeting,
        caller: Caller,
    ) -> Result<(), Box<dyn Error + Send + Sync>> {
        let caller = Arc::new(caller);
        let (front, terms) = (self.clone(), caller.clone());
        let (connection, http2) =
            Connection::to_client(stream, caller.windows(&greeting, self.service.memory));
        let driver =
            connection.drive(move |opened| direct::serve(opened, |it| front.dispatch(it, &terms)));
        let driver = AbortOnDropHandle::new(tokio::spawn(Awake::during(driver)));
        tokio::select! {
            end = self.serve_http2(http2, greeting, &caller, Some(&connection)) => end?,
            () = caller.who.rest().dismissed() => return Err("a keyed commit may be too old".into()),
        }
        // Direct calls still give their last answers.
        if self.service.stopping.is_cancelled() {
            driver.await??;
        }
        Ok(())
    }

    async fn serve_http2(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        greeting: Greeting,
        caller: &Caller,
        direct: Option<&Connection>,
    ) -> Result<(), Box<dyn Error + Send + Sync>> {
        let (settings, heard) = (caller.settings(&greeting, self.service.memory), Heard::default());
        let outgoing = Outgoing::default();
        let tracked = outgoing.track(greeting.put_back(stream, &heard));
        let dispatch = |request| {
            let outgoing = outgoing.clone();
            self.dispatch(request, caller).map_ok(|response| outgoing.follow(response))
        };
        let direct = direct.map(|connection| (connection, caller.who.rest()));
        let connection = settings.handshake(tracked).await?;
        http2::serve(connection, &heard, direct, self.service.stopping.cancelled(), dispatch).await
    }

    fn dispatch(
        &self,
        mut request: Request<Inflow>,
        caller: &Caller,
    ) -> impl Future<Output = Result<hyper::Response<Body>, Infallible>> + use<> {
        let path = request.uri().path();
        let admitted = caller.admit(path, &self.service.metrics);
        let gate = match admitted.and_then(|it| encoding::check(request.headers()).map(|()| it)) {
            Ok(gate) => gate,
            Err(refusal) => return Either::Left(ready(Ok(refusal.into_http()))),
        };
        let messages = |request| self.messages(request, caller, gate.clone()).boxed();
        // With no box, all that a lone request passes lies in its stream's task.
        let counted = |request, asked: fn(&Bytes) -> Asked<'_>| {
            let (service, who) = (self.service.clone(), caller.who.clone());
            let count = move |message: &Bytes| service.top.note(&who, asked(message));
            self.messages(request, caller, gate.clone()).inspect_ok(count)
        };
        Either::Left(ready(Ok(match path {
            "/shardroot.v1.Store/CommitStream" => {
                let share = caller.share(&self.service.shares, request.headers());
                let stream = self.service.tasks.open(&caller.who, Task::of(request.headers()));
                let arrival =
                    Arrival::new(self.service.replica.store().map(|it| it.memory().clone()));
                request.extensions_mut().insert(arrival.clone());
                let batches = (counted(request, |it| Asked::CommitBatch(it)), arrival);
                let (pump, replies) =
                    self.service.commit_stream(batches, stream, caller.who.clone(), share);
                tokio::spawn(pump);
                let label = replies.label.clone();
                let mut response = streams::respond(replies.map_ok(|batch| frame(&batch)));
                response.extensions_mut().insert(label);
                response
            }
            "/shardroot.v1.Store/ReadStream" => {
                let origin = self.service.reader(caller.who.process(request.headers()));
                let stay = Stay::default();
                request.extensions_mut().insert(stay.clone());
                let batches = (counted(request, |it| Asked::ReadBatch(it)), stay);
                let (pump, replies) = self.service.read_stream(batches, origin, caller.who.clone());
                tokio::spawn(pump);
                streams::respond(replies)
            }
            "/shardroot.v1.Store/Watch" => {
                let service = self.service.clone();
                let open = |request| async move { service.watch(request).await }.boxed();
                return Either::Right(streams::serve(messages(request), open));
            }
            "/shardroot.v1.Store/Dump" => {
                let service = self.service.clone();
                caller.who.asks("dump");
                let open = |request| async move { service.dump(request).await }.boxed();
                return Either::Right(streams::serve(messages(request), open));
            }
            "/shardroot.v1.Store/ScanStream" => {
                let service = self.service.clone();
                let open = |request| async move { service.scan_stream(request).await }.boxed();
                return Either::Right(streams::serve(messages(request), open));
            }
            "/shardroot.v1.Groups/Dump" => {
                let (service, who) = (self.service.clone(), caller.who.clone());
                let open = move |request: pb::GroupDumpRequest| {
                    who.dumps("dump", request.group.as_ref().map(|it| (&it.name, &it.lanes[..])));
                    async move { service.dump_group(request).await }.boxed()
                };
                return Either::Right(streams::serve(messages(request), open));
            }
            "/shardroot.v1.Feeds/Snapshot" => {
                let (service, who) = (self.service.clone(), caller.who.clone());
                let open = move |request: pb::LookRequest| {
                    who.dumps(
                        "snapshot",
                        request.group.as_ref().map(|it| (&it.name, &it.lanes[..])),
                    );
                    async move { service.feed_snapshot(request).await }.boxed()
                };
                return Either::Right(streams::serve(messages(request), open));
            }
            _ => {
                return Either::Right(match Single::at(path) {
                    Some(call) => self.single(call, request, caller, gate),
                    None => self.route(request, caller, gate),
                });
            }
        })))
    }

    /// A call's messages, up to the first that `gate` denies.
    fn messages(
        &self,
        request: Request<Inflow>,
        caller: &Caller,
        gate: Option<Gate>,
    ) -> impl Stream<Item = Result<Bytes, Status>> + use<> {
        let (mut head, body) = request.into_parts();
        let mut meter = self.meter(&head.uri, body, caller);
        meter.arrival = head.extensions.remove();
        meter.stay = head.extensions.remove();
        let messages = streams::encoded_requests(meter);
        let check = gate.map(|gate| Box::new(self.checker(gate, caller, head.uri)));
        messages.map(move |message| check.iter().try_fold(message?, |it, check| check(it)))
    }

    fn meter(&self, call: &Uri, body: Inflow, caller: &Caller) -> Meter {
        Meter::new((call.clone(), body), &self.rooms, &caller.holders)
    }

    /// What passes the messages that `gate` allows.
    fn checker(
        &self,
        gate: Gate,
        caller: &Caller,
        call: Uri,
    ) -> impl Fn(Bytes) -> Result<Bytes, Status> + use<> {
        let (service, who) = (self.service.clone(), caller.who.clone());
        move |message| {
            let is_pooled = service.replica.store().map(|store| store.info().is_pooled());
            if is_pooled.is_none() && gate.needs_store() {
                return Err(Status::unavailable("this node has no store open"));
            }
            gate.check(&message, is_pooled == Some(true)).map(|()| message).map_err(|why| {
                caller::deny(&who, &service.metrics, &format!("{}: {why}", call.path()), why)
            })
        }
    }

    /// Answers a single commit or read. tonic would add two buffers, a router and several boxes to each.
    fn single(
        &self,
        call: Single,
        request: Request<Inflow>,
        caller: &Caller,
        gate: Option<Gate>,
    ) -> Answer {
        // Before the request is read, so that a refusal costs as little as it can.
        let Ok(turn) = self.single_calls.clone().try_acquire_owned() else {
            let refusal = Status::unavailable("overloaded: too many calls; slow down");
            return ready(Ok(refusal.into_http())).boxed();
        };
        let (head, body) = request.into_parts();
        let share = caller.share(&self.service.shares, &head.headers);
        let meter = self.meter(&head.uri, body, caller);
        let check = gate.map(|gate| self.checker(gate, caller, head.uri));
        let (service, who) = (self.service.clone(), caller.who.clone());
        let answer = async move {
            let (_turn, (request, room)) = (turn, meter.only().await?);
            let request = check.into_iter().try_fold(request, |request, check| check(request))?;
            let (reply, carried) = service.single(call, (&who, &share), (request, room)).await?;
            let mut response = streams::respond_once(reply);
            if carried.is_some() {
                response.extensions_mut().get_or_insert_default::<Label>().set(carried);
            }
            Ok(response)
        };
        answer.map(|it| Ok(it.unwrap_or_else(Status::into_http))).boxed()
    }

    /// Hands a call to the generated services.
    fn route(&self, request: Request<Inflow>, caller: &Caller, gate: Option<Gate>) -> Answer {
        let path = request.uri().path();
        let mut request = match Access::needed_for(path) {
            _ if gate.is_some() => {
                let (head, body) = request.into_parts();
                let messages = self.messages(Request::from_parts(head.clone(), body), caller, gate);
                Request::from_parts(head, streams::body_of(messages.boxed()))
            }
            // Replication must not wait behind clients: they are waiting for it.
            Access::Peer => request.map(Body::new),
            _ => {
                let call = request.uri().clone();
                request.map(|body| self.meter(&call, body, caller).into_body())
            }
        };
        request.extensions_mut().insert(caller.who.clone());
        let must_move = !is_desk() && is_chore(request.uri().path());
        let mut routes = self.routes.clone();
        match must_move {
            true => chores::run(async move { routes.call(request).await }).boxed(),
            false => routes.call(request).boxed(),
        }
    }
}

/// Whether a call may be long work. Those of other services are replication's own, show that its
/// thread lives, or leave their work to the store's threads.
fn is_chore(path: &str) -> bool {
    let service = path.strip_prefix("/shardroot.v1.").and_then(|it| it.split_once('/'));
    service.is_some_and(|(service, _)| !matches!(service, "Peer" | "Cluster" | "Store"))
}

/// The next connection. Failures, such as running out of descriptors, pass.
pub(crate) async fn next(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
        }
        sleep(Duration::from_millis(100)).await;
    }
}
