# Sharing a node among those who commit

## The problem

A node took commits first come, first served, up to 64 MiB. One flood kept that queue full, so a polite caller waited for all of it: 200 ms at the median.
Whatever the store has taken is in one log, ahead of every later commit. So a flood has to wait outside.

## Options

| Option | Result |
|---|---|
| A rate for each caller, cut when a light one suffers | Not built. It leaves the store idle after each hiccup, and at a flood's start the queue fills before any rate is known |
| A small fixed queue | Not built. What suits 1 ms syncs lets a disk with 50 ms save a twentieth as much |
| A window for each caller, and no line | Not built. Each may always send one message, so 64 connections still queue 20,000 commits |
| **One window that follows the waits, and fair queueing before it** | Chosen. The store never idles while work waits, and a caller within its part never waits in line |
| Refusing a stream's messages | Not built. Loaders were promised push-back, a commit with an identity could only be called *unknown*, and reading what is refused takes the core that is short. Single commits are refused |

The queue is short only while a light caller is about, since short queues make small batches.

## Figures

Three copies with two pinned cores each, on a memory file system, with 1 ms syncs and `--memory 512MiB`. The polite caller sends the customer load at 2,000 commits/s, and
alone has a p99 of 9 ms. Single runs of 8 to 12 s, on a busy machine, in ms.

| Flood | Polite p50, p99 before | After | Its p99 in the usual second | The flood's commits/s before, after |
|---|---|---|---|---|
| 60,000 commits in flight on 2 connections | 201, 375 | 11, 76 | 17 to 23 | 134,000, 90,000 |
| The same on 64 | | 15, 117 | 21 to 36 | 73,000 after |
| 250,000 offered a second, and shed | | 11, 93 | 19 to 22 | 83,000 after |
| 8 MiB values, pipelined | | 7, 55 | 40 to 53 | 13 after |
| 450,000 reads a second | 3, 7 | 3, 9 | 5 to 13 | |

With no polite caller, the last build's flood gets 117,000, so the short queue and that caller's own work cost it 23%. Other changes lie between the two builds.
The leader's memory under the first flood fell from 574 to 464 MiB. Reads needed no share to spare commits.

**The aim was a p99 of 30 ms, and at first only the usual second reached it.** Once or more in each run the store answered nothing for 100 to 150 ms, with 2 MB queued.
A profile shows the commit threads idle while a checkpoint thread allocates a file's pages. And one 8 MiB value takes about 40 ms to pass through the log. Only
sending it to the followers before it is ordered would get it out of the way.

## What went wrong first

- **Judging a spell by its quickest answer,** as CoDel does. An invalid commit is answered at once, and would have held the window open.
- **Growing by the whole ratio.** The first work to enter a wider window meets the old queue, so it grew twice. With that and a queue of 8 ms, the usual p99 was 28 to 44.
- **A share for each connection.** A flood on 64 left the polite caller a 65th, which was less than it asked for, and it waited for seconds. Sharing by host did
  not help on one machine. So the clients name their process in `user-agent`.
- **Serving only by the clock.** A stream has one message in line, so one with small messages got one in each round of 64. A caller's own answers now refill its part.

## Three later changes

Single runs of the same floods, in ms.

| Change | Before | After |
|---|---|---|
| A caller that was the last to be light, and no longer is, ends the short queue. Equal callers had paid for 2 s of it at their start | Not timed here | Beside 64 connections, polite p50 81 and p99 233. Only the flood's own connections had ever counted as light |
| A process is light beside another process, too | 81, 233 | 11, 21 |
| A stream's next large message is not read while its last is in the store | p99 52 | 44 and 51, so it may be noise |
| The C library keeps 256 MiB of freed blocks, to spare large values their page faults. Not taken: the memory bound has no room for it | p99 52 | 41 |

With the first three, five runs beside the flood on 2 connections gave a polite p99 of 23, 18, 16, 17 and 22. Two earlier ones gave 29 and 62.
A large value is copied, hashed or checksummed about ten times between its caller and a follower's disk, and no function has over 6% of the profile.

## Groups

A *hog* is a group that asks for a quarter of a crowded node for a second, beside far lighter ones. Groups are counted only while work waits, so an uncrowded node decodes nothing twice.

| Option | Result |
|---|---|
| A line for each group | Not built. A stream's identities rise across its groups, so its commits cannot pass one another |
| A stream for each heavy group | Not built. Only our own clients would do it, and a group must first drain to change streams |
| A message that is mostly a hog's waits as one process, whoever sent it | Chosen. It does nothing for light groups on the same stream |
| Refusing the hog's commits on such a stream | Chosen, with the next. The store gives the refusal, so a saved commit's retry still gets its receipt |
| The client then refuses that group itself, for 5 ms | Chosen. A refusal costs the node's network thread as much as a commit, so alone it only wasted the node |

A pool of one partition, as above, for 10 s. One run each. The light groups number 500.

