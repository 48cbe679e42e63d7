# `cluster status` for a thousand nodes

## The problem

The target is 2 s. On 999 machines the command took 1.6 s at rest and 2.9 s during faults, from a one-core machine
that also ran a node and its load. We blamed the second that dead nodes cost, and the busy machine.

That run had no TLS. With it, on one core of a machine with 999 local nodes, the command took 2.1 to 2.4 s **and
called 742 to 774 healthy nodes down**. It opened every connection at once and gave each a second, but its own side
of the handshakes took 2.3 s of CPU. So the nodes timed out in its queue. Beside three busy loops it did the same
without TLS, to as many as 68 nodes.

## What we tried

999 nodes on 8 cores, with TLS. The command is pinned to a core that has no node, beside one busy loop. Three runs.

| | CPU, s | All up, s | 50 dead and 50 hung, s | Healthy nodes called down |
|---|---|---|---|---|
| As it was | 1.6–1.9 | 3.6–3.8 | 3.3–3.5 | 730–860 |
| Time out only when idle | 2.2–2.5 | | 4.5–5.0 | 200–270 |
| And P-256 certificates | 1.1–1.3 | 2.3–2.6 | 2.8–2.9 | 0; about 350 beside three loops |
| And no limits of the channel's own | 1.1–1.5 | 2.2–3.1 | 2.8–3.1 | 0, also beside three loops |

The rest was measured with `cargo bench -p shardroot --bench cluster -- fleet 999 tls`, which is harsher: the core
also runs its share of the nodes, and in the second column one partition takes 25,000 commits/s.

| | All up, s | A tenth down, under load, s |
|---|---|---|
| The last row above | 2.8–3.1 | 5.8–9.1 |
| And X25519 | 1.3–1.4 | 1.6–2.3 |
| The same without TLS | 1.0–1.6 | 1.3–2.4 |
| **And relays** | 0.38–0.43 | 1.5–1.8 |
| The same without TLS | 0.32–0.37 | 1.5 |

- **A timeout needs idleness.** A call fails once its limit has passed and the runtime has been idle for half of
  that. If the command had nothing to do, the wait was the node's. The channel's 2 s limit on connecting then fired
  in the same false way, so short calls go without it.
- **Most of the CPU went to P-384**, which *ring* has no assembly for. We had chosen it nowhere: it is the
  default of the certificate library, and rustls's first choice for the key exchange. Putting X25519 first in the
  list changed nothing, because a server ranks the groups by itself. Clients now offer nothing else.
- **Relays.** Even without TLS a thousand connections cost 0.2 s of CPU, which a starved core makes 2 s. So one
  random node of every ten partitions asks the others, and the command makes 34 connections. Whoever is not heard
  from in 0.4 s is asked directly. A dead or slow relay therefore costs time and never a wrong answer, and the floor
  with a hung node is 1.4 s, up from 1.0. The direct design is this one with `is_large` false.

We first rejected relays, because they put handshakes on threads that carry commits. A relay makes 30, which we
estimate at 10 ms of CPU, and one node in 30 is a relay for any one run of the command. We did not measure what that
does to its partition's p99.

With P-384 certificates and all 999 nodes on 8 cores, the relays miss their 0.4 s and every node is asked twice. The
answer is right, after 5.5 to 6.4 s. Relays on machines of their own would have time, but we did not run that.

Not built: asking only leaders, who know nothing of their followers' disks; and health by gossip, which is stale
and gives each node work in proportion to the fleet.

## A test that failed once on busy cores

`a_large_cluster_is_surveyed_through_relays_and_dead_ones_hide_nothing` pauses a node, and at once requires that a relay does not hear
from it. Sixty runs on four crowded cores all passed, so we looked for a race instead. `kill` only queues `SIGSTOP` for one thread, and the
others run on until that one gets a core. On a machine with a load of 40, a node answered a request sent 1 ms after the signal in 2 of
300 tries, and in 0 of 300 once we waited for the stop. The tests' `signal` now waits for every thread. The failed run's output was not
kept, so this is the likely cause and not a proven one.
