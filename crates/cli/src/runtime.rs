//! The async runtime, which starts only for commands that use it, and the signals that end them.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};

/// The command has asked for its signals, and ends in its own way.
static IS_CATCHING: AtomicBool = AtomicBool::new(false);

static RUNTIME: OnceLock<Runtime> = OnceLock::new();

/// The process's one runtime.
pub fn get() -> &'static Runtime {
    RUNTIME.get_or_init(|| {
        shardroot_server::callers_runtime().expect("the system refuses to start threads")
    })
}

/// Makes it a node's. Call this before anything else here.
pub fn start_for_node() -> Result<()> {
    RUNTIME.set(shardroot_server::runtime()?).expect("nothing has used the runtime");
    shardroot_server::place_threads();
    Ok(())
}

/// Runs `future` to its end on the calling thread.
pub fn block_on<F: Future>(future: F) -> F::Output {
    get().block_on(future)
}

/// The same for one that also makes blocking calls to backups, which have a runtime of their own.
pub fn block_beside<F: Future>(future: F) -> F::Output {
    let _entered = get().enter();
    pollster::block_on(future)
}

/// Has SIGTERM and SIGINT end a container's first process, to which the kernel gives no default action.
#[expect(unsafe_code, reason = "a handler must work with no runtime and no thread")]
pub fn end_on_signals() {
    extern "C" fn end(signal: libc::c_int) {
        // Tokio's handler calls the one that it replaced.
        if !IS_CATCHING.load(Ordering::SeqCst) {
            // SAFETY: a handler may call this.
            unsafe { libc::_exit(128 + signal) }
        }
    }
    if std::process::id() == 1 {
        for signal in [libc::SIGTERM, libc::SIGINT] {
            // SAFETY: the handler only reads an atomic and exits.
            unsafe { libc::signal(signal, end as *const () as libc::sighandler_t) };
        }
    }
}

/// Catches SIGTERM and SIGINT from now on. The future ends at the first of them.
pub fn stop_signal() -> Result<impl Future<Output = ()> + Send + 'static> {
    let _entered = get().enter();
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    IS_CATCHING.store(true, Ordering::SeqCst);
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}
