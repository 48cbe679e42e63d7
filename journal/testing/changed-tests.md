# A second reading of the tests that changed after 0.4.0

A model that wrote none of these changes read them, from 98d22e3e to f286400d. It ran none of the tests.

| Test | Change | Verdict |
|---|---|---|
| `promises/judge.py` | A planned restart may refuse a commit whose `born` has ended (901) | **Weaker.** It hides that a handover now refuses conditional commits with a caller's own identity, and does not tie the refusal to a restart. The manual states that cost |
| The script of 966 | Requires a refusal, where it required a read | **Weaker.** The brief promises the read. The first script is kept as the expected failure of 1045 |
| `return_root`, in tests of pools | A commit comes before a directory is read (935) | **Weaker.** It hides that `backup --dir` and `dump --dir` refuse beside a healthy, quiet partition. The brief promises them. See 1045 |
| `traffic.rs`, `strace.rs` | A second sync, and 17 calls for 14 (909) | **Weaker,** by the cost of that fix. The bound still does not grow with the shards. Only `strace.rs` lists the calls of a shard's first mark |
| `steady.rs` | Logs that never left the cache do not count, and the limit is 6 for 8 | **Slightly weaker.** They go first by design, but now have no bound. A log synced before the trace can pass for one. No promise rests on it |
| `maintenance`'s list of files | Leaves out marks | **Slightly weaker.** Marks that pile up would pass. The manual promises that space comes back |
| `operators_word`, `Rig::off_for`, `FORCE` | Older recoveries get `--off`, and most `--one-copy` (911, 1008) | As strict, but they no longer run the default. `leases.rs` and `promise/default-recovery-waits-and-heals` do. No storm does |
| `hex-name-applies-a-conflict`, `retry-runs-after-restart`, `retries.rs` | A failing `add` makes the conflict | As strict. The scripts first got `born`, which bypassed what they test, and were corrected |
| `garbled.rs`, `damage.rs`, `flipped_bits.rs` | Forged tears remove the marks | As strict: the record alone must tell. Stricter on the highest `seq` and a blanked record |
| `fleet/catalogue.rs` | "It is filled" counts from before the recovery | As strict. The old wait was a race, and the next step needs the list anyway |
| The script of 983, and the models of `append` | One commit must do as two do | As strict together. Alone it would pass two equal wrong answers, but `append-counts-a-key-it-deleted` requires the exact keys |
| Seven tests of reruns, `health.rs`, `seeds.rs`, `unreadable.rs`, `requests.rs`, `moves.py`, the storm of rules, planted bugs, workloads that send `born`, the scripts of 1017 and 1031 | A new trigger, flag or form of answer | As strict |
| The storms of letters and revivals, `test_order.py`, `test_identities.py`, `healing.rs`, `handovers.rs`, `interruptions.rs`, `forks.rs`, `monitor.rs`, and tests of a lost map, a sole survivor, waiting letters, revocation and exit status 78 | An excuse is gone, or more is required | Stricter |

## Since then, with bug 1045

These were changed by the author of that fix.

