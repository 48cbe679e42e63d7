# Keeping a node's own work off replication's thread

## The problem

A node of up to 15 cores has one thread that drives Raft and serves its peers. Every task that the node started for itself ran there too: the mover, couriers, timers, rules, the catalogue's controller, and the answers to other partitions' calls.
Their work grows with a commit, a range or the cluster. When one step took longer than an election, the leader was replaced, and the next leader took the same step up (bug 1775).

## Options

| Option | Verdict |
|---|---|
| Hand each long step to a blocking thread | It was the state before: three steps had been found by their bugs, and moved. Nothing finds the fourth |
| A watchdog that times each poll | It only reports, and a test of it fails on a crowded machine |
| Callers' threads | A long step would hold up a share of the callers, and a node of one core has none |
| **A runtime of their own** | Taken. One line starts a task there, and a thread knows whether it is one of those |

## What runs where

- **Chores:** all that `Listener::serve` starts but the acceptors and the metrics' port, the page of metrics, and each call of the services `Pool`, `Groups`, `Feeds` and `Controller` that did not come on a caller's thread.
- **Replication's thread:** Raft, its links, gossip, and the sockets of peers, whose work for each poll is bounded. `Describe` stays, since its answer shows that this thread lives.
- A connection that a chore opens to a peer lives on replication's thread, since that asks the catalogue on the same one.

`Links::call` and `answer_call` assert that they are on a chore's thread or a caller's. All of the pool's work passes one of them.

## What is left

- Chores share their threads, so a long step still delays the same node's letters and timers. `Fleet::aside` remains for that.
- A node of one core has no threads for callers, and serves their commits on replication's. So does any node for a caller that has a node's certificate.
