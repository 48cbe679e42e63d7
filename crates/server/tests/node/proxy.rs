//! A proxy on loopback that loses traffic on request.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use shardroot_wire::direct::SETTING;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::sleep;

#[derive(Clone, Copy, PartialEq)]
pub enum Flow {
    Open,
    /// At most 64 KiB passes each way in 20 ms.
    Slow,
    /// Each byte takes 3 µs, so a stream's window takes longer than a ping may.
    Narrow,
    /// Requests arrive, and replies are held back.
    Deaf,
    /// Nothing moves, and nothing is closed: a paused node.
    Frozen,
}

/// It also gives a node one address across restarts.
pub struct Proxy {
    pub addr: String,
    target: Arc<Mutex<Option<SocketAddr>>>,
    flow: watch::Sender<Flow>,
    cuts: watch::Sender<()>,
    tap: Arc<Tap>,
}

#[derive(Default)]
struct Tap {
    /// Bytes to look for, and what the first of them becomes.
    alteration: Mutex<Option<(&'static [u8], u8)>>,
    /// Bytes at which it freezes.
    trap: Mutex<Option<(&'static [u8], watch::Sender<Flow>)>>,
    /// It runs before any bytes go to a client.
    hook: Mutex<Option<Box<dyn Fn() + Send>>>,
    carried: AtomicU64,
    accepted: AtomicU64,
    hides_direct: AtomicBool,
}

impl Proxy {
    pub async fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addr = listener.local_addr().unwrap().to_string();
        let (flow, cuts) = (watch::Sender::new(Flow::Open), watch::Sender::new(()));
        let (target, tap) = Default::default();
        let proxy = Self { addr, target, flow: flow.clone(), cuts: cuts.clone(), tap };
        let (target, tap) = (proxy.target.clone(), proxy.tap.clone());
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tap.accepted.fetch_add(1, SeqCst);
                let Some(target) = *target.lock() else { continue };
                let (flow, cuts) = (flow.subscribe(), cuts.subscribe());
                tokio::spawn(relay(client, target, flow, cuts, tap.clone()));
            }
        });
        proxy
    }

    pub fn point_at(&self, target: Option<SocketAddr>) {
        *self.target.lock() = target;
    }

    /// Keeps from the node that clients ask for direct calls, as a proxy that speaks HTTP/2 does.
    pub fn hide_direct(&self, hides: bool) {
        self.tap.hides_direct.store(hides, SeqCst);
    }

    pub fn set(&self, flow: Flow) {
        self.flow.send_replace(flow);
    }

    pub fn flow(&self) -> Flow {
        *self.flow.borrow()
    }

    pub fn before_replies(&self, hook: impl Fn() + Send + 'static) {
        *self.tap.hook.lock() = Some(Box::new(hook));
    }

    /// Freezes just before `bytes` next pass.
    pub fn freeze_at(&self, bytes: &'static [u8]) {
        *self.tap.trap.lock() = Some((bytes, self.flow.clone()));
    }

    /// Changes the first of `bytes` the next time that they pass.
    pub fn alter_once(&self, bytes: &'static [u8], to: u8) {
        *self.tap.alteration.lock() = Some((bytes, to));
    }

    /// The bytes that have passed, either way.
    pub fn carried(&self) -> u64 {
        self.tap.carried.load(SeqCst)
    }

    /// How many connections have come.
    pub fn accepted(&self) -> u64 {
        self.tap.accepted.load(SeqCst)
    }

    /// As if the node had died.
    pub fn kill(&self) {
        self.point_at(None);
        self.cut();
    }

    /// Closes every connection, with whatever it held back.
    pub fn cut(&self) {
        self.cuts.send_replace(());
    }
}

async fn relay(
    mut client: TcpStream,
    target: SocketAddr,
    flow: watch::Receiver<Flow>,
    mut cuts: watch::Receiver<()>,
    tap: Arc<Tap>,
) {
    let Ok(mut node) = TcpStream::connect(target).await else { return };
    client.set_nodelay(true).and(node.set_nodelay(true)).unwrap();
    let ((from_client, to_client), (from_node, to_node)) = (client.split(), node.split());
    tokio::select! {
        biased;
        _ = cuts.changed() => {}
        _ = copy(from_client, to_node, &tap, flow.clone(), |flow| *flow != Flow::Frozen) => {}
        _ = copy(from_node, to_client, &tap, flow, |it| !matches!(it, Flow::Deaf | Flow::Frozen)) => {}
    }
}

async fn copy(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    tap: &Tap,
    mut flow: watch::Receiver<Flow>,
    passes: fn(&Flow) -> bool,
) -> Option<()> {
    let mut buffer = vec![0; 64 << 10];
    let mut is_greeting = tap.hides_direct.load(SeqCst);
    loop {
        let count = from.read(&mut buffer).await.ok().filter(|&count| count > 0)?;
        if std::mem::take(&mut is_greeting) {
            let found = buffer[..count].windows(SETTING.len()).position(|it| it == SETTING);
            found.into_iter().for_each(|at| buffer[at] -= 1);
        }
        let has = |bytes: &[u8]| buffer[..count].windows(bytes.len()).any(|it| it == bytes);
        if let Some((_, flow)) = tap.trap.lock().take_if(|it| has(it.0)) {
            flow.send_replace(Flow::Frozen);
        }
        let now = *flow.wait_for(passes).await.ok()?;
        tap.hook.lock().iter().filter(|_| !passes(&Flow::Deaf)).for_each(|hook| hook());
        match now {
            Flow::Slow => sleep(Duration::from_millis(20)).await,
            Flow::Narrow => sleep(Duration::from_micros(3 * count as u64)).await,
            _ => {}
        }
        tap.carried.fetch_add(count as u64, SeqCst);
        tap.alteration.lock().take_if(|(bytes, to)| {
            let found = buffer[..count].windows(bytes.len()).position(|it| it == *bytes);
            found.map(|at| buffer[at] = *to).is_some()
        });
        to.write_all(&buffer[..count]).await.ok()?;
    }
}
