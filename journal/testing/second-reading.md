# A second reading of the changed tests

An author cannot judge whether a changed test is as strict as it was. So a model that wrote none of the code compared every test, simulator, planted bug and
script of `fced6d4f` with its form in `bcfa1a80`, and the manual's promises of `b93dcec1` likewise. [closing-losses](../figures/closing-losses.md) has the reading before.
It built nothing, and ran only the five scripts of the first row. It planted no bug, and did not review new tests.
[A later reading](#the-later-reading) goes on from there, and [the last](#the-last-reading) from that.

## Tests that got weaker

A row is repaired only where it says so. The later reader checked each repair in the code.

| Test | What is weaker | Repair |
|---|---|---|
| `stuck/hung-leader-stops-reads`, which CI runs, and `stuck/leader-with-hung-reads-keeps-leading` | **Unchanged, they passed emptily.** strace cannot hold a read in io_uring. In the first, the get took 5.2 s and the leader moved on `b93dcec1`; on `6d33d17a` it took 9 ms, with no traced call. `bad-sector-is-never-repaired`, `passing-read-error-ends-all-history` and `read-errors-in-turn-end-all-history` inject errors into gets in the same way | Done in `bcfa1a80`: all five forbid io_uring, and the first requires that the leader moved. The reader wrote that patch, and tried it on `0e4d9678`: the leader gives way in both, and all five hold |
| The same, after that repair | No script hangs or fails a read inside io_uring | Done: `stuck/read-that-hangs-in-io-uring` holds or fails it in a device. It needs FUSE, so CI does not run it. It gives no verdict if a thread made the read that hangs. With `fail` it shows the fault of 0.2.0 |
| `maintenance/forms.rs` | Bytes merged for each flushed had to be under 1.1, and now under 1.3 | In part: 1.1 holds again after nine of ten steps. In the last, the shard outgrows its first windows, which are merged again, and the limit is still 1.3. Only a change to the merges can bring that back |
| `maintenance/windows.rs` | One merge a byte was required at 800 flushes, and now at 400, since windows doubled. Nothing between 400 and 1,500 is tried | Done: it tries 800, with a limit of 2.1. The old limit of 1.1 there cannot come back, since the promise got weaker |
| `differential/trial.rs` | Plain `read` has 3 of 12 reads, from 7. `peek` and rings have the rest, and may decline every one unnoticed | Done, with a low bar: each way must answer one read in 500, and plain `read` has 7 of 16. `peek` had answered one in a hundred, and in one run none, so it is also asked for the last key put. A way that is always `Unavailable` is not counted |
| `load.rs`, `a_stalled_store_pushes_back_and_then_catches_up` | A stream had to get 64 to 80 MiB in, and now 3 to 20. The upper limit is stricter. A node's 64 MiB is left to `shares/tests.rs` | Done: a new test stalls a real node under twelve callers, bounds what it holds, and requires that every commit is saved |
| `flushes.rs`, `once_it_has_lost_its_vote…` | Its workload changed: the follower is cut off, since failed flushes no longer demote it. Its assertions stand. The new story beside it checks neither reads nor memory once the leader is lost | Assert both when 493 is fixed |
| `stuck/no-reads-beside-a-follower-with-failing-flushes` | It now kills the leader, so CI no longer ran the case that was fixed | Done: CI runs it with `follower` too |
| `store/tests/helper.rs`, `a_cut_that_takes_only_padding_loses_nothing` | It is newer than `fced6d4f`. It no longer asserts that the checkpoint fails, only that the commit outlives it. If the log is flushed first, the cut is not tried | Done: it asserts the failure, in the first try that had no flush and did put a part past the end |
| The storms and sweeps | They are unchanged, but a simulated disk has no helper process, so they no longer write logs as a busy node does | Simulate the helper's copy. Until then the two `helper.rs` test it, on real file systems |
| Limits on memory in `testing/promises` and the scripts | They read the node's process alone, and not its helper | Done: they add its anonymous memory and page tables. That is its present size, not its peak |

`old_logs/confirmed.rs` restores three stories that were gone at `fced6d4f`. Two are weaker than in 0.3.0: the true members must keep their commits, but need not lead again.

## Changed, and as strict

| Test | Why |
|---|---|
| `hang/tests.rs` | Its gate also holds the ring's reads |
| `failed-full-backup-keeps-its-room`, `full-place-cannot-be-pruned` | Each still fills its volume, and gives no verdict if it does not |
| `a_follower_whose_flushes_fail_falls_behind…` | It asserts ill health where it asserted the demotion, which was bug 493 |
| `a_read_thread_keeps_its_policy_to_itself`, deleted | Read threads no longer start the runtime's blocking threads |
| `batching.rs`, `forks.rs`, the Python finalizer's test | They follow the new design. The last cannot end unless its finalizer runs |
| The simulator's delays, and its count of received bytes | Syncs are as late as before, and the count still rises while bytes arrive |
| Two planted bugs | Each names a new test that must catch it |
| `pace.rs`, `progress.rs`, `crash_memory.rs`, `test_order.py`, `growing-node-steps-back-over-damage` | Stricter |

The large benchmark still fails at any wrong answer. Its templates now flush at 0.6 MB, and counted ids get no forced compaction, so earlier figures are of another shape.

## Promises that got weaker

`docs/concepts/guarantees.md` is unchanged. The fix of 582 let a short rollback across an upgrade go unseen, so `307afa5f` took that part back, and the bug is open again.

| Promise | Now | In the changelog |
|---|---|---|
| A single `Commit` is `overloaded` after 100 ms | At once, or within 1.1 s | Yes, with a step |
| The scrub reads 16 MiB/s | More, if a pass needs it. In Rust, `Scrub::rate` is an `Option` | Yes, with a step |
| `env::Pool`'s variants | It has `Sync` too | Yes |
| A slow follower costs the leader only a window of messages | While it catches up on a full link, the others are sent half as much for 10 s in 12 | Yes, with a step |
| A leader hands over when a sync is 500 ms late | 2 s, while its syncs are quick | The gain only |
| A byte is merged once, up to 1,000 flushes | Up to 500, and flushes are smaller. The sizing has 5 writes a byte, from 4 | No |
| Retention takes a tenth of a thread | Half, while it is behind | No |
| A client asks for the members once a second | Less often beyond 1,000 connections | Yes. It needs no step |
| A store is one process | A busy one has a helper | Yes, with a step |

## Switches that are off by default

| Switch | Its comment |
|---|---|
| `SHARDROOT_NO_HELPER`, `deploy/package --guided` | Has the gain, the reason, the occasion and the entry |
| `--groups` of `cluster up`, `init` and `add-partition` | Says what it does, but not why it is off, and names no entry. That is [moves](../groups/moves.md) |
| `--tls-crl` | It names a file, so it can have no default |

## Repaired since

The five scripts now forbid io_uring. A backup that cannot be proven to follow an earlier release's is refused again, so bug 582 is open. The changelog has the steps
for the scrub, `env::Pool`, overload and a full link, and `--groups` has its comment.

Of the seven rows in [closing-losses](../figures/closing-losses.md#tests-that-got-weaker), only `traffic.rs` has changed since. It counts both twins again, so it is stricter than it was,
though its 44 calls and 24 KiB are above 0.3.0's 40 and 16. That page says what has become of the other six.

## The later reading

Another model that wrote none of the code compared every changed test, simulator, model, planted bug and script of `bcfa1a80` with its form in `a3547f46`, and the manual of `a93f1730` likewise.
It built nothing, so it ran no Rust test and planted no bug. It ran the feed's model, and the example's five scripts on a debug build from just before `9bda7278`: all hold.
It looked for unchanged tests that now pass emptily only among elections, seeded storms and pools, and by reading.

### Weaker tests

| Test | What is weaker | Repair |
|---|---|---|
| `test_lanternpost.py` | **The tests of bugs 30, 136 and 220 were deleted, and CI ran none of their scripts.** A simulated storm of letters does cover restores. Bug 31's test no longer sets an age: it expires at an hour in a cluster that is seconds old. The entries of those four and of 74 named tests that were gone | Done in `c5ec2eee`: CI runs all five scripts, and the entries are corrected |
| `lose/relay-drops-mail-after-a-move` | **Its trigger was gone:** no message waited when the dumps were taken. The deleted test also required that such a message arrives. The reader stopped the receiver, sent one, and loaded both groups into a new pool. `dump` exited 0 with no warning, and only the sender had that message. Later ones arrived | In part, in `c5ec2eee`, which the reader did not run: `dump --addr` warns, and the script requires that. It then lets the message arrive before it dumps. No dump carries letters, each exits 0, and `--dir` and `--from` do not warn |
| `test_each_message_is_delivered_once…` | No two relays race in it, which is left to the storm, and it no longer checks that the outbox empties. It kills six leaders, from four, and moves the groups | None is needed |
| `storms.rs`, seed 494,586 | **Unchanged, it is no longer the storm that found bug 504.** Closes and resets draw from the network's generator, so every seed of `cluster-sim` now gives another run. The store's `image` tests still force that order | Done: a story in `healing.rs` takes its place. It forces an older image and an install that fails after its renames, and the planted `damage-under-an-older-image` takes the fix out |
| The other storms of `cluster-sim` | They have more kinds of fault. But no quick storm requires that a reset happened, and none asks for a warm-up, as every real `drain` and leader's stop now does | Done: over 10 quick storms must have a reset. A new kind, `stop_storm`, drains and stops nodes with a server's requests, so the old seeds are as they were |
| `a_recovered_catalogue_hears_from_every_store_first` | **It no longer catches the planted `no-census`,** the bug that it is named for. A new scripted race is named in its place | Done beside it, so its seeds are as they were: a new storm restores a partition together with a catalogue that knows of no move |
| 27 other older planted bugs that name a storm of either simulator | Their seeds give other runs too, CI only checks that they fit, and the journal records no new run of them | Done: all 91 bugs of the two simulators were [caught by every test that they name](../replication/replica-parts.md#the-long-runs) |
| `spread.rs`, `the_leader_takes_a_backlog…` | Followers that took 200 and 100 ms had to bring the leader in, and now 1,000 and 400 | Done: the leader stays out at 50 ms, and comes in 1 µs above |
| `upkeep.rs`, `an_erasure_takes_one_group…` | It is newer than `bcfa1a80`. Its purge had to succeed at once, and is now tried again after any failure | Done: any failure but `history` in `held_by` fails the test |

### As strict

| Test | Why |
|---|---|
| `unreadable.rs`, the log with a bad inode | It now picks a log whose name all copies have, which it had met by chance. Its assertions stand. A story of a bad log whose name the peers lack was added since |
| `interruptions.rs`, `slow.rs` | A backup makes one more call first, so each cuts one later, and asserts the same |
| `Feed` in `moves.py` | It models the new design, with the same bounds and checks. It fails without any one of its six rules |
| `governor/background.rs` | It asserts the new shares exactly |
| The example's other four scripts | They set the same scenes on a pool, and two no longer take a refusal for a fix |
| `groups.rs`, `test_auditor.py` | A group's rule is now valid, so the first sends an invalid pattern. The second makes its own commits, and the tour over TLS is in `test_grants.py` |
| `monitor.rs`, `test_dashboard.py` | They add a catalogue, for its metrics |
| `merge_memory.rs`, `deletes.rs`, `promise/memory-with-many-large-values` | Stricter |

The large benchmark's padded shard is now its last, so its earlier figures for rebuilds and backups do not compare.

### Weaker promises, and the changelog

`docs/concepts/guarantees.md` is unchanged.

| Promise | Now | In the changelog |
|---|---|---|
| The example runs on any node, has `tour` and `relay`, and shows an outbox between plain partitions | It needs a pool and has neither command. The manual no longer says how to relay exactly once, or what to do about mail that a restore has lost | Yes, with a step |
| The example's waiting mail survives `dump` and `load` | Letters stay behind, as the manual now says | No |
| A leader may be silent for 500 ms | 250 ms, and a reset of its connections to both followers deposes it at once | The gain only |
| `drain`, and a leader's SIGTERM, hand over at once | They first wait up to 20 s and 2 s | That `drain` warms up. No step for timeouts |
| An overload of reads leaves commits half the cores | One core of three or four | No. That promise was unreleased |
| Reads are shed after two seconds, and the leader helps once no follower is quick | After one, and only while both take over 50 ms | Yes, with no step |
| Background work gets a fixed share, which was a fifth | A tenth, on one or two cores. The manual gives no figure | No |
| A range moves only when it is told to | A pool balances itself by default | Yes. Pools are unreleased |
| History keeps to `--history`, and a purge ends it | A move's target keeps up to a tenth of its disk more, and its source fails a purge for ten seconds | It needs no step |

The new fields of `Commit`, `Receipt` and the `pb` messages have their steps, though the first two stand under "Added".

### New switches that are off by default

| Switch | Its comment |
|---|---|
| `--sealed` | Has the gain, the reason, the occasion and the entry |
| `waits` in `CommitBatch` | Has the gain and the occasion, but not why it is off, and no entry. That is [shares](../network/shares.md) |
| `--backup-key` | Says only what it does. It names a file, so it can have no default, but it names no entry |
| The large benchmark's `--observers` | Says only what it does |

## The last reading

A third model that wrote none of the product compared every changed test, simulator, planted bug, rig and script of `b15d5560` with its form in `a3547f46`.
It also compared the bodies of all Rust tests by name. One of 1,573 names is gone, and that test was renamed and widened. It ran no Rust test, and planted no bug.
For the ports to one [harness](harness.md), it read their author's runs on code from before each fix. Nobody else has read its own `testing/tenants`, or the repair in the first row.

### Weaker

| Test | What is weaker | Repair |
|---|---|---|
| `stuck/clock-that-was-ahead-drops-an-intermediate` | **Its port lost the pause after each shift of the clock,** which was left behind a `return`. So the node need not have read its files while the clock was ahead | Done. It holds |
| `a_full_disk_refuses_commits_and_all_else_goes_on` | The node is paused while another program fills its disk. Its assertions stand. It no longer tries a filler that takes the reserve, which the manual excepts. But `181bacc5`'s guarantees said that a *delete* gives the reserve up, and here no delete had come | None is needed for today's wording |
| `stuck/read-that-hangs-in-io-uring` | It is new, but CI no longer runs it, since it needs `/dev/fuse` | Run it with `--every-script`, and by hand with `fail` |
| The fleet rig's roots, in a pool | An observer may show any root while a pool is founded or a group moves, since those commits have no client of the rig's. Plain runs are judged as before | Record the roots that movers get |
| The fleet rig's target for waits | It allows measured round trips, where the allowance was given by hand and was 0 by default. They are timed in Python, so they include its delay | Quote them beside each verdict |
| The planted `rename-not-synced` | It now aims at manifests' own sync, since it was no longer caught. So no test is known to catch a missing sync in `Files::publish` | Plant that again, against a test of a file that uses it |
| `lose/unchanged-commit-frees-an-unknown-one`, `stuck/rust-large-commit-blocks-all`, `stuck/stray-object-blocks-cluster-restore` | No weaker by reading. But both forms of each held on the old code that was tried, so no run shows that the port can fail | Try each on the commit that it was written for |

### As strict, or stricter

| Test | Why |
|---|---|
| The other ports to the shared proxy, bucket, disks and clock | Each keeps its filter, rate, chunk size, way of closing and verdict |
| `testing/promises` | It has the same scenarios and checks. An observer now also owes a receipt of exactly one second ago |
| `stuck/bad-sector-leaves-two-copies-for-ten-seconds` | It waits 30 s for its trigger, from 15. Its verdict is still timed from that trigger |
| `stuck/client-keeps-a-connection-to-the-wrong-node` | It moves the lead by pauses, since drains no longer reached the node that it needs. Its author saw it fail on 0.2.0 |
| Three scripts of growth, and `promise/history-outlives-its-age-after-a-crash` | They wait for new nodes to listen, or list files again if one has gone |
| The fleet rig's witness | It compares a retry's receipt without the partition that answered, which a move changes. The `seq` and the root must still match |
| The client's `order.rs` | It has the plans, odds and seeds' count of 0.3.0's Python model, and one exception fewer |
| `test_links.py` | It brings back the cases of bad connections, as outcomes. It does not count tries or time them, as 0.3.0's did |
| Bug 504's test | A forced order with assertions, and a planted bug, replace a seed that no longer reached it |
| The storms of clusters and groups | They add planned stops, a count of resets, and a catalogue that is restored with a partition. Old seeds of groups draw the same |
| The store's storms | A root that is given up needs a cause. One tight disk is cause enough for the rest of that storm |
| The planted bugs that followed `Replica`'s split | Each makes the same change, and names the same tests |
| `spread.rs`, `upkeep.rs`, `routes.rs`, `unreadable.rs`, `manual.rs` | The first two repair rows of the later reading. The next two add cases, and the last looks in every folder of the manual |

### The shorter manual

It compared the manual and the changelog of `6cd107db` with those of `181bacc5`. The ten promises, the assumptions about disks, the losses that no fix can prevent, and the formats all survived. These did not, and are back:

| Kind | What |
|---|---|
| Promises that had grown | Order among a pooled partition's commits, which holds only within a group. Any root of the last week, which a purge ends. `skip_unchanged` for range deletes. A silent leader's 250 ms, which can be 500 |
| Limits that had gone | A `--history` size alone has no limit of time. Deletes are refused too, once half of the reserve is left |
| Steps from 0.3.0 | What `--allow-fast-commit` now accepts, the scrub's old rate, room on links, a stalled store's 1.1 s, and the example's lost commands |
| Steps from 0.2.0 and 0.1.0 | `--history` for commands that write, unmounted volumes, `--durable`, stale addresses, `fenced` streams, Python's keys, a system call filter, and `ready()` |

Smaller steps of those two old upgrades, most gRPC calls' descriptions and the table of metrics were left out. The `.proto` files and `/metrics` describe the last two.
Three promises are narrower than they read before: order and identities hold within one group, and a pool's leader counts as the caller of its own commits.
