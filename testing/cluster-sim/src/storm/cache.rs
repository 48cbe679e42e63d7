//! Faults that make a node's page cache differ from its medium.
//!
//! Most strike a follower that is catching up. It then writes many records at once, and its leader
//! has already returned them, so nothing about them suggests that this disk may lack them.

use parking_lot::Mutex;
use shardroot_sim::{Call, CallKind, Fault, Rng};

use super::{Blow, Storm};
use crate::ms;

/// The blows that a storm on the cache always has.
pub(super) const BLOWS: [(&str, Blow); 8] = [
    ("failed syncs of a lagging node", Storm::lag_and_fail),
    ("failed syncs of a lagging node", Storm::lag_and_fail),
    ("kills of a lagging node", Storm::lag_and_kill),
    ("failed write-backs", Storm::fail_write_back),
    ("evictions", Storm::evict),
    ("failing disks during a start", Storm::failing_start),
    ("failing disks during a rollback", Storm::failing_rollback),
    ("power losses", Storm::power_loss),
];

impl Storm {
    /// Lets `node` fall behind, and then has `fault` decide its disk calls for a while.
    fn lag(
        &mut self,
        node: usize,
        fault: impl Fn(&Call, &mut Rng) -> Fault + Send + Sync + 'static,
    ) {
        self.cluster.network.isolate(node);
        let span = ms(self.cluster.rng.u64(100..450));
        self.cluster.run_for(span);
        self.cluster.network.rejoin(node);

        let dice = Mutex::new(self.cluster.rng.fork());
        let process = self.cluster.nodes[node].process.clone();
        process.set_hook(move |call| fault(call, &mut dice.lock()));
        self.later(move |cluster| {
            process.clear_hook();
            cluster.start(node);
        });
    }

    fn lag_and_fail(&mut self, node: usize) {
        let voiding_fails = self.cluster.rng.bool();
        self.lag(node, move |call, dice| match call.kind {
            CallKind::Sync if dice.bool() => [Fault::Fail, Fault::Torn(1)][dice.usize(..2)],
            CallKind::Punch if voiding_fails => Fault::Fail,
            _ => Fault::None,
        });
    }

    fn lag_and_kill(&mut self, node: usize) {
        self.lag(node, |call, dice| match call.kind {
            CallKind::Sync if dice.bool() => Fault::Kill,
            _ => Fault::None,
        });
    }

    fn fail_write_back(&mut self, node: usize) {
        for _ in 0..5 {
            self.cluster.nodes[node].machine.disk().fail_write_back();
            let span = ms(self.cluster.rng.u64(..40));
            self.cluster.run_for(span);
        }
    }

    fn evict(&mut self, node: usize) {
        self.cluster.nodes[node].machine.disk().evict();
    }
}
