# A client that keeps order and applies each commit once

## The problem

A client has thousands of commits in flight when its leader dies, pauses or hands over. Each must apply once and in order, the
caller must never hear *refused* about one that applied, and commits must resume within 1 s (50 ms for a handover).

## Decisions

**Resend everything unanswered, in order, on a new stream.** Each commit carries the client's random name and its index. The
store drops retries, and never runs a number below the client's highest. One *unknown* ends the stream on the node too, so
nothing overtakes the commit that must be retried. Reads use the same pump with nothing added: they are safe to repeat.

**A silent leader is left only for a successor.** A timeout cannot tell a paused leader from a 32 MiB commit or a slow disk, and
one short enough for the 1 s target would abort good work under load. After 100 ms of silence the client keeps its stream open
and asks the other members who leads. It moves when one leads in a higher term. HTTP/2 pings (4 s) cover a dead connection to a
leader that is still in office.

Each address is polled on its own schedule, because one round over all members lasts as long as the paused one's timeout. The
first version polled every millisecond at first, and polled a lone node too, which has no successor: 10,000 clients of one slow
node would have swamped it. Polls now double from 2 to 16 ms.

**Only the store says *refused* about an identity.** A follower, a full queue or a stopping node answers *unknown*, since an
earlier attempt may have applied. The client says *refused* only for a commit that it named itself and never sent. The first
version got one case wrong: a unary commit whose header named another epoch was *invalid*, although it might be the retry of a
saved one. Writing the Python client showed it.

**Callers' own identities can break order through a conflict.** Commit A (client a) requires a key, and conflicts. Commit B
(client b) creates the key. Both answers are lost and the node restarts. A conflict leaves no trace, so the resent A now passes,
after B. With one client name the store refuses A as superseded; with two it cannot know. Options:

| Option | Cost |
|---|---|
| Record conflicts | Breaks the promise that a failed condition writes nothing |
| Wait at every change of client name | One commit per round trip for any trace with mixed identities |
| Wait only behind a commit that may change nothing (chosen) | Plain puts stay pipelined. Refusals are left to the store: see [review.md](../testing/review.md) |

**A commit with no operations and no conditions gets no identity.** It leaves no trace, so with one it would come back as
*superseded* after a failover. Without one it is safe to repeat.

## Measured

Three nodes on one 32-core machine with a load average near 90 from other work, 1 ms added per fsync, about 1,000 commits/s
through `shardroot apply`. The longest gap between answers, in four trials each:

| Fault on the leader | Gap |
|---|---|
| None | 9–15 ms |
| SIGTERM (handover) | 27–43 ms |
| SIGKILL | 531–545 ms |
| SIGSTOP | 537–557 ms |

All 29,925 commits were saved, once and in order. The last two rows are the election timeout.

To check the tests, five guards were removed together: the wait behind a conflict, "sent means unknown", the search for a
successor, the rollback check and the node's queue limit. The test written for each failed.

## Following the members

The client first asked who the members were only when it searched. The outside checker replaced both followers and then
killed the leader: the new nodes elected one at once, and every client dialled the three old addresses for good. A
membership version on each answer would not help an idle client, so each partition's route asks its leader once a second.
`fork` and `partition` had the same fault, since they started from the first addresses; they now also try the members last
heard of. The Python client already asked again every few seconds, except while it read a `watch`.
