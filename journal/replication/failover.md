# Replacing a lost leader sooner

## The problem

Every loss of a leader cost an election timeout of 500 ms, and up to 75 ms more for a follower's turn. That held even when the leader's process had died,
and its kernel had closed every connection at once.

## Options

| Question | Chosen | Why not the other |
|---|---|---|
| Which close is evidence | The last link from that address | A live leader drops its link for entries when it dials again, to both followers at once on a slow network |
| What the evidence does | It only ends the follower's loyalty. The poll still needs a quorum | An election on one node's word would let one bad cable depose a leader |
| How long a silence | Twice the longest gap of the last minute, and 50 ms: from 250 to 500 ms | A fixed 250 ms is under two heartbeats and one retransmission. Faster heartbeats cost every idle partition |
| Who goes first | Turns of 2 ms. One that is polled by a shorter log polls at once, and one that grants a poll waits 50 ms | Turns of 50 ms were most of the wait. With short ones alone, a poll that came before the other had seen the close was lost for 100 ms |

A follower's own stalls do not count as gaps. It now looks up 125 ms after a heartbeat, not 300, since it could not otherwise tell a pause of all three from its leader's silence.

The model has no timers, and already lets any node bid at any time, so it needed no change. In the storms a kill now closes connections, through the
same lossy network, and a power loss does not. After one blow in four, a live leader's connections are reset.

## Figures

Three copies with two pinned cores each, on a memory file system, with 1 ms syncs, under the customer load at 25,000 commits/s. Each run's longest wait for a commit, in ms, on a busy machine.

| Fault | Before | After |
|---|---|---|
| The leader is killed | 782, 762, 918, 918, 987 | 123, 264, 182, 202, 217; on an earlier base, 38, 88, 116 |
| It is paused | 799, 791, 1,036 | 362, 418, 412, 432, 356 |
| `drain` | | 23, 41, 125, 38, 30 |
| `drain` and a restart of all three, 3 s apart | | 229, 383 |

The election takes 5 ms. A killed process took 30 to 70 ms to be gone, since the kernel frees its memory before it closes its sockets. Most of the rest is a cold
heir: each run's leader had restarted seconds before, and first had to load and index its shards' logs. Before logs were [warmed](../storage/restart.md), the last row was 410 and 975.
Warming the short logs too gave 144, 344 and 565, so it was left.

Ten minutes of each of these brought no election and no handover:

- The peak of the `queue` load, on one core a node.
- A quota, made with signals: each node runs for 20 ms in 100, and one time in 50 in 200.
- Links of 15 to 35 ms each way that lose 3% of their packets, through TUN devices, half of the time nearly idle.

## A warm heir

A follower that nobody reads neither loads its short logs nor indexes any. So even one that has run for days is cold, and preferring the oldest would not do. Keeping
every follower warm would cost each commit. Instead a drain has the followers that stay load and index all their logs, and waits for that, for up to 20 s. It is a request of its own, before the handover, so no rule of elections changed.

In the same step, a held `Locate` stopped reporting an election's first 100 ms. Each such answer had sent its caller into a pause of up to 16 ms. The two were not timed apart.

The longest waits through a `drain` and a restart of all three, 3 s apart, in the setting above. Each pair is two runs on one store, and the second has twice the data.

| Reads go to | Commits before | After | Reads before | After |
|---|---|---|---|---|
| The followers | 89, 61; 50, 108 | 26, 41 | 257, 295; 151, 864 | 32, 37 |
| The leader | 110, 161 | 28, 40 | 627, 1,036 | 27, 26 |

The three drains took 2 to 7 s longer in all. Four more runs of that build gave 27, 107, 26 and 30.

These are of `16cd1123`, at a load average near 100, with reads going to the followers. Runs follow one another on one store, so an heir may have restarted 3 s before.

| Fault | Longest wait of a commit, ms | Of a read |
|---|---|---|
| The leader is killed | 72, 97, 252, 104, 125 | 35, 67, 214, 142, 299 |
| It is paused | 336, 340, 328, 334, 373 | 268 to 285 |
| `drain` and a restart of all three | 63, 220, 100, 153, 116; ten minutes later 143, 21, 41, 46 | 24 to 754 |

So 30 ms is not reached. The 143 came before any drain. In the one handover that was looked at, 7 ms passed from its start until the heir served. The long waits were not traced.


## A crowd of clients

10,000 clients each asked the leader for the members once a second, which took 40% of a core. A node now tells them to wait a millisecond for each of its
connections. And a search that a member is holding asks a dead address at doubling gaps, not every 16 ms. With 5,000 commits/s among them, and faster elections, one run each:

| Fault | The crowd's median wait, second by second, in ms | Longest |
|---|---|---|
| Kill and restart, without these two changes | 3, 729, 1,024, 412, 3 | 1,548 at p99 |
| With them | 3, 7, 15, 3 | 229 |
| `drain` and restart | 3, 13, 4, 3 | 171 |
| A pause, without them | 3, 124, 108, 3 | 377 |

With the two changes and the old elections, more clients are waiting when the leader comes. After a kill, a polite client's median was back to 3 ms in the fourth second. After a pause, the crowd's was
back in the third, and rose to 578 ms once more in the fifth, when the pings to the paused node ran out. The clients' five cores were full in both.

With a warm heir, the crowd is still not always back in 2 s. These are the seconds in which its median or a polite client's was over 10 ms, in single runs of three builds up to `16cd1123`:

| The clients' cores | Kill and restart | Pause | `drain` and restart |
|---|---|---|---|
| Five | 3 or 4, none, 3, 3 | 2, 2 | None |
| Four | Over 8 | It never came back, and had been behind before the pause | Over 8 |

One of the kills brought a second election. The clients' cores and the new leader's network thread are full of new connections. The last row was not traced: its cores were not full.
Left to try: a search that one member is holding need not connect to the others at once.

## The storms

A seed runs six storms. The profile is flat, with no function above 6%, so only the build helped. Each figure is from 24 seeds.

| Build | Seconds a seed |
|---|---|
| Release, with debug assertions | 1.49 |
| Without them, with mimalloc and `-Ctarget-cpu=native` | 1.08 |
| With overflow checks, `panic=unwind`, fat LTO, and a profile of 24 seeds (`-Cprofile-use`) | 0.73 |

That is still 20 core-hours for 100,000, so they ran in two parts, each with this change.

| Seeds | Base | Failed |
|---|---|---|
| 3,000,000 to 3,027,699, and 3,028,100 to 3,076,399: 76,000 | b93dcec1 | 5 |
| 3,027,700 to 3,028,099, and 3,076,400 to 3,099,999: 24,000 | a93f1730 | 0 |

Seed 3006725 found [bug 655](../bugs/655-the-only-node-that-can-win-does-not-ask-to-be-confirmed.md), which is older than this change. In seed 3014054 the storm itself tried to damage a twin that a failed checkpoint had never written.
Seeds 3029144 and 3068555 failed with the first one's message and 3029364 with the second's, and were not traced. All five pass on the second base, which has both fixes.
About 2,400 seeds of the second part had also run on the first base, where 3076465 failed with the second message. The warm-up came after both parts, and no storm asks for one.
