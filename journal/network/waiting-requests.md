# Requests that wait for a partition

## The problem

A stress test of 0.5.0 found two ways in which a short fault froze a client of a pool. Both were in its router.

1. **One dead partition held up the healthy ones** ([1370](../bugs/1370-dead-partition-freezes-the-client.md)). All waiting requests were in one map. Each read that came back
   from a dead way, each answer of any partition, and each request that ran out of time rebuilt that map under the router's lock. The seeker also walked it every 5 ms.
2. **Shed reads stopped commits** ([1371](../bugs/1371-shed-reads-stop-commits.md)). The router took any `Unavailable` as a sign that the range had moved, even the client's own "overloaded".
   So commits waited for a new way, and each further shed read paid the first cost.

## The options

| Option | Longest wait at the healthy partition, with 4,000 and 8,000 requests/s to the dead one |
|---|---|
| 0.5.0, in the stress test | 2,910 and 16,770 ms |
| Nine lines: skip the rebuild when it can free nothing, and test the error's first word | 47 and 349 ms, in that test. The seeker's walk remained |
| 0.5.0, in turn with the next row | 1,073 and 10,839 ms. With 2,000/s to a paused partition, 1,889 |
| **A queue for each range,** with indexes by age, position and client name | 4 and 4 ms, and 3 beside the paused one. The control had 3 to 4 |

The last two rows are single runs of `testing/stress/dead_partition.py`, on four cores of a machine that was busy with builds.
In `shed_reads.py` the pool's commits had a p99 of 565 ms, against 406 in a plain partition. With 0.5.0 that percentile fell on a failure.

## The choice

A range is the positions of one way. It outlives that way, so its requests stay in one queue until a new way takes some of them. No step looks at a request that it does not
send, move or fail. The seeker finds the ranges that have no way by skipping from interval to interval. Its pauses now grow with a range's wait, where each new group had started them anew.

The bound on waiting bytes is each range's own. The one sum for all never fell while any request waited, so in the end a dead partition made a healthy range refuse requests during its next move.

Overload has an error of its own, `Overloaded`. In Rust that is a new variant, which a program that matches `Unavailable` must add. Testing a message's first word would have broken nobody,
but callers could not have told "slow down" from "nobody answers" either. In Python and TypeScript it is a subclass.

A commit under a caller's own name still waits for that name's earlier commits in a dead range, since its numbers must rise. Later requests to its range wait behind it.
