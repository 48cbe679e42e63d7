# Leads

What testers tried after 0.4.0 without a find, and what they left. Their finds are [bugs](../bugs) 984 and up.
None of their checkers was tried against a planted bug. Those of one store and of the operator's tools were deleted by mistake.

## One store

**Held,** on loop devices with a volatile cache, under ext4, XFS and btrfs:

- 1,919 rounds on lone stores, with 1.96 million saved commits. 550 faults on three copies, where three of 22 runs could not be judged.
- 450 power cuts while the helper process ran. So the one failure of `a_sync_by_the_node_covers_what_its_helper_copied` is still not traced.
- 45 cuts of a log beside the helper, at and near page bounds. Each that took data was noticed at the next commit.
- Failed writes on btrfs and a restart with no remount. A disk that another program keeps full, through three restarts.

**Seen, and not traced:** 36 observers' dumps failed with EIO around disk faults. On btrfs, 5 of 50 first opens after failed writes failed. One XFS image would not mount again.

**Left:** a helper that cannot die (`Process::drop`); `note_suspects`; an `.aside` whose log is missing; an unsynced copy as a replica's directory or a seed.

## The operator's tools

**Held,** on tmpfs, with kills and no power cuts:

- Two storms on a mock S3: 207 restores matched a model. 86 others were refused beside prunes and purges, and were not judged.
- 125 purges of a pool under faults, 60 dumps with `--at`, and ages through eight restores and recreations. `rekey` and restores on SeaweedFS.

**Seen, with no script:** a prune empties a settled `fork-1` that another store has taken over. A restore beside a live old catalogue is not refused.

**Left:** leases are not authenticated in an encrypted place; `dump --from` after a recreation; `Schedule::beat` trusts the lease's `seq`; `--take-over` from a lagging follower;
full destinations; the runbooks of `salvage`, `drain`, `replace` and growth.

## The record, moves and clients

**Held:** 81,000 commits against a model, with 12,300 repeats, 8,150 letters, 1,150 moves and 142 faults. 1.34 million commits under overload and elections.
Every call under each role and two limited certificates. 564 forks under gevent, eventlet and threads.

**Seen once:** `cluster reconcile` beside moves and kills told clients `rolled_back`, with no recovery. That was bug 1070.
One storm with new epochs failed to resume a feed, probably by bug 969.

**Left:** `held_bytes` in `Router::submit` falls only once nothing waits; ranges of several shards; races of retirement; TypeScript under overload; most promises outside groups and clients.

## The fixes of epochs and feeds

**Held:** two rolling upgrades of a pool from 0.4.0 under faults, with 27,145 saved commits.

**Seen once:** a storm failed 96 checks after a restore whose backup was 2 s older than the checker allows for. Only some were traced to that.

**Left:** a survivor whose last term is beyond `TERMS_KEPT`; a listed intermediate beneath a revoked one that is not listed; `compact` by a map that lacks a new partition.

## The other fixes

**Held:** 60,000 outboxes for a paused partition; 35 kills of a lone store under failing writes; 25,801 commits with identities under faults; 240 damaged backups.

**Left:** four silent partitions with letters of 1 MB; `erase` just after its receiver's recreation; kept letters that fill a sender's disk; the fixes of backups on S3.
The command line cannot name a group with a NUL byte. About a third of the fixes were tried only by their own scripts, and the last ones by no tester.

## The last record

On `e88debd0`, 13 scenarios of `testing/promises` passed, two of three seeds of `testing/tenants`, and two of five storms of a pool. The failures were bugs 1048, 1049 and 1051.

**Left:** `watch --group --no-follow` once exited 0 with a cursor ahead of its store; Rust clients that only dump or prove get no line; a salvage that sets back a pool's deeds.

## The scripts that CI leaves out

Each ran once, on a loaded machine, for at most four minutes. `stuck/second-recovery-seats-a-diverged-node` failed at its first recovery once in three runs, which is not traced. It then passed that step 30 times of 30 under load, and now prints the command's error.
`promise/since-says-too-old-on-a-busy-node` could not tell, nor on 0.4.0.

