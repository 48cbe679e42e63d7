# Remembering commits, in bounded space

## The problem

A retry must return its original receipt, *refused* must be final, and a request delayed in the network
must not apply after its retry was answered. At 25,000 commits a second, and with a new client for each
`shardroot put`, the store cannot remember everything, and an empty commit or a conflict may write nothing.

## Options

These were compared on paper. The sizes are arithmetic, not measurements.

| Where receipts live | Trouble |
|---|---|
| In the commit log's history, found by search | A replica built from an image has no history, and may then lead. `--history 0` would break retries |
| The last 262,144 commits, by `seq` | Ten seconds at full load, so a client cut off for a minute loses its answers. With one commit to a batch, 12 MB in each checkpoint |
| For each client, until it says they are settled | Chosen. A client that settles costs only what it has in flight, for as long as it is away |

Clients lie in 256 copy-on-write pages of the manifest. Limits drop the longest silent first.

## Forgetting safely

A store that drops a client cannot tell its retry from a new client's first commit. Running it may apply
it twice; answering *unknown* to every stranger shuts new clients out. So an attempt may carry `since`, a
`seq` that it knew of before it was first sent. If no dropped client saved anything after that, the commit
is new. Clients that send `since` have their own limit, so that passing processes never push out a
long-lived name such as `api-7`, which cannot send one when a file is replayed.

That left the names without `since`. In the first release, once one of them had been dropped, every new one was answered
*unknown* for good: a program that names a client for each user stopped after 131,072 users. Nothing in such a request tells a
first attempt from a retry, so exactly-once needs some record of every name.

| What stays of a dropped name | Trouble |
|---|---|
| A Bloom filter of fixed size | Fills up, and then shuts new names out again, only later |
| A key in a hidden shard | A disk read for each new name, and a change to the roots |
| A 64-bit hash and its highest number | Chosen. 16 bytes of memory for each name ever dropped, so new names stop at a quarter of the budget (201) |

The project's own clients send `since`, and leave no trace.

## Deciding once

Conflicts and refusals are not on disk, so they are kept in memory, and a *fence* that changes with each
run and each term stands in for them afterward. The order stage needs only each client's highest number.
Any number at or below it is not judged at all: it waits with the batch, and is looked up once everything
before it is saved. That one rule covers a retry of a commit that is still in flight, a retry across a
rollback, and a full queue, which must not say *refused* to a commit whose first attempt was saved.

The price is that an identity is spent by a conflict or a refusal. We first expected users to resend a
refused commit under the same number, but then a delayed copy of the first attempt could not be told from
it, and *refused* would not be final.

A new leader orders nothing until what it inherited is saved. That costs one round trip in each term, and
spares the order stage from looking through unsaved records of other terms.

## Another commit under a used identity

It got the first commit's receipt and was dropped, so a program that started its numbers again lost data and was told
*saved*. Keeping whole commits to compare would undo the bound on space. Each receipt has an 8-byte digest in their place,
which travels wherever the receipt does, and conflicts and refusals have one in memory. It guards against mistakes and not
against a search for collisions, so it is XXH3 over the strings where they lie.

A second reading followed it through a restart, a change of leader, a fetch and a restore, and found no way round it. One
test had itself sent another commit under a used identity. It now checks both the retry and the error. Receipts of format 1
have no digest, so a commit under one is *unknown*.

## One fence for each commit

A commit that changes nothing may write nothing, so a crash erases that it was ever judged. Its repeat then ran (137), and so did a commit that a client had shut out (374).
Each patch had the next record list more numbers, and more surely. The store came to guess from a name's shape which listings could wait and which must not, and the guesses were bugs (395, 545, 546).

| Option | Trouble |
|---|---|
| List used numbers in the next record | There may be no next record. Kept only for identities with no `born` |
| Carry them on heartbeats and votes | Built for 137. A thousand clients cost a partition its leader |
| Flags for "a client made this" and "this is a stand-in" | Ends the guessing, and none of the three older bugs. Not built |
| `born`, fixed at the first attempt | Every failover would refuse the commits in flight |
| `born`, moved with each attempt of one call, and fixed once the identity is handed out | Chosen |

Under any fence but its `born`, a commit is only looked up. So what the store knows only in memory has to last only as long as the fence, which memory does.

We first expected to need a flag beside it, since a conflict in flight at a failover is better judged again than refused, and that was what the put-off listing gave. But an identity with `born`
needs no listing at all, so moving `born` does the same. A refusal for an old `born` spends the number in memory, or an attempt that is still on its way under the new fence could run after it.
It does so only where the commit would otherwise have run. Spending a forgotten client's number would make its higher ones look new.

It costs 9 bytes a commit on the wire, and saves a listing for each conflict of the project's clients. Speed was not measured. Both simulators have a storm in which unsaved commits are repeated under later fences.
