# Idempotency keys

**Problem.** A caller of the gateway that gets no answer must be able to ask again, at any gateway. An identity does that, but needs rising numbers, a name for each sender and `born`, which is what made a Go client 182 lines long.

## Where a key lives

| Option | Why not, or why |
|---|---|
| In the gateway's memory | It dies with the gateway, and another knows nothing |
| As an identity: the key as a client's name, with number 1 | Each name leaves a trace in the table of clients for good, in memory. A commit with conditions would need `born` |
| **A hidden key of the group, with a timer** | It is on disk, moves with the group, and goes by itself. Chosen |

The *record* is an own key of the nameless group at the group's position, so an erasure spares it and nothing shows it. Its key is a hash, and its value is the commit's digest and which append ran ahead of the `seq`. Its version is the `seq`.
The record's key ends in `-`. As plain hex, one key in 12,000 would have ended in 20 digits, and been taken for an appended one.

The key travels as a new kind of condition, and not as a field, since 0.5.0 would ignore a field and apply the commit twice. It refuses an unknown condition, which was tried on its binary.

## What a conflict may say

The plan was that a commit that changes nothing stores no key. For a conflict that is wrong. A first try can sit in a paused gateway's socket while the second fails its condition. If the condition then comes to hold, the first applies, after its caller was told `conflict`.
Nothing tells that try from a later one, so there were three ways:

| Option | Result |
|---|---|
| Tell the conflict, and store nothing | The model finds the wrong verdict |
| Call every keyed conflict `unknown` | True, and conditions would be useless |
| **Record the conflict, and then tell it** | A conflict costs a second commit, and is final for its key. Chosen |

The record is a second, ordinary commit, on the condition that there is still none. If an earlier try has applied meanwhile, it meets that one's record, and the caller gets the receipt.
Writing it in the store's same step would save a round trip, but would save a root that no commit returns. The record has only the place of what failed, since it outlives an erasure.
A condition on a version that has passed can never hold again, and would need no record. That was left out, so that one rule covers all conflicts.

`refused` would need the same record, which would spend the key on a passing overload, and could seldom be written then. So a keyed commit is never refused.

## The age of a try

A record lasts a minute longer than the promise, and a try that is older than that may find none (bug 1727).

| Option | Why not, or why |
|---|---|
| A longer life | Any pause can be longer still |
| A deadline by the wall clock | Clocks that differ would stop every keyed commit, or none |
| A deadline on the partition's clock | Exact from the gateway on. But it needs a new field, a reading for each partition, and still cannot see how long a request sat unread |
| The kernel's time of a socket's last byte | A large request's rest arrives only after the pause, and looks new |
| **Each process bounds its own sockets** | No change of protocol, and only a process's own clocks. Chosen |

| A try waits | What ends it |
|---|---|
| In a gateway's socket or backlog | A gap of 10 s in the gateway's pulse. The check is on the request's own path, so it does not matter which task wakes first |
| In its client, for a leader | 30 s, checked as each attempt is put in a message |
| In a message that a paused gateway has yet to write | The node closes a silent caller's connection, after 40 to 50 s. One that it has let rest [carries no key](../bugs/1943-keyed-try-of-a-suspended-gateway-applies-late.md) |
| In a paused node's socket | The node closes a connection that it has not looked at for 35 s |

Any one of these is under the minute, and the longest pauses are caught by all. Two delays that each stay just under their bounds can sum to more, which matters only to a try that was sent in the last minute of the ten.
Nothing bounds the time before a try reaches a gateway's machine, since it carries no time.

## Letters

A repeat after a restore must not deliver its letter again (bug 1725). But a key may be used again after eleven minutes, and that commit's letter must come.

| A stub stops the letter if | Why not, or why |
|---|---|
| It is of another course, as for identities | A key that is used again after any election would debit, and never credit |
| It is of another revival | The same, after a restore that kept the first use |
| It is under eleven minutes old at the receiver | A delivery may be late by any time, on either side |
| The record lasts as long as a stub | A week of records, and no key could be used again |
| The two commits are close by the wall clock | A clock that is set back would lose a letter |
| **They are close by the range's clock, or the second is earlier** | That clock times the record. So the second can have run only if the first was undone. Chosen |

The time is known only when the commit is ordered, and an append takes no blanks. So the append only draws the id, and a put with blanks fills the letter in.

## A restore of one group

Keys must outlive `erase`, and must not outlive `erase` and `load` (bug 1726). Only `load` knows the moment, as its dump's `seq`.
A mark that turns later records into errors would do for one restore, and be wrong after two. To end all keys would apply earlier commits twice. So a node deletes just the later ones.
That was wrong after two as well, if the second went forward (bug 1882). Each deleted record now leaves the span of `seq`s in which it counted.

## What those three cost

CPU time for each append through a gateway to a lone node, in µs, with 32 callers. These are the medians of three runs of release builds, on four cores of a shared machine. The newer build has other fixes too.

| Commit | Gateway, 0.6.0 | Now | Node, 0.6.0 | Now |
|---|---|---|---|---|
| 100 bytes | 38 | 44 | 56 | 55 |
| With a key | 49 | 51 | 78 | 80 |
| 64 KiB, with a key | 222 | 197 | 518 | 527 |
| 100 bytes and a letter | 48 | 56 | 141 | 176 |

Runs of one build differed by up to a third, so only the last row shows anything: a lone node's letter has a stub. Keyed letters varied too much to give.

## Checks

- `groups-sim`'s `keyed` runs the real rules on a real store, for two gateways in all 416 orders. Each step is answered, lost or refused, while a third party changes the condition twice. With the conflict's record left out, it fails.
- `test_idempotency.py` forces the paused gateway's order on real processes, and repeats a commit through a crash, an election, a move and an erasure.
- `testing/gateway` is the storm.

**Left open.** Ten minutes count until a repeat reaches the node, with one more as slack.