## Two storms that failed P43

They are seed 8 of [the audit of 0.4.0](audit-of-0.4.0.md) and storm 93115 of [the closing runs](../figures/closing-losses.md), as far as the journal shows. Each had values of 8 MB, and only expiries after its last commit. Each then had a follower's directory refuse a dump.
The first passed half of `--pin-cap`. The second had 24 MiB of history, which three replaced values pass. So both are [the root that cannot stay](limits.md#the-last-returned-root-after-a-delete). This is by reading: neither was run again.

## A rebuilt node's late write

[Thirty machines](../figures/thirty-machines.md) saw 48 KiB written 11 s or more after a rebuild, and in a third run a last checkpoint 14 s after the merges. So that write is probably the checkpoint that the merges need.
Two rebuilds of 4,096 shards under 0.4.0, one begun under load and one after it, did not repeat the delay: both nodes were at rest within 3 s of being healthy.
By reading, no checkpoint starts while the one before it removes its dead files, which an idle store does in one go. A disk that is slow to remove thousands of files would so delay it. That was not shown.

## A pool on bad disks

On `59f9f8f8`. **Held:** eight storms with 640,000 saved commits, three of them on a build that was patched to split sooner. Moves of 1.1 GB in two shards, with kills. Read errors and hung reads at a source with letters waiting.
Full sources, targets and catalogues, and a sender that kept letters fill. The brakes. `watch --since` on a repaired leader. 204,000 scans over 30 fetches. A repair beside a drain.

**A blunt check.** The earlier storm's fault `damage` looked in a folder that no store has, so its passes show nothing.

**Left:** a split of the real build; `catalogue_on` with a short map; a paused leader's old placement; the zones of catalogue nodes; `TERMS_KEPT`; a feed at a cancelled seal whose target was retired.

## Plain gRPC and the library

On `59f9f8f8`. **Held:** 17 storms of `testing/protocol` with 427,000 saved commits and 1,042 faults, though two failed checks, one surely and one probably through the checker. Its check of undelivered letters is weak.
1,249 rounds of `testing/embedded`. 405,000 client names through moves. TypeScript under overload. Races of retirement.

**Newly judged under faults:** P26, P35, P36, P38, P104, P113, P144, P169, P179, P183, P184, P187 to P189, P200, P201, P204, P215, P321 and P338, five of them in part.

**Seen, with no script:** twice, `Store::open` gave `Locked` just after its writer was killed. `follow({ after: null })` starts at the present.

**Left:** an identity's `home` after its store is seeded under another number; `commit_async` counts a root as returned before it is polled; `Uring::reap`; `dump --at` after forced recoveries.

## Restores and recoveries

On `59f9f8f8`, on tmpfs. `testing/recoveries` checked 260 rounds, with 81 restores and 651 interrupted commands. **Held:** a fork in an encrypted pool; a full destination; backups of 0.4.0; `--take-over` from a lagging follower;
`dump --from` after a recreation; a schedule whose records were removed; interrupted growth and `drain`.

**Seen, and not filed:** a restore beside a live old catalogue can exit 1 after it has created partitions. `watch --prefix` against 0.3.0 prints other keys. A recreation takes a backup of an earlier generation with no flag.

**Left:** letters that are released after five minutes, under recoveries; S3.

## The fixes from 1054 on

**Held:** eight upgrades from 0.4.0 under load, 253 replacements with kills, and 94 forced recoveries.

**Seen once, and not traced:** a new node was down after kills during its `replace`. `a_handover_refuses_nothing_when_every_disk_is_slow` and one test of `storms` each failed in an unfinished build.

**Left:** `is_over` ignores an abandoned recovery (1078). A clone whose disk has the same serial number could be told by its network address.
With `--accept-partial-commits`, 1061 and 1088 can still happen. The model lacks the rules of 1064 and 1070. A second `load` could ask whether to renew (454).

**Beside all other stages of CI,** `wrong/retire-says-emptied-before-the-last-take` and `stuck/retry-is-told-moved-by-its-groups-owner` each failed in its setup once.
The first ran `retire` before either restarted node listened. With their starts a second late it fails in the same words, and it now waits for them. The second met bug 1163, and `promise/restore-makes-a-pooled-partition-plain` 1164.

## The tables, reads and growth

On `cec19030`. **Held:** 81 runs of `testing/protocol/tables.py`, with 11 million reads beside commits in flight, through kills, pauses, emptied disks and damaged tables. It is not known whether they reached windows and sieves.
51 runs of `testing/recoveries/growth.py`, with 528 interrupted growths. Two more met bug 1174.

**Seen, and not filed:** after `--abandon`, `salvage` says that peers will repair the store. A new node with the wrong `--shards` shows only as blank.

**Left:** `Judges::of_numbers` with a map from before partition 0 grew; cuts, power loss and TLS in a growth; `dump | load --group` from a plain store.

## Upgrades and alerts

On `cec19030`. **Held:** 40 upgrades of three nodes under load, ten from each release. 26 clusters that an old release had recovered, replaced or restored. Six pools, four of them in mid-move with letters and encrypted backups.
Eight of nine runs of `testing/recoveries/upgrade.py`: the ninth killed a leader while another node still caught up. Fifteen alerts fired rightly under a real Prometheus.

**Seen once:** a storm with clients of 0.4.0 flagged 9,587 commits after a fixed wait. That seed held once the checker waited for letters, but the first run was not examined.
`erase` was silent for 25 s while a pooled partition ran 0.4.0.

**Left:** S3; power cuts in an upgrade; old Python and TypeScript packages; spares of the other release; the alerts for certificates, overload, compaction, pins and filling disks.

## A third record

On `cec19030`. **Held:** three decks of `testing/tenants` with 113,000 receipts, ten scenarios of `testing/promises`, and 150 moves under failing syncs.

**Newly judged under faults:** P107, P108, P203 and P207, and in part P105, P116 and P259. Those checks have no forgeries of their own.

**Left:** a lone node's plain restart cancels a move with the words "after a recovery". The Rust client may call a denial `invalid` or `refused`.

## The planted bugs

On `c97990cf`, 133 of 138 were caught. The other five were also run on 0.4.0, where each is caught. In none is the product wrong or the line redundant, and all are caught again.

| Planted bug | Why its test missed it | What catches it |
|---|---|---|
| `lost-commits-overwritten` | Since b3b6bb1e a second condition guards a forced recovery, which is the test's case | A story in which commits are lost to old disks. The old test catches `ended-era-overwritten`, which removes both conditions |
| `rename-not-synced` | Luck: few random power losses undo the renames and keep a later removal. With 30 at each call, in place of 3, the sweep still sees it | A test that forces that loss |
| `sync-taken-at-its-word` | The mark (909) is written after the record's sync, and fails if the file system has | A test that lies in each of a commit's syncs, and looks at the answer |
| `waiting-log-not-named` | The first mark syncs the logs' directory, so the test's power loss took no file | The same test, which makes its mark first, and asserts that a log was lost |
| `thaw-without-cancel` | The fix of 1070 gave a target that still copies its own arm, and the bug stayed in the other | It is planted in the new arm. A new story catches it in the old one, as `thaw-for-a-forgotten-move` |

Nine more were planted in the fixes of 909, 918, 1028, 1037, 1039, 1054, 1064 (two) and 1093. The fixes' own tests caught eight.
`loser-keeps-its-tenure` got past 1064's, since the other half of that fix hides it once a reconcile ends. That test now also compares the tenures, and catches it.

So there are 149. Each was seen caught, though only the 16 above were run after these changes.

**Left:** no bug is planted in `may_be_lost` alone, which matters once a leader has forgotten an entry's term. 1064's test does not stop its reconcile between the two verdicts.

## The fixes from 1147 on

**Held:** 4,380 commits with no `born` under faults. 1,031 pairs of directory dumps during 46 moves. Three runs of `testing/recoveries`, with 158,000 commits.

**Seen once:** one such pair was empty, just after `init`. `backup --durable` beside a node that was paused just after a commit lacked it, and said that it was stale.
`alerts.py` wants `NodeNotReady` of a frozen lone node, which pages but stays ready. `steps.py` could not tell twice, since it writes after a refused `init`.

**Left:** Mount units under `/run` and `/usr/local` are not read. Four other leads became bugs 1231 to 1234.

## The later fixes of moves and of one store

**Held:** two decks of `testing/tenants`, 3,000 relayed reads a run, 11,289 appends after imports, and 1,818 writers that raced for a lock. With no inotify, 12 scenarios of `testing/promises`.

**Failed once each, with `--bad-disks`.** In seed 811, a dead disk's errors were logged as damage. In seed 817, `watch --groups --snapshot` ended at one replica's damaged log.

**Failed three times at a load of 150,** and then passed twice: "service resumes" in the scenario `three-cut`. Its proxy may have been starved, which was not shown.

**Left:** by reading, a split is put off for as long as callers outrun it (1200). No real split was run.
`--cancel` beside a move that was due to be booked anew held 8 times of 8. By reading, one that comes between the two bookings, about 50 ms, exits 1 with "is not moving", and the move goes on.

## Serving with h2

**Held:** 5,600 calls with cut, padded and cancelled frames, 40,000 dropped connections, and 14,559 conditional commits from each release's `apply` through 15 faults.

**Seen once, and not traced:** in `testing/protocol --replicas 1 --seconds 120 --seed 72`, a caller did not end, and a node closed a connection with `PROTOCOL_ERROR`. Thirteen more long runs held.
Two seconds after a lone partition grew, a new commit with a letter got *unknown* in place of its conflict.

**Left:** peers under TLS, proxies, and gRPC in Go or Java. A request's body gets no end when its connection drops, so a reader that outlived its response would hang.

## The fixes of those fixes

**Seen:** in two of four runs of `testing/protocol/tables.py pool`, a move lasted over 300 s. Seeds 5011 and 5012 repeat that, and bug 1200 has both.

**Held:** 47 rounds of `testing/recoveries/by_hand.py`, which restores backups by hand beside letters and moves.

**Left:** `cluster status` says that to confirm an abandoned survivor loses nothing, beside a member with later commits.

## The record after bug 1210

On `1c7f9c9a`. **Held:** the full deck of `testing/tenants`, with 87,000 commits and 30 forgeries. Sixteen scenarios of `testing/promises`, and `testing/protocol` on a pool and on a plain partition.

**Failed once:** with eight movers and lone partitions, two commits of one gRPC writer that sends `born` were saved out of order (seed 6109). That led to bug 1218.

**Failed through the checker:** `tenants --bad-disks` counts a dead disk's read errors as false damage.

**Left:** `testing/protocol` excuses more *unknown* answers on lone partitions than bug 1124 needs. A second connection was closed with `PROTOCOL_ERROR`.

## A duplicate's conflict, and then a receipt

**Failed through the checker:** in `testing/protocol --plain --libraries --seed 4`, a duplicate of a commit was told `conflict`. Its writer, which sends `born`, heard nothing for 2.4 s, and then got a receipt.

The record has no fences, but shows that the fence changed in between. The writer's earlier commit was saved at the `seq` just before, in the same batch, and under one fence the conflict would have superseded it.
A writer that has had no answer may move `born` on, so that is within the promise. The checker now excuses a denial only if its writer left that `born` unanswered, and the commit's `seq` is past the store's at that time.

## After bug 1217

**Failed once, and not traced:** `many_large_calls_on_one_connection_do_not_wait_for_each_other` got no answer to a ping for 3 s, on a loaded machine. Over 1,000 more runs passed.
`salvage-keeps-commits-that-it-cannot-read` could not tell. `protocol/erasures.py --slow --seed 3` found values in shards' logs before the fix of 1237, and has not been run to its end since.

**Left:** `confirm` lacks the check for a closed store that `force-recover` has. `testing/recoveries` forgets when a commit was saved once it has checked it, and so can report a false loss with a long period.

## After the fixes of 0.5.0's losses

Three testers attacked them, and found bugs 1264 to 1267, 1283, 1284, 1291, 1292 and 1375. These leads come from reading, and nobody has tried them.

- **No tester has attacked** the fixes of 1266, 1268, 1284, 1285, 1290, 1291, 1292, 1374 or 1375, a rollback with memory (1113), or letters and ranges across a dispute.
- A recreation whose backup volume is unmounted seems to write no note, and to say nothing. `dump --from` seems to ignore such notes.
- A token of `force-recover` names no era, so an old one may accept a later loss.
- A full disk or damage in a shard's first flush after the upgrade may skip the learning of its numbers.
- If a copy's parts are revived in separate reconciles, and then restored again, an aliased prefix (1290) may append below its lost appends.
- `erase` rewrites kept letters, which a full disk may refuse.
- `apply` is known again by its first line, so a rerun with only the rest of its input shuts nothing out (1315).
- A lone node's snapshot from before `add-catalogue`, a move's target that is rolled back, and a plain lone partition that goes back to 0.5.0 after level 5.
- For up to 10 s after a catalogue's forced recovery, `cluster status --check` passes though that has no list of voters.

**Failed, and not traced:** two tests of groups each found once that a node had gone when they signalled it. One then passed 118 runs. A tester's nodes died of `SIGHUP` until it used `setsid`, so the guess is a shell that ended while a node was paused.
`cluster-restore-ignores-memory` once made no backup in 60 s on overloaded cores. One upgrade had a commit of 979 ms at a load average of 250.

## After timers, the gateway and kept pages

These were found by reading only, and nobody has tried them.

- Couriers' calls to one store now take turns, in `pool/carrier.rs`. One read that hangs on a bad shard would hold up every other group's letters to that partition. That costs only time.

Nothing was found in kept pages, shared barriers, letters that go together, or the steps of an idempotency key. Timers' deletes, reliefs and the witnesses' notes were not read.

## After standby regions and legal holds

A tester's 14 storms through gateways held against an exact model, and it found bugs 1560 to 1564. It did not meet the faster restart, the quicker handover or the last build's takeover. These leads are untried or untraced.

- With only the link between the regions cut, a takeover once said that the catalogue has no leader, and to recover it first. It was probably still led at home.
- Very many keyed commits that free nothing may take a full disk's room for deletes, as timers did.

Its leads on holds and timers were tried on the real program, and became bugs 1640 to 1643. One was false: a delete with an idempotency key works on a full disk.

## Stale reads, takeovers, and the last changes for speed

A tester found bugs 1670 and 1671, which both need `--max-stale`. The fix of 1670 held in eight ways to see a moved group's new value, of which six had failed before.

Its storm judges each commit, read and feed against an exact model, with holds, timers, letters and rules. Nodes are killed, paused, cut off, emptied, put on old disks and replaced, and lose power, while groups move and regions switch.
It caught both forgeries that it was given. Its first four runs failed through its own reading of the final state.

| Held | Before `be9440ec` | On it |
|---|---|---|
| Storms, of which two upgraded from 0.5.0 | 12 | 6 |
| Takeovers beside moves, letters, timers and holds | 4 | 1 |
| Runs of Python's mirrors and listings, with odd names and patterns | 2 | 1 |
| Purges after timers, letters and a removed hold | 6 | 6 |
| `dump --from --at` beside lagging standbys, and restores with holds and timers | 1 and 2 runs | None |

On `be9440ec`, 655,000 follower reads under faults each showed what was saved before it. Nodes passed 16,000 reads a second in 62 of their 145 seconds, so barriers should have left with acknowledgements. No metric confirms that, and no storm of that build reached the rate.

**Not traced, or not tried:**

- A takeover of one partition of three did not end while its standbys could not reach the catalogue's node at home, though they reached the other two. The survivor said that the catalogue does not answer, which was probably led at home. The command had already forced it, and the run was stopped unjudged.
- A `dump --from --at` just after a partition's last commit gave timers 2.3 s less than they had at that time, probably by the clock of the later backup. Restored clusters' timers had 1.4 to 4.7 s less, which may be the restore's own time. That much had really passed, so no key went early.
- By reading, a switch asks for no consent if the best standby's log is from before it was a standby. If that node catches up in the next moment, the partition may be forced unasked.
- Nobody tried `confirm --all` with a voter that is half refilled beside one that lags, while the catalogue is down. With an empty one it confirms nothing, as it should.
- These runs had no TLS, gateway, TypeScript client, full disk, wrong clock or store larger than a few hundred megabytes, and no delay between the regions.
- `cluster/power.rs` counts its cores by itself, and not by `env::cores`. On a confined thread that would halve its power, but its only caller is never confined.

## After the work on clients

- `find_owner`, for a listing of groups, and a feed that has lost its positions still ask every partition.
- `regions::receipts_cursors_letters_timers_rules_and_holds_outlast_a_switch` once waited in vain for a commit, on overloaded cores. By reading, its feed printed a cursor before its snapshot, which then held the commit. The test now awaits the snapshot. Which of its three waits failed is not known.
- With 93 nodes on three overloaded cores, `cluster init` once ended with "no answer".

## Seen after 0.6.0, with no script yet

Each has a number, so that it is not forgotten. None is traced. One that gets a script moves to `journal/bugs`.

| Bug | Seen by the tester of | What was seen |
|---|---|---|
| 1909 | the core | A follower showed a key 0.124 s past its timer's 100 ms, just after its leader was paused. On 0.6.0. |
| 1910 | the core | Behind 1.5 million outboxes, a letter between two other groups had not arrived after 30 s. Fixed with 1869. |
| 1911 | the clients | A read that the client's own certificate does not allow is `refused` in `apply`, where such a commit is `invalid`. On 0.6.0. |
| 1914 | the operator's tools | Just after one `cluster restore` with kept letters, two dumps failed with "letters on their way". |
| 1915 | the operator's tools | A purge beside a retirement's end failed with "that partition has been retired". By reading, `compact --group` lists the partitions first, and fails if one is removed before its turn. A rerun leaves it out |
| 1916 | the operator's tools | `backup check` passes with `leases/` removed, though `--at` is then refused for the idle time since the last backup. |
| 1917 | the operator's tools | Keys expired up to 44 s late around reboots. |
| 1918 | the callers' fixes | `dump --dir` says "no node runs here" while a node that doubts its disk runs there. |
| 1919 | the callers' fixes | 100,000 guarded deletes over 990 lanes count as 399,999 parts, where the manual suggests 200,990. |
| 1920 | the fixes of retries and holds | 16 held groups each deleted a range of 28 MB at once. The node took 189 MiB against a bound of 160, and another group's commit waited 4.9 s. See 1825, whose fix covers it. |
| 1923 | the regions' fixes | At level 5 an upgraded leader takes a `delete_range` under a hold, and one of 0.6.0 refuses it. The values were preserved. |
| 1924 | the regions' fixes | `cluster restore --dry-run` with no topology prints the saved zones, and the real run takes the nodes' own. It promises to call no node, so it cannot know, and now says so. |
| 1925 | the regions' fixes | At a load of 100, a storm had 14 reads that showed a key up to 0.7 s late, in a group that had just moved three times. |
| 1889 | CI | At a load of 100, `lose/abandoned-recovery-keeps-the-backups` met a second fork after its take-over. It held in five more runs |
| 1935 | the last fixes | `compact --group --timeout 10s` took 66 and 68 s in two storms, and exited 0. In one it asked no node to compact for 66 s, though the blackout lasted 9. By reading, the call `Release` has no limit at the client, and its node waits up to three periods of the backups and 15 s for the receivers to be secured. That was not reproduced |
| 1957 | [many machines](../clients/crowds-on-many-machines.md#what-stands-in-the-way) | With no injected fault, leaders on crowded virtual machines gave way 409 times in 330 s. In 17 of those the host had withheld under a fifth |
| 1958 | the same | After a zone is killed, each light client sends about 500 packets. Commits on a starved machine then waited 6 s |
| 1959 | the same | After that, ten leaders on one starved machine lost their leases beside a catalogue with no leader, and commits waited 13 s |
| 1962 | the tester of the fixes | A node wrote two tables of a shard 8 to 20 s after its last commit, probably for a late flush. By reading, reads may also starve while commits keep catching up on a slow disk. By a second reading they keep an eighth of each read thread, and those on other threads do not rest. Neither was run |
| 1963 | the work on crowds | By reading, 3,000 clients overflow a pool's table of names, so that a receipt lasts about seven seconds, and a later retry is *unknown* |
| 1986 | [light partitions](../replication/light-partitions.md#a-wrong-guess-the-bar-needs-no-limit) | `sick_nodes.py --rate 1000` failed `death` and `starvation` on its reads' p99, on shared cores. In a second pair of runs this release passed both and 0.6.0 failed both. With no fault that p99 went from 1.1 to 10 ms between seconds, where the script allows a factor of two. It needs quiet cores |
| 1984 | [a planned switch](../bugs/1984-far-client-is-held-to-one-window.md) | A switch at 25,000 commits/s failed requests of four clients. One cause is fixed, which alone does not explain that run |
| 2010 | the control simulation | In 1 of 40 seeds with no catalogue (`--replay 55 --episodes 2 --only force-recover,replace --kind bare`), a forced recovery's sole survivor restarted while a node that had been replaced before it ran. `status` advises `cluster confirm`, which refuses and asks for `force-recover --keep`. The simulated operator does not give that there, so its replacement never ends. Whether the refusal is needed is not traced |
| 2006 | `testing/upgrade storm` | Once, a paused node of 0.6.0 was gone when the storm woke it, with no line in its log or the kernel's. Its exit status was not kept. The shell that had started the run ended in that second, so a signal from outside is likely. It is not traced |
| 2007 | the fix of 1871 | While every expiry weighed as a range delete (`7ff1694d`), two simulations failed: `nor_two_bad_moments` had a second election, and the repair in `a_disk_may_be_lost_during_a_repair` did not begin within 1 s at seed 5. That change only moves flushes. They pass now that a log's first 64 expiries weigh as before, but neither failure was traced |
| 2018 | a second reader | The script of 1484 once stalled on tmpfs, and once missed after a fault. Slow syncs explain neither, and 44 runs since have shown none. It now runs on tmpfs |
| 2019 | [five million groups](../groups/outbox-index.md) | Beside a dead partition, others' p99 was 2.04 times its usual in one run of two, against a limit of 2 |
| 2020 | the fix of 1821 | By reading, messages that are being received can take 136 MiB, which alone can pass a small node's bound. So can many feeds of 201,000 lanes |
| 2021 | the fixes of loads and letters | After `erase`, one stray write and a plain `load`, a replayed letter was dropped. Done to the sender, a late replay doubled it. Each was seen once |
| 2022 | the fixes at the limits | A lone snapshot of values of 8 MB ends as `overloaded` in an idle gateway of 64 MiB, so it may never finish |
| 2023 | the same | A feed with `max_stale` cannot start or resume while the home region is lost, though gets work |
| 2024 | the work on 1998 | With 10,000 clients, a call for a leader's `status` took 6 to 16 s |
| 2025 | the clients | 1,000 clients that started together on the nodes' own four cores mostly failed for 30 s, with 47,000 dials. On other cores none failed |
| 2026 | the core | Storms took a node up to 18 MiB over its bound, before room was taken in one place. A range delete that matches nothing writes, even with `skip_unchanged` |
| 2029 | the record | Beside 24 slow readers of 32 MB messages that keep asking again, a commit of 3 MB waits 8 to 10 s. The fix of 2016 raised one peak from 210 to 332 MiB, against a bound of 384 |
| 2030 | the same | During an upgrade from 0.6.0, a held counter can go unpreserved, and the manual does not say so |
| 2027 | [the fix of 2016](../bugs/2016-large-commits-arrive-one-link-at-a-time.md) | With `SENDERS=8` that script's senders fill the 120 MiB for receiving, and the near commit waits 4 s, on 0.6.0 too. The manual allows it, but their links decide how long. A sender over 4 MiB a second never gives way there |
