# Checking the promises from outside

## The problem

The engine's other tests were written by its authors, and share their reading of the promises. `testing/promises`
was written from the design and the manual, without reading the code. It uses only the `shardroot` binary.

## What is checked

| Promise | Check |
|---|---|
| Saved | Each receipt's commit is in the final contents at its `seq`. A starting node, and `backup --durable` after a power loss, are never behind a receipt. No receipt comes sooner than `--fsync-delay` |
| Whole | The `seq`s have no gap. Every dump equals a model at its `seq`, and `verify` finds no damage |
| Observed | An observer's root ended a batch, and never goes back. If fresh, it covers what was returned a second earlier. Observers write nothing |
| Dirty only | Under `strace`: an idle node, empty commits, conflicts, retries, and an open and close write nothing. A commit to three shards touches those three |
| Refused | A refused commit never appears. A full disk gives reads and takes deletes |
| Replicated | All the other checks hold on three copies. They end the same, and commits resume after each fault |
| Once | A commit appears once, and a retry gets the first receipt, also from a new process |
| Order | Commits keep line order and real-time order. Conditions held, and each conflict had a cause. Reads are linearizable |
| Roots, feed, backups | Every root, and a proof, is recomputed from `docs/reference/format.md`. The feed and restored stores equal the model |
| Follower reads | A client that only reads, from all three copies, is judged with the rest. One fault cuts it off together with a node |
| Planned restarts | Through `drain`, rolling restarts and a leader's SIGTERM, every request is answered *saved*, *conflict* or with its value |
| Epochs | After a forced recovery (four ways) or a recreated partition, old clients, cursors, feeds and observers get errors, also those that slept through it. Old nodes never serve, and restores keep the epochs apart |
| Space | Nine tenths of a store is deleted, overwritten or expired. The space is back in 21 s at rest, 50 s after a crash and 100 s under load. The node then writes nothing for 65 s |
| History | At rest the feed gives 0.7 to 1.25 times the cap, exactly, and `too_old` beyond it |
| Pins | A stalled dump and a slow backup outlast three rewrites, compactions, their history and a kill. Past `--pin-cap` a dump fails, with no mixed data |
| Damage | A flipped bit is named by `verify`, is never a wrong value, and is repaired from a peer |
| High rates | About 27,000 commits a second over 4,096 shards on ext4, lone and on three copies, with `kill -9`, power loss and an emptied disk. The same judge reads every commit. Booked space then comes back, and nothing is written for 65 s |
| Torn bytes | After a kill with 300 commits in flight, no file has their bytes, and the logs have their old names and lengths, also through a later power loss. After a kill at a high rate, no log runs past the root |
| Scans | 400 scans with limits, most in reverse, equal the model for three pages: over many runs, repeated, after a crash and after a compaction |
| Restore by time | `--at` each second gives a root saved by then, at most a second early, with its contents. A time in a gap is an error |
| Budgets | 370 MB in 4,096 shards, on `--memory 56MiB` and 256 descriptors, stays under 184 MiB with no error |

## Choices

- **The order comes from the contents.** Each commit appends its own tag, so the last dump says what was applied
  and when. Receipts and the change feed are then claims to check. Taking the order from the feed would trust it,
  and need all of history.
- **No search for a linearization.** With the order known, each answer takes the earliest state that explains it,
  and that is a floor for every request sent later. One pass is enough.
- **Freshness without timing the machine.** When a line of `observe --follow` arrives says little on a busy machine.
  But a line is judged after the one before it was written, and that was after the pipe was last seen empty.
- **The judge is tested in each run.** One good record is falsified in 39 ways, and each must fail the check
  that is meant to catch it. A scripted story records facts instead, and each rule about them has lies to reject.
- **A cut is a relay that holds bytes back.** A paused node answers nothing, so it cannot answer wrongly. The relay
  finds its caller's process in `/proc`, and so can put a reader on the wrong side with the node. Without that, the
  reader would bring the latest `seq` from another copy, and the node would not need to notice by itself.

## What it found