| Flood | Build | The light groups' p99 from the third second on, ms | Their commits refused | The hog's commits/s |
|---|---|---|---|---|
| 230,000/s from 16 processes, beside one with 8,000/s of light groups | Before | 115 to 157 | None | 230,000 |
| | After | 21 to 39, and once 131 | None | 120,000 |
| 252,000/s from 4 processes, which also send 2,000/s of light groups | Before | 266 to 1,455 | 17% | 200,000 |
| | The node refuses | 281 to 1,464 | 17% | 68,000 |
| | The client too | 29 to 64 | None | 86,000 |

The hog's rates are scaled from one or two of its processes. It pays dearly, for the short queue and for its refusals. In a flood's first two seconds the light groups still wait up to 390 ms.

The first try saw a crowd only in the line, and so saw none: the network thread was full before the long window was. A queue in the store now counts too.
The second left hogs half of the window, and in the simulation a stream then never caught up.

## Telling a busy leader from a slow disk

Floods made sound leaders hand over, since their syncs ended 10 ms after their followers'. A leader simply has more to do. It now gives way for that only if the syncs
themselves are slow. The server measures them, since the simulation's slow disk is a late job, which looks just like a busy core. Ten minutes at the peak on one core a node had no handover.

## `top`

Counters that always run would sit in the commit path, and need a table of callers. A node counts only while it is asked to, and otherwise pays one load of a flag for
each message. It then decodes one message in 16 a second time. Under the customer load at 25,000 commits/s, 75 pairs of half seconds ran with and without counting, in random order.
The median pair cost the leader 0.7% more CPU, and the followers −0.2% and 0.8%. The 95% intervals of those medians end at 1.5, 1.6 and 1.9%. Two earlier runs had compared the means of fewer, longer spells, and gave 0.3 to 7%.
leader 0.3% more CPU, and the followers 0.9% and 5%. An earlier run of fewer, longer spells showed 7% on all three. The machine was busy, and a profile puts its own functions under 1%.

## Left as it is

The figures above are from before the window's least size was [raised to 2 MiB](../figures/thirty-machines.md#a-light-caller-starved-the-load), which doubled a polite caller's wait.

A stream with its caller's own identities is never refused, since the store ends a stream at the first other name behind a refusal. Reads are not shared by cost. A message is never split, so one of 100,000 small commits holds others up as a large value does.
A caller that commits less often than every 2 s can meet a queue of 100 ms. Bug 198 is unchanged, since streams are still pushed back.

## Neighbours on one client

A node cannot let a commit pass what is ahead of it in one stream, and it refuses only a flood of small commits. So the client now holds a flooding group's commits back while other groups commit, with 2 MiB under way or one larger commit.
A stream for each heavy group would need the group to drain first, and an *unknown* commit to be shut out across streams. 256 KiB was weighed too, but by arithmetic one busy channel at 25,000 commits/s has more than that under way.

`cargo bench -p shardroot --bench neighbours` has 100 polite groups send 1,000 commits/s. These are their p99s in ms, from one run of 6 s each. Before, the copies had three shared cores. After, they had six on a quiet machine. So compare the two columns of one build.

| Flood | Before: another process | The same client | After: another process | The same client |
|---|---|---|---|---|
| None | 9 | 7 | 9 | 8 |
| Values of 250 bytes | 26 | 200 | 9 | 39 |
| Of 64 KiB | 223 | 229 | 124 | 152 |
| 50,000 keys | 52 | 162 | 18 | 42 |
| 32 MB | 215 | 1,004 | 153 | 201 |

**Only two of the eight meet 30 ms.** A commit of 32 MB holds the one log for over 100 ms, so only a design that sends its values ahead of their place in the order could meet it. Beside 64 KiB the median is 14 to 18 ms, and the tail was not traced.

## The client paces, so the node need not refuse

The node's refusal of a hog came before the client's pacing. Together they refused a caller that only kept 200 commits in flight ([1863](../bugs/1863-fixed-number-in-flight-is-refused-beside-light-groups.md)).

| Option | Verdict |
|---|---|
| Send a refused commit again | Not built. Later commits of its group may have run, so it would break their order |
| Shrink the group's room at a refusal | Not built. It finds the node's bound only by being refused, again and again |
| Always send `waits` | Chosen. Pacing bounds what a light group waits behind, and the client's queue bounds a flood |

These are the polite groups' p99s in ms from `neighbours`, two runs of 4 s each. It was a debug build on four cores of a crowded machine, so they show only that there is no large loss.

| Flood on the same client | The node refuses | `waits` |
|---|---|---|
| Values of 250 bytes | 154, 113 | 81, 82 |
| Of 64 KiB | 75, 52 | 69, 111 |

Not measured: one hog that floods through many processes, each with light groups. Each has 2 MiB of it under way, and all those share one turn, so their light groups' waits should grow with their number. Nodes still refuse the hogs of other gRPC callers.