| Test | Change |
|---|---|
| `observer/freshness.rs` | Has no history again, as in 0.3.0 |
| `observer/races.rs`, `storm/watcher.rs` | Short history excuses a refusal only if a commit after the root may have deleted something. [That excuse must stay](limits.md#the-last-returned-root-after-a-delete). The storm also still excuses a compaction, a small `pin_cap` and a lack of room |
| Backups in tests of pools | Use `--durable`, and no empty commit. Those of `upkeep/saved.rs` keep it, since they restore to a time, which only a fresh backup covers |
| `return_root` | Stays in two tests of `dump --dir` and `get --dir`. They need letters and moves that lie past every returned root, and those tools may show no other |
| `cli/backup.rs` | Beside a live node `--in-flight` is refused, where `--durable` was |

## Bounds that were loosened before 0.4.0

A model that wrote none of these changes read them, and ran the first two. Each bounds only a cost, so none was restored.

| Test | Change | Why it hides no fault |
|---|---|---|
| `store/unreturned.rs` | Logs under 8 MiB, now under 16 | The old test sampled once, at the end, and let commits be refused. The new one takes the peak, and requires that all are saved. That is 12.7 MB, against 10.5 for awaited commits. It still holds the logs to the budget, which is what is promised |
| `store/traffic.rs` | A checkpoint: 40 calls and 16 KiB, now 44 and 24 | The old count left out the manifest's twin, and allowed as much again for it. So the new bound is tighter. It finds 43 calls, with 4,096 shards as with 65,536 |
| `maintenance/windows.rs` | A shard of 800 flushes may merge each byte 2.1 times, for 1.1 | Larger windows cost those writes. The bound of 1.1 stands at 100 and 400 flushes, and the manual says "once or twice" |
| `maintenance/forms.rs` | Merged bytes 1.1, now 1.3 | Only in the last of ten steps, where three windows are merged again. The bounds on reads are unchanged |

## From f286400d to 277fe3fa

A model that wrote none of these changes read them, and the changes to the guarantees and limits. It ran only the script of 1020. Added tests are not listed.

| Test or promise | Change | Verdict |
|---|---|---|
| The script of 1020 | A slow clock orders the eras, and is put right before the replacements | **Weaker.** With the clock left slow, the healthy members stopped answering in two runs of two, at ad112122. The control held. So that fix needs clocks that agree |
| The script of 1037, and tests in `identities.rs`, `unchanged.rs` and `forwarding.rs` | They accept *unknown*, or send `born` to keep their refusal | **A narrower promise.** With no `born`, a disk error, a full disk or a conflict is now *unknown*. The repeat can still replace a later value, though it contradicts no answer |
| The script of 201, and the limits | New names may be turned away. A small budget keeps a quarter of the receipts | **Weaker.** The script has no floor on the names taken, though `identities.rs` has. Stricter on memory |
| The guarantees and limits | Four more exceptions: a letter after a backup by hand, two dumps around a move, ages that 0.4.0 took over, and a copy in place with no inotify | **Narrower.** The first two have [proofs](limits.md). The third is a choice, and the fourth is open as 1127. The exceptions for clones have shrunk |
| `bugs.toml` | The scripts of 201, 997, 1037 to 1039 and 1042 to 1044 left CI when they were closed | **Slightly weaker.** That is the usual rule, but only the script of 201 judges its peak |
| `groups/refusals.rs` | Waits until no range is stale | **Slightly weaker.** No move to the survivor is tried before that |
| The script of 1045 | A crash and a letter, in place of an expiry | Rightly replaced: a deleted value must go with history. The first case is still refused, which the script of 966 requires |
| `observer/races.rs`, `storm/watcher.rs` | Short history excuses a lost root only after a delete | Stricter. But any retention rule counts as a delete, though the storm's rules never expire a key |
| The script of 1026 | Two releases must refuse each other | Rightly replaced. The stated upgrade restarts all three nodes together |
| Three scripts of `salvage` | One needs 0.4.0, and two accept "needs no salvage" | Rightly replaced. Each still requires every key |
| The store's simulated tests | Logs are synced as a lone store now does. Half of the storms and `unsynced.rs` defer that | As strict. For a while they deferred by default, which hid the path that ships |
| `maintenance/restart.rs`, `full_disk.rs`, `receipt_memory.rs` | An open may flush, the reserve goes in parts, and a whole table needs 512 MiB | Rightly replaced, with their fixes |
| `shortened.rs` | The copy in place moved to `directory.rs` | Stricter in its cases. It waits 20 ms for a new file time, which 1127 does without |
| `restoring.rs`, `faults/helper.rs`, `cluster/races.rs`, `safety/damage.rs`, the model, simulated clients, planted bugs, the rig's round trip, backups with `--durable`, and the other scripts | A new trigger, flag or form of answer | As strict |
| `confirmed.rs`, `progress.rs`, `unreadable.rs`, `freshness.rs`, `traffic.rs`, `upgrade.rs`, `faults/main.rs`, `seat.rs`, the storm's resends, the checkers of the rig, tenants and recoveries, and the scripts of 966 and 1049 | An excuse is gone, or more is required | Stricter |

It then read what followed, up to 7dbee698.

| Test or promise | Change | Verdict |
|---|---|---|
| The scripts of 201 and 1020, and `bugs.toml` | A floor on the names, and the slow clock is open as 1132. CI again runs the scripts of 201, 1037, 1038 and 1044 | Stricter |
| The guarantees | They state *unknown* with no `born`. Four exceptions are now known issues | Stricter, but for that *unknown*. The ages that 0.4.0 took over have no test |
| `backup/moments.rs` | The test of 1111 is expected to fail | Right, since its fix was taken back. It requires the same |

A third reader found `a_stalled_store_pushes_back_and_then_catches_up` as strict: it had hung once, and now waits for its precondition. `stuck/python-finalizer-hangs-the-client` once passed its 15 s on a loaded machine,
which 96 runs did not repeat, so a true hang is not ruled out. It now bounds each step and prints the stacks. On that reader's advice, it also fails if a finalizer's commit does.

`stress::everything_at_once_keeps_the_promises` once never ended, with its last committer still repeating. That was bug 1147. For a while that committer sent a later commit, and the test now has its first workload again.

`identities::another_commit_does_not_get_the_answer_of_one_that_saved_nothing` required a bare conflict's repeat to be *unknown* again, which is 1147. It now requires the conflict.

## From 9b215531 to 573d479a

A model that wrote none of these changes read them, and the changes to the guarantees and limits. It ran the storms of groups, and the scripts of 1149, 1158 and 1171. No test inside a source file changed. Added tests are not listed.

| Test or promise | Change | Verdict |
|---|---|---|
| `storms/checks.rs` | Excuses a revival that every store has lost | **Weaker, and rightly:** it required what [no store can know](limits.md#a-revival-that-every-store-has-lost), and the manual does not promise. See below |
| The guarantees | A commit with no `born` that changes nothing may write a record (1147, 1152) | **Narrower than the brief,** which promises zero bytes. For clients up to 0.3.0 it covers every conflict on a quiet store. [A refusal would avoid that](limits.md#the-repeat-of-a-commit-that-changed-nothing-with-no-born) |
| The limits | Fewer loaded ages below 1 GiB, half of the names for a tenant, and 4,096 rules for each group | **Narrower** in the first two, by refusals that keep other promises. A pooled partition's rules have no bound in total. Stricter with no inotify |
| `stuck/manuals-kill-leaves-a-lone-node-that-will-not-upgrade` (1171) | Follows the error's advice, where its finder required that the node opens | **Weaker.** A killed lone node is still refused, as 919 needs, so only the advice and the manual changed. It also passed with no torn record, and now requires one |
| `wrong/append-reuses-a-number-that-its-shard-forgot` (1095) | Unchanged, but its bug was split | **Slightly weaker.** Its `moved` case belongs to 1168, whose expected failure has only a plain store |
| `wrong/dumps-around-a-whole-move-miss-the-group` (1131) | Accepts a named refusal | Rightly replaced. Alone it would pass a `--within` that excuses everything, but `groups/upkeep.rs` would not |
| `lose/restore-of-backups-by-hand-loses-a-letter` (1130) | The same, but not in its control | Rightly replaced. Nothing tests that refusal in `cluster restore` or `cluster init`, or after a retirement |
| `wrong/directory-dumps-miss-a-moving-group`, `wrong/dumps-after-a-move-to-a-quiet-partition-miss-the-group` | `--within=0s` | As strict. Without it the new refusal would excuse their rounds |
| `lose/left-copy-of-an-undone-history-replaces-a-group`, `lose/recreation-spreads-an-undone-rule`, `lose/two-recoveries-spread-an-undone-rule`, `lose/recreations-in-turn-keep-the-older-copy` | `--accept-data-loss` | As strict. Without it the first two would pass on the refusal. The last shows a cost of 1130: the flag is needed though no letter was ever sent |
| `recoveries/__main__.py` | Adds that flag on one named refusal | As strict on losses. It does not check that the refusal was due |
| `wrong/restore-to-a-time-gives-the-rejected-copy` | Confirms the disk that it rolled back | As strict: only its setup changed |
| `wrong/retire-says-emptied-before-the-last-take` | Waits until its restarted nodes listen | As strict. The wait comes before the command, and the kill still follows the seal |
| `stuck/retry-is-told-moved-by-its-groups-owner` | A caller keeps its name until it times out | Rightly replaced. Its 90,360 names passed the stated 32,768, beyond which *unknown* is allowed. It is still unpaced. Its author saw it catch a planted 1048 in 8 runs of 8 |
| `backup/moments.rs` | With no later record, a time within a short wait is refused (1112) | Rightly replaced: nothing then says when the commit was saved. Stricter otherwise, since `keep`, `drop` and neither must each give an exact answer |
| `lose/backup-goes-beneath-a-unit-that-its-package-enabled` (1178) | Makes the folder that shows that systemd runs | Rightly replaced, since a unit mounts nothing without it. A backup that sees the host's units and not its `/run` is not covered |
| `lose/growing-nodes-old-disk-takes-a-moved-group-back`, `lose/growing-nodes-old-disk-outbids-a-groups-owner` | Lacked their finder's waits, for history to expire and the old disk to listen | **Weaker,** since they could miss their trigger. They have those waits now, and hold |
| `planted/bugs.toml`, `planted/groups.toml`, `planted/replication.toml` | Four planted bugs name a new test | As strict: each is still planted. But the general tests that once caught them no longer do |
| `reproductions/bugs.toml` | The scripts of 1092, 1095, 1102, 1122, 1124 to 1126, 1130 and 1131 left CI when they were closed | **Slightly weaker,** by the usual rule. Only scripts cover the client's half of 1124, so two cases came back |
| `.ci/run` | Adds the tenants' checker. Fault tests share the machine with other stages | Stricter in what it runs, and each failure still fails it. Tests that wait by the clock may fail more often |
| `tenants/lies.py`, `tenants/users.py` | Two forgeries take any fitting call, and the last dump has `--ages` | As strict. Each must still be caught by its own check, and a history with nothing to falsify fails |
| `store/identities.rs`, `store/rules.rs` | A repeat gets the conflict that a `born` was given, and a whole list of ages needs 1 GiB | Rightly replaced, with their fixes. `unchanged.rs` has the repeat with no `born` |
| `directory.rs` | A commit precedes the read of a linked copy, and the test of 1127 has no idle checkpoint | Rightly replaced: an observer may lag, and a hole behind a checkpoint loses nothing. Stricter in its cases |
| `fleet/auto.rs`, `backups/restoring.rs`, `fleet/slips.rs`, `groups/letters.rs`, `groups/refusals.rs`, `safety/damage.rs`, `storms/rounds.rs`, `store/sweeps.rs` | A shared setup, an import or a new field | As strict |
| `lose/node-says-empty-the-only-copy-after-an-abandoned-growth` (1169), `lose/replica-keeps-ages-made-up-from-dates`, `wrong/retry-after-a-lone-rollback-doubles-a-letter`, `test_reproductions.py`, `storms/tenant.rs`, `store/stress.rs`, `store/unreadable.rs`, `tenants/replay.py` | An excuse is gone, or more is required | Stricter |

**Seed 20 is no regression.** At 9b215531 the same storm fails in the same way with seeds 123, 158 and 191, but CI runs only 0 to 23. A bisection shows that seed 20 first fails at bb6645b6.
That commit only has a compaction write more pages, and storms compact, so the seed presumably takes another course from there. Seed 158 has meanwhile stopped failing.

The excuse could lower a group's floor to 0, so a new tenure must now also pass every key that it keeps. Seeds 0 to 320 hold with that.
A revival that only the catalogue records is still caught with the excuse, by seed 2, and is now a planted bug.

## From 573d479a to 1c7f9c9a

A tester that wrote none of these changes read them.

| Test | Change | Verdict |
|---|---|---|
| `crates/cli/tests/cli/fleet/backups/schedule.rs` | `…emptied_survivor_takes_its_backups_back` is now `…_forks_the_place`: the root must be in `fork-1`, and a plain restore must refuse. Its sibling only moved into a helper | Rightly replaced: the old behaviour was bug 1202. It no longer restores that root, but the script below does. The sibling is as strict |
| `crates/cli/tests/cli/groups/safety/damage.rs` | The `status` after the source's restart is retried | As strict on its subject: the 6 s and the assertion are the same, and begin once the source is open. It no longer requires the first `status` to succeed |
| `crates/store/tests/held_memory.rs` | Imports, and a new test | As strict |
| `crates/store/src/maintenance/windows.rs` (tests) | The helper `run` is split into `table` and `run` | As strict: same values, no assertion changed |
| `testing/groups-sim/tests/storms/interrupted.rs`: `a_move_ends_though_its_target_never_gains_on_the_callers` | Covers an operator's move too | Stricter |
| The same file: `a_long_pause_is_made_for_an_operator_but_not_for_balance` | Removed. `nothing_is_sealed_before_a_burst_has_been_copied` bounds the pause instead | Rightly replaced as to the pause (1196, 1197). **Weaker** as to ending: with slow rounds, an operator's move had to end and a balancing one to be cancelled, within 30 rounds. No passing test requires either now (open as 1200, with an expected failure). The new test allows 8 s where the code aims at 5 |
| `testing/reproductions/lose/emptied-survivor-keeps-the-backups.py` | If the restore refuses and names `fork-1`, it restores from there | Rightly replaced (1202). It accepts more, a refusal as well as the value, but an older value still fails, and schedule.rs pins the refusal |
| `testing/reproductions/lose/old-disk-that-finishes-growing-takes-a-moved-group-back.py` | The growth runs in the background. If it has not ended in 40 s, the paused owner is woken | Rightly replaced: the fix makes it wait, and the verdict is the same. Slightly **weaker** twice: `add-replicas`' exit code is no longer checked, and a broken build that needs over 40 s to grow (150 were allowed) loses its trigger and passes |
| `testing/reproductions/bugs.toml` | 1188 and 1192 move from `open` to `fixed`. 198, 1146, 1189 and 1190 leave `open`, and their scripts no longer run in CI | Rightly replaced: each of the four has a test in Rust |

## After fd5f8b51

Testers that wrote none of these changes read them, except where noted.

| Test | Change | Verdict |
|---|---|---|
| `controllers_split_balance_and_retire_with_no_loss` | 72 seeds, from 24, after none of those ended a retirement | As strict on safety. **Weaker** on progress |
| The scripts of 1212, 1216, 1217 and 1222, and `it_does_not_choose_between_two_recoveries` | They follow their fixes | As strict, or rightly replaced |
| The script of 1223 | It gives `--within` | Weaker, so it now checks the dumps' contents. That form was not read again |
| The script of 1241, and `recoveries/steps.py` | No pause before the loss; a refused `init` starts over | Each had lost a check, which is back. Not read again |
| `tenants/replay.py` | *Unknown* is excused with no `born` on a full disk | Sound: the manual states it |
| `recoveries/alerts.py` | A frozen lone node raises `NoLeader`, not `NodeNotReady` | Fits 1154, but the manual's new sentence on `/readyz` **narrows** P371 |
| The script of 1228 | It passes over a slow disk in the status, which failed it under load | Not read by another |

## From 0.5.0 (797f5fd2) to d432885d

A model that wrote none of these changes read them. It ran only the tests that it changed or put back.

| Test | Change | Verdict |
|---|---|---|
| The scripts of 1021 (`stuck/abandoned-*`), 1132, `lost-node-removes-the-recoverys-survivor` and `earlier-recovery-with-a-new-node-takes-the-partition` | They require or accept a stop and one `--keep`, where the partition had to go on | **Weaker, and so is the promise:** the return of a replaced survivor now stops a healthy partition, even with a catalogue. 1132 is closed by making its stop the rule. Stricter on wrong answers |
| `a_lone_receiver_on_an_old_disk_is_dumped_only_once…` | Dumps the sender first, and takes any failure of the first dump | **Weaker, and so is the promise.** The first dump fails only since nothing serves the group. Once it is served, a dump exits 0 without the letter for about 2 s, where 0.5.0 waited. That was so when this was read. The fix of bug 1285 then restored the promise, and the test no longer dumps the sender first. The table below has the verdict on that form. An erasure held in 7 of 7 runs |
| `abandoned-recovery-keeps-the-backups` | Requires a fork and a take-over, where a plain restore had to give the last commit | **Weaker** in needing an operator. A later commit hid whether the last was ever backed up: it now restores the fork too |
| `testing/upgrade calm` | Excuses a cancelled move | **Weaker** than its first form, and than 0.5.0's manual, which cancelled only one direction. It excused a move between two old partitions too, and no longer does. Before the rise it also repeats a move that is refused for itself (1331), whichever release refused |
| `testing/recoveries/upgrade.py` | Deleted for `testing/upgrade` | Stricter on commits, feeds and levels. Its check of a retention rule is back. Its `lag` and `down` scenes have only the storm's random faults as heirs |
| `erasure-during-an-upgrade-delivers-letters-twice` | Deleted | Back, from 0.5.0, since a partition may now be mixed. It still holds if letters are disowned at level 4, so it does not test that gate |
| The other five deleted scripts, and two tests of nodes up to 0.4.0 | Deleted | Rightly: the changelog drops those releases |
| The scripts of 1032, 1132, 1252 and 1259 | Left CI with their bugs | Back in CI |
| Ten scripts of a lone node's old disk | Run the `force-recover` that the node asks for | The recovery passes over the code that they tested, unless they get `upgraded`. Four more of CI's cases now have that twin |
| `dumps-drop-*`, and three tests of a feed's rollback | Start on 0.5.0, or with the catalogue down | As strict: that keeps their rollback unnoticed |
| Ten scripts of unmounted volumes | Follow the new refusal | Their mount points are on the store's file system, which alone is refused, so their units and tables are inert. One now has a point on a third. No test names the refusal for the root file system |
| promises `three-catalogue` | With no new leader, the doubtful election comes 11 s after the recovery | The old test was wrong: 0.5.0's manual gave the leaders 10 s too. As strict as that promise. Real nodes no longer meet that election within those 10 s |
| promises `budgets` | A closed loop, for 5,000 commits a second | The old test counted the client's shedding. As strict: as many commits, whose errors count, and the same bounds. It no longer implies a rate, which no promise gave |
| promises `unsynced-lone` | No log may lose what a checkpoint covered | Stricter. The old aim was bug 988 |
| promises `three-cut`, `hot` and `scheduled` | The relay is a process, and the old catalogue is stopped | As strict |
| `an_erasure_fails_if_it_misses_a_copy` | Replaced | Stricter. `erase-in-a-mixed-partition-misses-no-copy` keeps the refusal |
| `a_client_that_knows_no_born…`, `conflict-with-no-born…` | A condition with no `born` is invalid | Rightly replaced, but 1185 is closed by refusing what 0.5.0 took. The changelog says so |
| `only_changes_are_copied…` | 13 requests, for 11 | Weaker, by the cost of 1243's fix |
| Tests of appends, of backups' rollbacks, of tokens and of abandoned restores | Follow their fixes | As strict, or stricter. `machine-that-went-back…` no longer checks the refusal's words |
| `links_are_followed_but_not_through_a_volume_that_may_hang` | Deleted with its code | Rightly |
| The simulations' storms, and the planted bugs | New cases, and renamed lines | As strict: no seed or limit changed |
| `.ci/run` | Stages | It runs every command that it ran, and more |

These changed after that reading. A tester that wrote none of them read them, and ran none.

| Test | Change | Verdict |
|---|---|---|
| `a_lone_receiver_on_an_old_disk_is_dumped_only_once…` (1285) | The put and the sender's dump before the last dump are gone | Stricter than the form above, and its last check is 0.5.0's again. Still **weaker** than 0.5.0's: the first dump may fail for any reason, and does so since nothing serves the group. So nothing forces a dump between the revival and the letter's return, which the last dump meets only by timing |
| `wrong/revival-on-the-last-release-reuses-numbers` (1291) | No older test changed. Against its finder's script, it accepts a revival that waits and names the upgrade, and adds `follower` | Rightly replaced, since the fix is that wait. The verdict is the same, and it must be the lingering copy that serves. Slightly **weaker** twice: `control` is gone, and a failure of the `compact` that sets the trigger goes unnoticed |
| `testing/upgrade` (1331) | Before the rise, a move that is refused for a move to its own target is run once more | Rightly replaced for a node of 0.5.0, which keeps the bug, and the second run is judged as before. Slightly **weaker** in excusing an upgraded node too. The simulation's new test covers that one at each step |
| `test_only_a_writer_may_spend_a_number_and_only_in_the_pool` | Spends a drawn name's number, since bug 1282 forbids a chosen name to a limited certificate | As strict: the same three callers and verdicts. It also requires that the chosen name is invalid, though only through `Commit` |
| `stuck/no-reads-beside-a-follower-with-failing-flushes` (493) | Either sound node may lead when the fault begins | As strict: the same load, waits and verdict, and it still kills a sound node of the right role. A change of leader during the load gave "cannot tell", and now passes unseen. The one that was seen, on a crowded machine, was not traced |

These came later still. Another tester that wrote none of them read them, and ran none.

| Test | Change | Verdict |
|---|---|---|
| `observers_show_only_returned_roots…` | Fills the disk again until a commit is refused, and both waits have a limit | As strict: it still needs a refusal and then a recovery, and a hang is now a failure |
| `an_early_key_is_found_in_one_run…` | Became `a_search_for_old_keys_reads_no_younger_run…`, with the code | Rightly replaced. It keeps the five cases, and adds a delete in the log and a broken table. The tree's model checks each search too |
| `followers_wait_longer_for_a_leader_that_has_been_late…` | 10 s between its pauses, for 0.5 s | Rightly replaced, since close pauses now make a leader give way. The pauses and both assertions are the same. No test now requires that a leader outlasts three close pauses, and a leader that lost and won again has longer to go unseen |
| The cluster's simulation | Each node has a zone of its own. Its operator skips the hint `cluster confirm --all` | As strict: no older storm's seeds or limits changed with these. A node with no zone is no longer what it runs by default |
| `the_catalogue_is_confirmed_recovered_and_recreated…` (1176) | The wait for `cluster confirm` comes after the forced recovery | Rightly moved, unchanged. A new test requires that there is no such wait before it |
| `hung_votes::it_does_not_count_while_voters_change` | The disk hangs as the promotion begins, and not before | Rightly replaced, with the same assertion. Slightly **weaker**: nothing asserts that the hung disk still lacks the promotion's entry, which the old order forced |
| `promise/expiry-leaves-a-quiet-store-unreadable` | The tools get `--addr` in place of an empty commit by hand | As strict. The refusal must say more, and the last backup no longer has `--allow-stale` |
| `a_groups_rules_move_with_it…` | The list must be exactly the group's rule and the pool's two | Stricter |
| The simulation's `keyed`, which is new | Needs both endings, where it needed over 500 orders | Rightly mended, since there are 416. It no longer notices if the search shrinks |
| `stuck/newer-disks-do-not-bring-a-partition-back` | Follows a message's new words | As strict |
| `testing/tenants`, "unknown only by a timeout" | Also allows a commit under the caller's own identity that its client has shed | Rightly replaced: the manual says that such a commit is unknown. It excuses only that message, but does not check that the client was overloaded |
| `reruns::a_rerun_shuts_out_its_own_task_and_no_other` | Keeps both connections until the other commit has landed | Stricter, since the abandoned commit has longer to land |

These came last, and a third tester that wrote none of them read them, and ran none. All but the last three rows are in `testing/control-sim`, which is new, so *weaker* there means weaker than its first form.

| Test | Change | Verdict |
|---|---|---|
| The ledger's refusals | A refusal no longer binds after a command that may bring an older history back | **Weaker.** The case is real, and the guarantees name only crashes, restarts and elections. But the pages on Python and the gateway say "never", and none says that a refused commit can come back. The excuse is also too wide: a recovery, restore or recreation of any partition will do, even for a commit that was refused at its first try, which no history can have |
| The ledger's receipts | After such a command, a retry may give an earlier `seq` than the last receipt | Rightly replaced: that is the original receipt, and a key that counts twice still fails. Slightly **weaker** in taking any lower `seq`, after a command on any partition |
| The loss of a forced recovery | It may begin above the survivor's saved `seq`, where it began above the printed one | The manual allows it, since it promises no `seq`. The command's "at seq N" still suggests one. **Weaker** than it need be: if the one `status` before it gives no `seq` for the survivor, the floor is 0, and any loss in that partition passes |
| `cluster confirm` beside a catalogue | Allowed while a new or recovered catalogue may lack its lists | The page on replication allows it: with no list, a candidate waits for an operator. The page on failures says only "no catalogue to ask". Slightly **weaker** than its reason, since it excuses any partition until the storm next settles, and not only a lone node |
| The old cluster after a restore | Its addresses are no seeds, and clients rest while it runs | Sound: the manual says to turn the old machines off |
| `left` ranges, and "after a recovery" | A lone node's restart may cause them | The manual allows the cancelled move, but "after a recovery" then misleads. A stale or revived range with no recovery still fails, and so does a `left` one after a retirement. The stricter form was never committed, so it was not compared |
| The drill | Swaps a place only if another remains | Sound: nothing could tell a destination's only place from the drill's own. The check of the dumps still runs |
| `only_a_state_that_is_new_is_progress`, and the tests of a recreation's number | 0.5.0's exact words, and a random number that is passed in | As strict, with a new test for the field that replaces the words. They no longer show that a command draws a fresh number each time |
| `test_slow_callers_hold_bounded_memory…` (1470) | Requires 408 and 504, both *unknown*, for 408 and 429 | Rightly replaced, and stricter in checking `error`. The manual says so of a request that did not come whole, and another test still requires 429 of a whole one |
| `a_record_lasts_ten_minutes…`, `test_grants.py` | The timekeeper gets its slice back, and `Groups/List` is checked | Stricter: each of the timekeeper's commits must now be saved |

These changed after 79ac05ee. A reader that wrote none of them read them, and ran none.

| Test | Change | Verdict |
|---|---|---|
| The rig's "dirty only" | A node's log goes through a pipe. One of its two rests is excused if its status shows an owed checkpoint or an election | The pipe is right. The excuse is **weaker**, and wider than its reason: it takes any number of bytes, and also applies if `status` fails or the node lags. No report counts the excuses. The other rest still catches a write for each empty commit, but a write that only follows load can now pass |
| `a_client_that_knows_of_a_recreation…` | Its mock nodes have a cluster's nonce | As strict, or stricter: the old nodes can no longer be shunned as strangers. This mends the failure that is called untraced below |
| `a_standby_region_takes_over`, which is new (1581) | Seed 8 became 9 when the simulator panicked, and now both run | The move was against the rules, and is undone. The world now ends a guest with no handler, as Linux does. Seed 8's course had changed by then, so no test shows that this mends the panic |
| `modules_depend_one_way` | Moved, and holds four crates. Files of tests and named knots are exempt | Stricter. The store has no such file and no knot |
| The manual's tests | The index covers the journal's folders but for the bugs'. The import is found by its command | As strict |
| The control simulation | Three new episodes, and an upgrade tries to set a hold | As strict: no check, seed or limit changed, though mixed storms and upgrades take other courses |
| The cluster's simulation | Health allows for standbys, and a cut covers 16 nodes | As strict with no standbys |
| `every_metric_in_the_alert_rules_exists` | Also scrapes a mock standby | As strict for the older metrics. It does not show that a real standby has the new ones |
| Two planted bugs in `catalogue.rs` | Follow the code | The same bugs: the revival's still keeps the catalogue's raise alone. They were not run again |
| `requests_with_no_way…`, and the rig's `assert_passes` | Also check the intervals, and a row of the report | Stricter |
| The quick decoder's test | Sends the tenure in a second group, as the client does | As strict, with the same damage and bound |
| `.ci/run` | Stages ask for cores, so fewer run at once | Every stage still runs, with the same limits. Tests meet a less crowded disk, which had exposed races |
| The rig's nodes, and the harness's ports | Nodes serve metrics and log slow commits. A port's claim is shared with `cluster up` | As strict |
| Tests of owners, reviews, maps, seats and fleets, and Python's `Cluster` | Moved, renamed, split or given a new field | No check changed |

These changed after 4c06cdf3, and were read in the same way.

| Test | Change | Verdict |
|---|---|---|
| The rig's "dirty only" | An election from two seconds before a rest excuses it, where it was one | **Slightly weaker.** The cause is sound, and still only one rest can be excused |
| `the_floor_waits_for_an_old_member…` | Both upgraded nodes restart, where one did | As strict |
| `two_old_disks_give_way…` | Also runs with no catalogue | Stricter |
| `each_earlier_copy_of_a_disk…` | Its late cases had a second erasure added | That lost the case with one erasure, so now both run |
| The test of a switch's cursors | Waits for a snapshot's entry before it commits | As strict |
| The relay of `testing/promises` | Links share one listing of sockets | The same faults and limits |
| The production setting | Bursty loads get up to three times the clients | No fault test, but their earlier figures cannot be compared |

## Yet to be read

`a_held_locate_ends_with_news_and_not_with_a_commit` waited for the node's looks of every 2 ms. It now causes them, and adds that no others come. The mock nodes of `trio.rs` announce their changes, as real ones do. The simulation's complaints name a caller, always the same one.

`test_a_group_is_found_though_the_partition_that_it_left_is_dead` has a new case, in which the client's only address dies too. It hung in CI, and in 12 of 12 runs in memory, where the move takes under a second. A client first fetches the map a second after it finds a partition at its own address, so it knew no other node. That case now fetches the map first, and passed 12 of 12. The older case is as it was.

`wrong/revival-on-the-last-release-reuses-numbers follower` once could not make its node lead by killing the others in turn. It now pauses the third node, and has the leader hand over. Its verdict is the same.

Two tests in the node's `failover.rs` now force their setups, and assert what they did. One freezes the old nodes until its client has the new map, since they could answer first, and makes its clients after the first map. The other starts its two streams in turn, since they could share one barrier. On crowded cores the first still failed 3 of 500 runs. The one that was read had its first commit refused, before any recreation, since the client took a mock node for a stranger. That is not traced.

Each test in `python/tests` that sends SIGSTOP, and one in `typescript/test`, now waits until the process has stopped (1888). The two tests and the script that fork under gevent first install its handler for SIGCHLD (1887). Their assertions, limits and workloads are as they were.

## With level 6

Running nodes of 0.5.0 are now refused, so the tests that needed one beside this build changed.

| Test | Change |
|---|---|
| The backups' `level4.rs`, and two tests of recoveries at level 4 in the cluster's simulation | Deleted with the code that wrote format 4 and drew eras from clocks. `stuck/recoveries-of-the-last-release-stop-the-next` still opens what the real 0.5.0 stored of those |
| `a_recovery_ends_all_those_that_came_before_it` | Its first three recoveries now have lineages |
| `only_a_state_that_is_new_is_progress` | Gives the fetched bytes in their field, where 0.5.0 gave them in words |
| `UpgradedPool`, in the scripts of lone disks | 0.5.0 still makes the disks. All nodes are upgraded together, where some stayed old |
| The three `an-old-lone-disk-… upgraded` | Their old disk is of 0.6.0, which takes notes. **Weaker** for a disk of 0.5.0 |
| `erase-in-a-mixed-partition-misses-no-copy` | Beside 0.6.0 an erasure must reach a copy that is down, where beside 0.5.0 it had to fail |
| `testing/upgrade` | No failed move is excused. Timers must work throughout, where they had to be refused |
| The control simulation's upgrade | No longer expects a hold or an erasure to be refused |
| `dump-of-groups-fails-on-a-bad-watermark` | Its stopped store needs a flag since bug 1750, and has `--allow-stale`, which still reads the stamp |

## With the fixes after 0.6.0

The testers of the fixes read these, and had written none of them.

| Test | Change | Verdict |
|---|---|---|
| `a_take_that_arrives_between_two_verdicts_does_not_apply` | Catches both verdicts, where it relied on the order of their arrival | As strict |
| `reads_spread_over_followers_only_on_request` | Any of many bursts may reach both followers, where one had to. It adds that a burst ends beside a frozen one | **Slightly weaker.** See bug 1852 |
| `promise/one-expiry-leaves-observers-nothing-to-read` | Passes with `--durable`, and checks the value | **Weaker** in that the old flags no longer answer |
| `every_request_leaves_in_order_and_none_is_left_waiting` | Orders each group's and each name's commits, where it ordered a range's requests | **Weaker on purpose.** It is what the manual promises |
| `a-hold-leaves-a-keyed-commit-unknown` | Meets a conflict, where it met `held` | As strict, but it no longer reaches that record |
| The groups' storm, in `checks.rs` | Allows the timers' index of a live copy | It would miss a leaked entry there |
| The scripts of holds | Put a key first | As strict |
| The scripts of 1751, 1810 and 1849 | Run beside 0.6.0 | They guard against a return, and show no fix, since their faults needed 0.5.0 |

Nobody else has read these two. TypeScript's test of timers first puts the key that its `delete` with `afterMs` names, since a timer on an absent key now does nothing. The test of bug 1741 blocks its place in one step.

`stuck/full-lone-node-erases-nothing-after-a-restart` dumps a second time after the error of bug 1929, and after no other. Its earlier form is that bug's test.

The tester of the last fixes read those under "Yet to be read", and found them as strict. It found two gaps under "With level 6". The control simulation's upgrade now tries no hold or erasure beside an old node, where it could expect them to work. And `wrong/snapshots-from-before-the-upgrade-go-unnoticed` no longer has a disk of 0.5.0.

Barriers are now asked for by a thread's rounds, so a test can no longer tell streams apart by the task that asks. `a_read_does_not_wait_for_the_barrier_before_its_own` sends its three reads on one stream of its own, where it counted the client's.
`reads_that_leave_a_backlog_at_the_leader_do_not_block_its_commits` waits for a new barrier, where it waited for a new task.

## With the work on crowds

| Test | Change | Verdict |
|---|---|---|
| The script of 1777 | Saves one commit before it asks (bug 1941) | Stricter: it showed its fault in 70 runs of 70 |
| The script of 1778 | Has 300,000 senders. With half as many its wait came down to 6.4 s, against a limit of 5 | Stricter |
| The script of 1188 | Dumps again for up to 15 s after the error of bug 1929, and after no other | **Weaker:** any number of lost snapshots in that time passes. It still fails on its own bug, and stands only while 1929 is open |

## With direct calls

| Test | Change | Verdict |
|---|---|---|
| `wrong/a-proxys-denial-calls-a-saved-commit-invalid` | Its proxy takes the entry for direct calls out of the client's settings, as any proxy that speaks HTTP/2 does | As strict |
| Nine tests of the node, marked `both_ways!` | Each runs with direct calls and with gRPC, on two threads | Stricter |

The inbox's test polls by hand, and now counts its wakeups too. Three tests of `Spread::stand_in` pass its new arguments, and assert what they did.

`test_a_group_is_found_though_the_partition_that_it_left_is_dead` no longer fetches the map before its seed dies, which hid bug 1770.

A tester who wrote none of these read every older test that changed with the work on crowds. It found them as strict, but for 1188's script and these:

| Test | What it found |
|---|---|
| The test of idle connections | Its replacement left out the sweeping task and the next dial. `an_idle_clients_line_is_dialled_again_unless_it_was_still_called` has them again |
| The node's tests that use the client | All but nine now cover direct calls alone, and no longer the client's gRPC streams |
| `a_read_does_not_wait_for_the_barrier_before_its_own` | It no longer shows that the client uses one stream |
| `joined_headers_ask_for_all_that_either_does` | It went with the joining of messages. `each_stream_of_a_round_is_judged_by_its_own_header` is new |
| `test_each_open_bug_has_a_test_that_exists` | It lets a fixed bug's script have cores of its own |
`test_a_group_is_found_though_the_partition_that_it_left_is_dead` no longer fetches the map before its seed dies, which hid bug 1770. Nobody else has read this.

`an_equal_value_keeps_only_the_timer_that_was_dumped_with_it` is now `an_overwritten_equal_value_gets_the_dumps_timer`. It asserted that an equal value keeps a timer with a lower `seq`, which was bug 1954, and now asserts that both keys get the dump's. A tester found that **weaker:** it no longer holds an untouched timer to its deadline, which is now the expected failure of bug 1967.

The scripts of 1776, 1824 and 1826 press harder, under the same limits (bug 1964). A tester who wrote none of that found them as strict.

The test of a client that knows of a recreation no longer sets its scene within 500 ms (bug 1968). Nobody else has read that.

**Weaker:** the expected failure of 1906 could pass in CI (fault 1969). That bug is fixed, and its test counts operations.

The script of 1807 wipes the node that `grow` names, and grows again, as the manual now says. The scripts of 1808 and 1809 became steps of `testing/kubernetes`.
For bugs 1956 and 1967, and not yet read by anyone else:

- `an_overwritten_equal_value_gets_the_dumps_timer` now also gives its dump's timers the ids of another history. The assertion that it had lost is back, in `an_overwritten_key_keeps_the_very_timer_that_was_dumped_with_it`.
- `each_of_several_restores_leaves_the_keys_that_its_moment_had` ends with six records of loads, where it had one note.
- `a_late_replay_after_its_groups_restore_sends_no_letter_again` is stricter, with a second restore before the replay.

`the_lease_is_short_only_while_there_are_standbys` asserted that one standby and the catalogue stop a partition, which was bug 1785. It now asserts the same times of two standbys, and the stop for one voter. `a_region_that_could_not_take_over_is_refused` requires the first switch to refuse. Nobody else has read these.

`malformed_frames_are_refused` expects "parts, and the limit is 201000", and no longer the exact count. That is now one less for a single `Commit` (bug 1819). Nobody else has read that.

Nobody else has read these yet:

- `a_fetch_gains_on_logs_that_grow_faster_than_its_rate` has disks of 256 MiB. With larger ones the leader now keeps what follows the first image (bug 1782), so there was nothing to gain on. Its load and its assertion are the same.
- In `a_copy_that_only_just_keeps_up_with_its_feed_is_cancelled`, empty commits are now quick. Where they take a second too, pages are larger (bug 1258), and that move ends with a pause of 3 s.
- One test and five scripts that add a plain partition to a pool give `--plain` (bug 1845).
- The script of bug 1188 no longer dumps again after "this snapshot is gone" (bug 1929).
The script of 1974 follows the manual's new step 1. `a_snapshot_of_some_lanes_does_not_stand_for_that_of_others` now requires a reset for a cursor of 0.6.0 (bug 1979).

`a_proxys_own_bytes_are_no_sign_of_its_node` lets its first call after the outage fail (bug 2000). The test's author has read that.
The expected failure of 1096 now has four callers, since one no longer passes the bound surely. Nobody else has read that.
- `stuck/a-storm-of-names-and-addresses` has cores of its own and stores on tmpfs, and must pass (bug 1484). Its limits, faults, load and seed are the same.
Two tests of `groups-sim` follow the index of outboxes (bug 1773): `rounds.rs` gives `next_old_stubs` its seeks, and `mail.rs` lists outboxes by the index, and checks that against their keys. Nobody else has read that.

## Made strict again

A review listed the tests that had been weakened, or could not fail. Nobody else has read these changes to them.

| Test | What it requires now | How it was seen to fail |
|---|---|---|
| The rig's "dirty only" | No write is excused. A rest begins once a node is checkpointed under a steady leader, and is measured anew after an election. A node with no whole rest after the load fails. The load may still cut the first rest short, or away | Ten forged courses in `test_rest.py` |
| `control-sim`'s losses | A recovery excuses its own partition's commits above the `seq` that it told of, the commits of groups that moved to or from it, and its groups' letters. A loss that is told with no `seq` fails. After two histories, that partition may still lose any commit of its own | Forged events in `ledger.rs` |
| Its refusals | Only a retry may apply after its refusal, and only if its own partition was revived | The same |
| Its ledger and operator | **Two false alarms are gone.** A read may see a lost commit that a retry with no answer has saved anew, which must then stay (2002). The operator gives `cluster replace --off` when `status` asks (1897) | |
| `testing/upgrade` | Only a saved commit is progress, and no commit or move of the storm may fail, but for one move from its lone node for each restart of that, which the manual says is cancelled. A first form lacked that exception, and failed 2 runs of 5. The error blames "a recovery", though there was none. `absent` is new: two releases make a majority, and a copy comes back too far behind for the logs | Writers whose commits all conflict |
| `testing/gateway` | The feed shows when each door was shut. Each saved condition held, each conflict has a cause, no read fails, and each move ends | Four more forged records, in every run |
| `testing/kubernetes` | A returning pod is up only once it is settled. A backup must pass `backup check`, and restore | A kubelet that ends the drain early |
| `testing/production` | It exits 1 on a failed switch or on differing roots | A switch that was made to fail |
| promises `three-catalogue` | It waits for `cluster status --check`, which now fails while a list is lacking, and sleeps no more | Not tried |
| promises `budgets` | It ends with 30 s at a fixed 5,000 commits a second, for answers and memory | Forged facts |
| `wrong/lone-receiver-is-dumped-before-its-sender-has-answered` | New. It meets the guard on letters by a cut link, where the test in `letters.rs` meets it only by timing | A dump with `--without-letters` |
| `promise/restored-timer-has-the-time-that-it-had` | New. A restored timer has lost only the time in which nodes ran. It had 0.7 s less than before its backup | A timer that was 4 s short |
| `lose/backup-by-hand-goes-under-an-unmounted-volume` | The mount point on a third disk is back, and is in `fstab` | 0.6.0 |
| The controller's simulation | A spare replaces a node with a bad disk after ten minutes, and no sooner | A probe that never tells of the bad disk |
| `keyed`, and `close_pauses_cost_at_most_a_handover` | All 416 orders. Three close pauses bring no election but a handover's | Not tried |

A first try met the guard on letters by pausing the sender. That cannot work, since the receiver's revival needs the sender too. Nor does a mere restart arm the guard.

**Still weak:** `testing/tenants` excuses a shed commit without checking that its client was overloaded.

`a_slow_leader_does_not_make_its_clients_poll_the_others` moved to the client's model, where it counts questions and not bytes (bug 2012).

## From 8c068549 to 71866e87

A model that wrote none of these changes read them, the older ones that nobody had read, and the changes to the manual. It ran no test. A star marks a change that its author had not listed.

| Test or promise | Change | Verdict |
|---|---|---|
| `stuck/a-storm-of-names-and-addresses` (1484) | Stores on tmpfs and cores of its own. It must now pass | **Easier conditions, and closed too soon.** It can fail CI again, which is stricter. But it has no real syncs now, and tmpfs was tried and undone before, since it stalled there too. That stall and the miss after a fault were never explained, and are in no list |
| `stress/many_groups.py`\* | After two misses, an idle leader is judged 40 to 50 s after the last write, where it was 10 to 20 | **Weaker,** and not needed: the second run held in the first window. The p99 missed once, held on a rerun, and is in no list |
| Its small form\* | Watches for 3 s, where it was 10 | Slightly weaker. CI runs neither form |
| `memory.rs`, "the most gets"\* | 100,000 gets for 200,000, and then of an empty shard | **Weaker.** It is at half of the limit, and finds no key. Bug 1823 read keys that exist, and its script has left CI |
| `memory.rs`, held deletes\* | 24 values of 1 MiB, for three of 8 | The same bytes, and the load of 1825. Held values of the largest size are no longer tried, and no reason is given |
| `bugs.toml`\* | The scripts of most closed bugs left CI | **Weaker** for 1821, 1825, 1869, 1871 and 1892. No test in CI now judges the peak under their loads. For the others it is the usual rule |
| `lose/backup-by-hand-goes-under-an-unmounted-volume` | The point on a third disk is in `fstab` | Stricter for that point. **Weaker** for the folders beneath it, which had to be refused with no such entry. No script has that case now |
| `a_copy_that_only_just_keeps_up_with_its_feed_is_cancelled` | Its empty commits are quick | **Slightly weaker.** The fix of 1258 changed the old load's result, and no test has that load now |
| The script of 1807 | The operator wipes a second node, and grows again | **Weaker** than its finder's, by the stated cost of that fix |
| The script of 1974 | Follows a new step 1 | **A changed instruction, and no changed code.** A backup by hand still restores no pool. The way that the manual now gives is tested whole |
| `stuck/crowd-never-recovers-from-a-pause`\* | Finds the leader before the load, and no longer at the fault | **Slightly weaker.** After an election in between, its fault hits a follower |
| `a_proxys_own_bytes_are_no_sign_of_its_node` | One call may fail | **Slightly weaker.** Any error passes, where the race explains one |
| `malformed_frames_are_refused` | No count of parts | **Slightly weaker.** It could require either of the two counts |
| promises `three-catalogue` | Waits for the status check | **Slightly weaker** in that the list no longer has to come within 11 s. Stricter on the status |
| The rig's "dirty only" | No write is excused | Stricter in the rest that it judges. But the last may end 20 s later, and a missing first one fails nothing. Late checkpoints or elections in both rests used to fail, and now pass |
| `testing/upgrade` | No commit or move may fail, but one move for each restart of a lone node | Stricter: the old storm judged no move, and the manual has that exception. The excuse is not tied to the time of a restart. CI does not run `absent` |
| The expected failure of 1906 | A count of operations | Rightly replaced, though nothing in CI bounds a flood's time |
| The scripts of 1808 and 1809 | Steps of `testing/kubernetes` | As strict. The mending upgrade no longer waits until the first job runs |
| The expected failure of 1096 | Four callers, for one | It shows the same bug. One caller still passes the bound, so its fix must hold for both |
| `wrong/short-outage-sets-the-timers-clock-back dead`\* | The leader is paused, where it was killed | Right, since a kill does not show 1992 |
| `stuck/large-node-stays-behind-after-a-crash`\* | The last three seconds must be quick, where any one had to be | Stricter |
| `control-sim`'s losses, refusals, ledger and operator | Narrower excuses, and two false alarms are gone | Stricter. A commit counts as saved anew only after a later try and a loss that covers it |
| `testing/gateway`, `testing/production`, `testing/kubernetes`, promises `budgets`, `keyed`'s orders, the controller's bad disk, close pauses, and the two new scripts of letters and timers | More is required | Stricter |
| The script of 1188, `a_region_that_could_not_take_over_is_refused`, and `test_a_group_is_found_though_the_partition_that_it_left_is_dead` | A retry or a crutch is gone | Stricter |
| `the_lease_is_short_only_while_there_are_standbys`, `a_fetch_gains_on_logs_that_grow_faster_than_its_rate`, and `an_overwritten_equal_value_gets_the_dumps_timer` | A new scene, with their fixes | Stricter together with the new tests beside them, which have the old scenes |
| `a_late_replay_after_its_groups_restore_sends_no_letter_again`, `a_snapshot_of_some_lanes_does_not_stand_for_that_of_others`, and `mail.rs` | A second restore, a reset, and a check of the index | Stricter |
| `each_of_several_restores_leaves_the_keys_that_its_moment_had`, `rounds.rs`, and the users of `--plain` | A new record, argument or flag | As strict |
| The tests of 1741 and 1968, and TypeScript's test of timers | Their setups | As strict |
| The scripts of 1792, 1894 and 1940, a planted bug of leases, the client's model and its tests of overload, and `what_is_encoded_last_may_be_missing`\* | A new case, or a port | As strict |
| Known issues 1199 and 1096\* | Large requests "can add up to 136 MiB too". 1096 has lost its figure | **A sentence for the rest of 1821,** which is closed. The script of 1199 sends commits of 8 kB, so no test shows it |
| The manual on the catalogue\* | Commits "never" waited for it. Now they do not, unless a member is lost too | **Narrower** in words. Leases already did that |
| The manual on regions and restores\* | A lone standby needs `--off`. After more kinds of load a repeat is *unknown*, or its letter is kept under `undelivered/`. A restore during the upgrade ends no key | **Narrower,** as the costs of fixes. Each refuses or says *unknown*, and none excuses a wrong answer. That a new key sends a letter again is left to a warning (2003) |
| The guarantees, and the manual on gateways and observers | Exceptions have shrunk | Stricter |

Since then the scripts of 1869, 1871 and 1892 are in CI again, and `many_groups.py` judges the worst of its last four spells. Leads 2018 to 2020 have what no list had.
