# Letters between groups, limited certificates, and appended keys

Three things that an application had to build for itself. The options were reasoned through, and only the chosen ones were built. None was timed.

## Letters

The example spent most of its lines on routing and a relay, and five reproductions were of bugs there. They now run on a pool. The protocol is the model's `Send`.

| Question | Chosen | Not chosen |
|---|---|---|
| How a leader learns of a letter | From the commit, once that has its outcome. It searches a copy when it begins to serve it, with two seeks a group | An index in shard 0: each send would make all reads check their deeds again. Tailing history: every pool would decode every batch |
| Outboxes | One for each receiver | One for the sender: a receiver that is down would hold up all others |
| Marks | One for each sender and revival | One for each sender. After a lost catalogue a revival's `seq`s may be lower, and its letters would count as delivered |
| Telling a letter's conflict from a rival courier's | Set it aside under the same condition, which fails if the mark has moved | Reading the message of the conflict |
| Rate | One commit for each letter, 256 outboxes at once | Several in a commit: most append to one prefix, which a commit may do once |

So one pair gets a letter for each commit's wait, and a faster sender's outbox grows. Sending them on one ordered stream is untried, and no metric shows a backlog.

## Certificates

| Question | Chosen | Not chosen |
|---|---|---|
| Where the groups are named | Alternative names, each with its role | A unit beside `OU=write`: units are short text, and a misspelled one would leave full access |
| Where it is checked | One gate before all services, on the encoded messages, with a list of calls | In each handler: a new call would be open until someone thought of it |

**A wrong guess (717).** A commit with only an identity seemed harmless, and clients need it to spend a number. But a reader's certificate could so use up a
writer's numbers, in any store. It now needs a grant to write, and a pooled partition. Tying names to groups would end the rest, and multiply the table of clients.

## Appended keys

An append's number is its commit's `seq` [unless keys were loaded](../commits/append.md). A retry needs the exceptions from the table of receipts, which has up to 524,288.

| Option | |
|---|---|
| A list of keys or numbers | A commit may have 100,000 appends, so neither the table nor a record would be bounded, and `Receipt` would no longer be `Copy` |
| Look the commit up in history | That may be gone, or in another store |
| One number for all of a commit's appends | It changes keys that programs work out today |
| **One exception, or else *unknown*** | Chosen: 16 bytes a receipt in memory, and usually one in the log |

## Speed

[The figures](../../docs/performance.md#groups) show one gap. A pair's letters go at about 170 a second, which is no more than one caller sends by waiting for each receipt. With five such callers, the median letter waited 6 to 11 s in a run of 5.
A courier could send a round's commits together, each on the condition that the mark is the letter's before it, and then deliver one by one what that left. It was not built, since single calls may pass each other on their way.

## Many at a time

One sender's letters went at one for each replicated commit, since each waited for the last: 110 to 530 a second.

**Chosen.** A round sends up to 512 at once. Each is still its own commit, conditional on the mark that the one before leaves, so any order of arrival is safe and a failure stops all behind it. After one fails, the round goes on with one letter and doubles.
The node joins the calls that its couriers make to one store, which also serves many pairs of groups with a letter each. A node of 0.5.0 gets them one by one.

**Not chosen.** One commit for a whole round: a commit may append to each prefix only once, and one bad letter would fail the rest.

**What it gained.** At first only the calls of one turn were joined. On four cores of a machine with a load over 100, `testing/stress/letters.py` then gave 4,048 a second from one sender, 4,758 among 30 groups, and 1,033 to 1,398 among 1,000. The network threads took 72% of the CPU, with no hot spot. So a call now also waits for the last to its store, and goes with all that came meanwhile. That step was not timed by itself. [The manual](../../docs/performance.md#groups) has both together on a quiet machine.
Among 1,000 groups nearly every letter has an outbox of its own, and so costs three commits and three reads.
