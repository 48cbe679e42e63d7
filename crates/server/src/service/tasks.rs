//! The commit streams of commands, by their [`Task`], so that a rerun can end them.

use std::collections::HashMap;

use parking_lot::Mutex;
use shardroot_store::{Breaker, Unbound};
use shardroot_wire::Task;

use crate::net::Who;

/// It need not outlast the process, since no stream does. A commit that is on its way to another
/// node has another leader's fence.
#[derive(Default)]
pub(crate) struct Tasks(Mutex<Streams>);

#[derive(Default)]
struct Streams {
    /// A tenant can end only the streams of its own certificate's subject.
    by_task: HashMap<(Option<String>, u64), Vec<Breaker>>,
    /// How many more may open before those that have gone are forgotten.
    until_sweep: usize,
}

impl Tasks {
    /// A new stream of `who`.
    pub fn open(&self, who: &Who, task: Option<Task>) -> Unbound {
        let stream = Unbound::default();
        if let Some(Task { id, takes_over }) = task {
            let mut streams = self.0.lock();
            streams.sweep();
            let earlier = streams.by_task.entry((who.tenant().map(str::to_owned), id)).or_default();
            if takes_over {
                earlier.drain(..).for_each(Breaker::trip);
            }
            earlier.push(stream.breaker());
        }
        stream
    }
}

impl Streams {
    fn sweep(&mut self) {
        self.until_sweep = self.until_sweep.checked_sub(1).unwrap_or_else(|| {
            self.by_task.retain(|_, streams| {
                streams.retain(|it| !it.is_spent());
                !streams.is_empty()
            });
            self.by_task.values().map(Vec::len).sum()
        });
    }
}
