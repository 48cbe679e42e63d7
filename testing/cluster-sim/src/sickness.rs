//! Machines that run, and run badly.

use std::time::Duration;

use shardroot_replication::{Cores, Input};

use crate::{Cluster, ms};

/// What may ail a node that still answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sickness {
    /// It is stopped for 200 ms in every 500.
    Pauses,
    /// Other programs take most of its cores.
    Starvation,
    /// They take half, and it waits for one some twelve times a second.
    Crowding,
    /// It waits as often, and nothing says why.
    Jitter,
    /// It is as slow as a starved one, but through its own work.
    Overload,
    /// Its disk stops for 380 ms of every second.
    Stalls,
    /// One packet in twenty is lost, and is sent again.
    Loss,
    /// Its peers reach it, and clients do not.
    Seclusion,
}

impl Sickness {
    /// Those that another leader would cure.
    pub const CURABLE: [Self; 5] =
        [Self::Pauses, Self::Starvation, Self::Stalls, Self::Loss, Self::Seclusion];
}

impl Cluster {
    /// Makes `node` sick for `span`.
    pub fn sicken(&mut self, node: usize, sickness: Sickness, span: Duration) {
        let end = self.world.now() + span;
        let cores = &mut self.nodes[node].cores;
        let busy = |crowding, is_full| Cores { is_busy: true, crowding, is_full, ..*cores };
        match sickness {
            Sickness::Starvation => *cores = busy(80, false),
            Sickness::Crowding => *cores = busy(50, false),
            Sickness::Overload => *cores = busy(0, true),
            Sickness::Loss => _ = self.network.lossy.insert(node, 5),
            Sickness::Seclusion => self.nodes[node].is_secluded = true,
            Sickness::Pauses | Sickness::Jitter | Sickness::Stalls => {}
        }
        self.suffer(node, sickness, end);
    }

    fn suffer(&mut self, node: usize, sickness: Sickness, end: Duration) {
        if self.world.now() >= end {
            self.network.lossy.remove(&node);
            let node = &mut self.nodes[node];
            node.cores = Cores { power: node.cores.power, ..Cores::default() };
            node.is_secluded = false;
            return;
        }
        let period = match sickness {
            Sickness::Pauses => self.stop_for(node, ms(200)) + ms(300),
            Sickness::Starvation | Sickness::Overload => {
                let wait = ms(self.rng.u64(5..40));
                self.stop_for(node, wait) + ms(5)
            }
            Sickness::Crowding | Sickness::Jitter => {
                let (wait, gap) = (ms(self.rng.u64(10..30)), ms(self.rng.u64(20..100)));
                self.stop_for(node, wait) + gap
            }
            Sickness::Stalls => self.stall_for(node, ms(380)) + ms(620),
            Sickness::Loss => end - self.world.now(),
            Sickness::Seclusion => {
                let (others, complaint) =
                    (0..self.nodes.len(), || Input::Complaint(node.to_string(), 0));
                others.filter(|&it| it != node).for_each(|it| self.deliver(it, complaint()));
                ms(450)
            }
        };
        self.agenda.after(period, move |cluster| cluster.suffer(node, sickness, end));
    }

    /// Pauses `node` for `span`, which it gives back.
    pub fn stop_for(&mut self, node: usize, span: Duration) -> Duration {
        if !self.nodes[node].paused {
            self.pause(node);
            self.agenda.after(span, move |cluster| cluster.resume(node));
        }
        span
    }

    /// The same for its disk, so only its jobs wait. It goes on taking messages.
    pub fn stall_for(&mut self, node: usize, span: Duration) -> Duration {
        self.nodes[node].is_stalling = true;
        self.agenda.after(span, move |cluster| {
            cluster.nodes[node].is_stalling = false;
            if !cluster.nodes[node].paused {
                cluster.nodes[node].process.resume();
            }
        });
        span
    }
}