Four runs judged 774,000 saved commits. None was lost, torn, doubled or misread, and every root matched. The third
full run alone (`--seed 3`, commit c8e9f3b, a busy 32-core machine) had 478 faults, 255,726 saved commits, 31,898
refusals, 15,641 retries, 97,314 reads, 197,354 observed roots and 772,593 lines of feed.

| Finding | Scenario |
|---|---|
| The reserve was not made again before puts resumed. A disk that filled again within seconds refused deletes: 25 of 74. [Fixed](../storage/reserve.md): none of 42 since, with `three-full` | `lone-full` |
| A client whose leader stayed up never learned of new members. With both followers replaced and the leader then gone, it dialled dead addresses until it was restarted. [Fixed](../clients/client.md#following-the-members) | `three-moved` |
| After a crash of all three, a follower's first line named a root one batch before a returned one: 5 of 66 starts. Gone by 5143f7e | `three`, `three-power` |

### The second audit

A second tester listed the promises afresh, again without the code. Everything from "Follower reads" down in the first table
had no check, nor had network cuts or the limits on a commit. Sixteen of the judge's checks had never been seen to fail, and
a `verify` that died without output passed.

The new checks were also run on a build from before epochs and gentle handovers. They failed there as they should: old clients
read and wrote in the new history, and one run of planned restarts refused 15 requests as `superseded`.

| Finding | Scenario |
|---|---|
| A burst made 32 MiB segments whatever `--history` was, and expiry dropped a whole one. With a cap of 16 MiB the feed had between 1.1 and 28 MiB. Fixed: 0.75 to 0.99 of the cap since | `history-lone`, `history-three` |
| `restore --seq N` gave the abandoned epoch's commit N, without a word, when the new epoch's backups did not cover N. Fixed: it takes `--backup` | `recreated` |
| After `kill -9` just behind a delete, the space did not come back in 80 s. One empty commit brought it back. That follows from hiding an unreturned root, so the manual now says it, and the story sends that commit | `space-crash` |

With those mended, two full runs passed, with seeds 3 and 1. The last (commit 36bcc0b, a shared 32-core machine, 209 s) had
32 scenarios, 574 faults, 770,689 requests, 358,083 saved commits and 87,216 reads spread over the copies.

## Where the rig was wrong

- Its filler wrote until the disk was full, so it could also take a reserve that the node had just given up. That
  is a stated limit. It now takes only what was free when it began, and the deletes were still refused.
- It required a `dump` to succeed on a full disk, where the manual lets the node end a pin. It now requires a
  read of every shard at one root, and checks the dump if there is one.
- It required a restarted replica to catch up while its own disk was full. Its peers can find room and go on, so it
  must now catch up once there is room. A lone node must still open on a full disk.
- All three power-loss scenarios once failed in the same second, with I/O errors after a remount. Another test had made a
  mount namespace, whose copy of the mounts kept the shut-down file systems alive. Make none during a run.

## Space after a crash

The story for space after a crash failed, and we called that the design: a root that survives a crash is not absorbed until
a commit returns it. So the story was given an empty commit. A reviewer put the strict form back, with one more commit on
another shard, and it still failed: every shard was waiting for the store's last root, and not for its own. That was a bug
of one line. With it fixed, all 33 scenarios pass at `861390a`, over 334,172 saved commits.

## The third audit

A third tester, again without the code, added the four rows from "High rates" to "Restore by time". At 150 commits a second a
store never overlaps its syncs, books space or feeds a follower from history. So the `busy` stories count the times that they
saw such states, under "Load", and a run that misses one says `NOT EXERCISED`. They use 8 ms syncs and `--memory 256MiB`, which
reach those states within seconds, so that Python can judge every commit. None of the new checks found a wrong answer.

| Seen, and no broken promise | |
|---|---|
| Booked space can outlast a crash | At 85eb938, an idle store of 152,000 commits kept 1,020 MiB booked until `compact`, as the manual allowed. Since 6061e6d it comes back at rest, as the last full run saw. The story then still compacted, and now does not |
| Booked space can pass the manual's 1.3 GiB | Up to 3.6 GiB under load after two crashes. With no crash, at 25,000 commits a second, the most was 1.4 GiB |
| An emptied node is sometimes slow to return | Seven to nine seconds in seven runs of nine, and 32 and 42 s in the others. In the one with logs, a fetch of 312 MB took 18 s in place of 3. That outlasted the 256 MiB of history, so it fetched again. Why it was slow is not known |

The scan story first failed by its own fault. It required tables after a crash, but no checkpoint had named them yet. Every answer
was right. It now waits for a checkpoint, and the rule is unchanged.

### The last full run failed one check

`--seed 857` ran once at commit 20b6d83, in tmpfs on a shared 32-core machine, for 201 s. It had 40 scenarios, 613 random faults,
1,999,778 requests and 1,559,613 saved commits, of which 1,187,120 were at high rates. None was lost, torn, doubled or misread. Every
check was exercised, and all 1,514 forgeries were caught. **One of 238 required runs of `verify` failed**, so the run exited with 1.

That was the last `verify` of `lone-power-plain`, beside the live node. It said "this snapshot is gone", and the node logged that it had
ended the pin for its space. Crashes every few seconds had kept the store at its second manifest. The first idle checkpoint came during
that `verify`, and retired over 40 MiB of commit log and about 35 MB of shard logs, on a disk whose pin cap is 51 MB. Those sizes are
inferred from the kept image, which verifies with no damage. The manual allows this error, so the check asks for more than is promised.
The check is unchanged, and `verify` now starts again. With that, a run of the same seed failed one other scenario: a paused feed had died of
SIGHUP, which the product never sends, at about the moment when the shell that started the run ended. Run detached, it had no violation in
1,746,886 saved commits, but still exited with 1: on a machine that was also running other tests, a check of load was never exercised ("three copies, catch-ups from an empty disk").
It has not run since [the last fix to recovery](fault-tests.md#returned-is-not-synced-here).

## The promises of 0.2.0

A fourth tester, again without the code, listed what the design, the manual and the changelog now promise. These had no check.

| Promise | Check |
|---|---|
| Returned | `strace` holds each of a node's socket writes for 3 s. The node is killed as soon as its observer shows the root, and the client must still get that receipt. After a kill before the reply, dumps, proofs and feeds must leave the root hidden |
| An identity names one commit | One request in a hundred, in every scenario, is a saved commit with another tag. A story changes each part of a commit in turn: in flight, and after a crash, a compaction and an emptied disk |
| `append` replaces nothing | A fifth of all commits append, put ahead of the `seq` or delete under one prefix. The model works out each number, and so each root |
| Retention | Rules of 3 and 6 s, through kills, a compaction and an emptied disk. The feed is replayed, and must give every receipt's root and every copy's contents. No key goes early, keys that nearly match stay, an idle store writes nothing, and a removed rule expires nothing |
| Wrong clocks | The wall clock jumps by years, both ways and over a restart. Keys, history and backups that are to last an hour all stay |
| Purge | No file of any copy has a quarter of a value that was in a table, a log and history. With a pin or a dead copy, the command must fail or the value be gone |
| The directory | It is moved, removed, replaced or loses its commit log under a node. Nothing is saved, the store in its place is untouched, and the moved one is whole |
| A damaged copy | Under load, a bit flips in each table, log, manifest or segment of one copy, the last three with a restart of all. Nobody steps in |
| Our own work | Half of a 128 MiB disk is written five times with no refusal. Data then fills it, and after a delete puts resume by themselves |
| Growth | `add-replicas` under load, while the command and an old or a new node are killed. Then the first disk is lost. The usual judge reads it all, and scheduled backups must go on |
| Schedules and `cluster restore` | Two partitions back up through kills and emptied disks. All six nodes are lost, and an interrupted restore gives the same roots, contents and receipts |
| `dump` and `load` | A load that is killed with its leader is run again. A conflict fails it, an `append` goes after it, and its keys expire at the age that they came with |
| Python's groups | 48 tasks on one `AsyncClient` commit together through kills and pauses, and the usual judge reads their receipts |

Each new rule has lies to reject, and the judge has three more forgeries. Release 0.1.0 is a better test of the tests: it fails the
stories of returned roots, identities, directories and our own work, each for the expected reason.

`--short` runs eight scenarios and all the forgeries for `.ci/run`. It took 57 s on two shared cores, with the development build.

| Finding | Scenario |
|---|---|
| Under a light, steady load, deleted space did not come back: 48.6 MB for 4.8 MB of live data after 100 s, in 4 runs of 4. The check was old, and nothing had run it since 0.1.0. Fixed | `space-load` |
| After `add-replicas`, the backup place still belonged to the first node's directory. If that disk was lost before its next backup, scheduled backups stopped for good. Fixed | `growth` |
| On an overloaded machine, three conflicts came back from a `drain` as `superseded`. The leader waited only 25 ms for commits in flight, as in 0.1.0. It now waits 500 ms, so a longer stall can still do this | `three-planned` |

### Where the rig was wrong this time

- libfaketime moved the dates in the node's log, and every check of wrong clocks passed. But the commits' dates had not moved, since the
  store does not ask libc. Only the rule that the clock *was* wrong showed it. `clock.c` now patches the process's own vDSO.
- It took a clean `verify` for the end of a repair, but `verify` reads no table that a checkpoint has yet to name. The next fault then
  took a second disk, and the partition rightly waited. It now waits until the damaged tables are gone.
- The relay read all of `/proc/net/tcp` for each connection. On a crowded machine its callers then timed out for good,
  probably for that reason. It now asks the kernel for one socket.
- It required a retry's conflict to have a cause after the *retry* was sent. The manual says that a retry gives the first result, and
  once it did, when the condition had since come true. The cause may now lie anywhere after the first attempt was sent.
- A short write to a client's pipe cut a line in two.

### The full runs of 0.2.0

Each had 61 scenarios, with seed 1, in tmpfs on a shared 32-core machine. None found a commit lost, torn, doubled or misread. Saved
commits are those of the scenarios that reached the judge.

| Commit | Seconds | Random faults | Saved commits | Exit | Why |
|---|---|---|---|---|---|
| da6caee | 459 | 466 | 1,253,752 | 1 | A replica with a damaged record early in a segment exited at its start, so after a restart of all the partition waited for ever. Fixed in 054ebaf, and `damaged_after_a_checkpoint` now aims at it. The high rates were not reached either, so they now start first |
| 054ebaf | 409 | 625 | 1,756,872 | 0 | |
| 4a3edd9 | 406 | 578 | 929,174 | 1 | The two failures below |
| 4a3edd9, unchanged | 391 | 642 | 1,709,656 | 0 | |

The last run had 2,197,354 requests, 37,385 refusals, 23,842 retries that got their receipt, 5,975 other commits under a used identity,
272,056 reads, 334,111 observed roots, 210,985 recomputed roots and 2,656,395 lines of feed. Every check was exercised, and all 39
forgeries and 1,704 lies were caught. That it passed does not explain the run before it:

- **A slow fetch.** In `busy-three` an emptied node fetched 409 MB in about 4,096 files at a steady 28 files, or 2.8 MB, a second. It had
  310 MB when the check gave up after 110 s, and easing the load had not helped. Elsewhere the whole catch-up took under 20 s. The third
  audit saw a milder case. We guessed at a delayed acknowledgement. [The cause](../replication/slow-fetch.md) was in how a source reads its logs after a power loss, and is fixed.
- In `lone-power` a remount gave back the file system that had been shut down: the kernel's log shows no unmount. The Rust tests that
  mount file systems ran in that second, so this is most likely the trap with mount namespaces above.

## The fifth audit

A fifth tester, again without the code, compared the check with what the manual has promised since `b4aa685`. These had no check.

| Promise | Check | How we know that it can fail |
|---|---|---|
| Checkpoints that leave logs unsynced | A checkpoint comes every two or three seconds, on ext4, beside observers and backups. Then power is lost: once, twice in a row, after a `kill -9`, and before a peer's disk is emptied. The crashed directory is dumped and verified, a lone one is backed up and restored, and the usual judge reads it all | It counts the logs that lost bytes which a checkpoint covered, and a full run with none is not exercised. The last run had 658. A lone node of `b4aa685` has none |
| Overload | `bench` replays 15,000 commits a second at a partition that saves under half of that. On three copies the leader is killed at the first refusal. The store holds exactly as many as were saved, in their order, and all that come after the load has eased | Lies about each fact. `b4aa685` fails it, since it refuses nothing |
| A second fault in a repair | One copy's tables are damaged. Then nodes crash during the repair; or the leader dies while only it and the damaged copy have the last commits; or its disk is emptied as soon as the image is installed | The judge's forgeries only. `b4aa685` passes it too, so it does not reach the lost commits that the changelog tells of, which took a second disk *during* the repair |
| Excerpts and cached keys | Three conversations are posted to, edited, deleted and range-deleted, and so are the counters that `add` has just read. Followers answer the same few scans throughout, under kills, pauses, cuts, handovers and compactions | Wherever a scan showed an entry of its last answer to be outdated, that old answer is forged again just after. The judge must reject every one, and at least 100: 2,107 of 2,107 in one run |

The full runs had seed 1, in tmpfs on a shared 32-core machine. None found a commit lost, torn, doubled or misread.

| Commit | Scenarios | Seconds | Random faults | Saved commits | Exit | Why |
|---|---|---|---|---|---|---|
| 755cd24 | 61 | 439 | 607 | 1,714,620 | 1 | The padding, below. The machine was overloaded too, so three copies never reached 20,000 commits a second, nor refilled a disk under full load in 20 s |
| a9cac7e | 67 | 476 | 689 | 2,115,608 | 0 | |
| 0a74a8d | 67 | 420 | 687 | 2,231,529 | 0 | Run again, unchanged, since a storm had led to one more fix |

The second had 2,699,151 requests, 39,859 refusals, 27,988 retries that got their receipt, 336,502 reads, 365,942 observed roots, 262,250
recomputed roots and 3,227,484 lines of feed, besides the overload stories' commits. All 39 forgeries and 1,843 lies were caught.

| Finding | Scenario |
|---|---|
| After `kill -9` and an open, logs kept their padding until the next checkpoint: 202 of 4,095 when it was repeated by hand, all zeros. That made the open faster, but the format says that it cuts each log to its recorded length. It does again since 210ea80, and the check is unchanged | `busy-lone`, `busy-crash` |
| A partition that answers in bursts, about 3 s apart or more, is not shed. At 755cd24, with `--memory 4MiB`, 1,024 shards and slow syncs, waits grew to 33 s and to 298 s under a timeout of 5 minutes, with no refusal. The manual sheds only "while answers came", so this may be taken for a failover. Not looked into | By hand |

### Where the rig was wrong in this audit

The new scenarios' first runs, all at 755cd24, tested less than they seemed to.

- The power losses passed with checkpoints 9 s apart, which leave no log unsynced. Only the count of lost logs showed it. The load is now heavier.
- The overload stories failed twice by their own fault: `bench --trace` takes no `--threads`, and then the partition kept up, so nothing was refused.

## Not covered

TLS, S3, the Rust client as a library, Python's reads and feeds, nodes whose clocks differ from each other, a disk that fills
while space is booked, history's default of an hour or 2%, `watch --since`, and `cluster restore --at`. High rates last under a
minute, on under 1 GB, and meet no network cut, pause or disk error. History is measured only at rest, and nothing counts how
many reads the followers answered. Power loss is a file system shut down without a flush, which tears no sector. In tmpfs the
kernel counts no written bytes, so there only the files' sizes and change times show that a resting node writes nothing.

The seed fixes each client's random draws and the faults, but not the timing, so a failed scenario keeps its logs and its
record. Replies are held back only on a lone node. `bench` counts its refusals and does not name them, so shed commits are matched by
their number. Nothing checks shed reads, a second disk that is lost during a repair, or that a scan was in fact served from an excerpt.
