# P1 to P90 at 39b09ee

An outside check of one build, on 16 cores of a shared machine whose load average was between 20 and 135 when looked at. The runs overlapped. O, most of R and most of D had 5 cores.
"Held" means that no run showed a breach, in the ways named, and no more. "Broken" gives the number of an issue that showed on this build.
"Not rerun" marks a known issue that has only a test in Rust, which was not tried: the README lists it, so that promise is not whole either.
No run under random faults lost a saved commit or gave a wrong answer. **The full `testing/promises` fails**, on one rule: that is new, and is 454. Issues 449 to 454 were listed after this commit, and only tests and documents have changed since.

## The runs

All had 39b09ee. No failed run was repeated.

| Mark | What ran | Result |
|---|---|---|
| T | The full `testing/promises --seed 90125`, unchanged, once to its end: 67 scenarios, 2,300,904 requests, 1,877,200 saved commits. An earlier start was stopped after 26 s, before any result, because its cores were not yet free | Exit 1: 66 passed, and `dump-load` failed. Two states were not reached with three copies, which it reports as not exercised: 20,000 commits a second, and a catch-up from an empty disk under full load |
| S | The storm of real nodes, with commits answered as saved or unchanged, and faults. With growth and scheduled backups: seed 1301 (303,109 and 264), 1305 with queues (240,279 and 197), 1304 with tides and more overlap (119,478 and 325), 1307 with tides and values of up to 8 MB (92,843 and 169) | Passed |
| S | Seed 1302 with tides and queues (106,198 and 190), 1306 the same with many backups (59,372 and 73), 1303 with values of up to 8 MB (161,473 and 70) | Passed, and the judge rejected all 25 lies. See the failures for what it only counts |
| O | The storm's direct checks | 10 of 10 held |
| C | The check at high rates: `fast-cuts` (2,064,864 commits, 16 faults), `fast-disks` (1,522,129 and 9), `checkpoints-three` (1,063,812 and 4), `fast-lone` (993,634 and 8), `fast-repairs` (973,825 and 30), `tls` (617,871 and 15), `calls-lone` (374,579 and 28), `calls-three` (290,398 and 27), `lasting` (268,599 and 6, with 60 s of faults for the usual 90), `second-disk` (203,987 and 15), `starts-three` (155,131 and 19), `python` (15,948 and 32), `since-clocks` (1,599 and 14), `held-three` (1,557 and 17), `clocks-machines` (897 and 43), `forged` (28 of 28 caught), `sweep` (2,538 failed calls) | All 17 passed. The three that failed on memory last time peaked at 225 MiB of 256 (`fast-disks`), 234 of 256 (`fast-lone`) and 137 of 160 (`fast-repairs`) |
| R | The 14 scripts of the known issues that have one, once each | 12 showed their fault: 43, 46, 77, 80, 138, 156, 195, 198, 201, 274, 275 and 374. That of 77 is `memory-with-many-large-values`, with 266 MiB of 256; its older `memory-after-crashes` held, at 215. That of 449 could not tell: its load wrote too little |
| D | Short scripts written for this check, on real nodes: P14, P18, P68, P69, an upgrade (P89) and logs that cannot be written (P90) | Held, as far as their rows say |

## The failures

| Run | What failed | Cause |
|---|---|---|
| T: `dump-load` | "A second load changes nothing": it loaded 0 keys, and the root changed | 454. Since af0a835, the fix of 370, `load` puts every equal key again. That is meant, and the manual and the changelog say so, but the rule still demands the same root. With one key and no fault, the `seq` and the key's version rose in 2 of 2 runs, and not on 93c47ae or 5e87bd0. No key or value was lost or altered |
| S: seeds 1302 and 1306 (counted, not failed) | 2 of 3 and 6 of 17 restores were refused | In 1306, which was run to trace it, each followed a backup that had refused a stale directory, so there was nothing to restore. The record of 1302 was not kept |
| C: `fast-lone` (counted, not failed) | 2 deletes were refused as `disk_full`, in a run that fills the disk from outside | Not traced |

## The promises

| # | Verdict | How |
|---|---|---|
| P1 | Broken on ext4 with no journal, where the node still saves: 46 | R. Held in T, S and C, with power losses. 6 and 95 not rerun |
| P2 | Held | T (1,104 dumps against their roots), S, C |
| P3 | Held | T (`torn`, `torn-power`) |
| P4 | Held | T (248,188 observed roots), C (`held-three`: 655, with 899 replies held back) |
| P5 | Held | T (241,595 answers), S, C |
| P6 | Held | T (231,107 fresh answers), S, C (worst fresh lag 798 ms) |
| P7 | Held | T, S, C: observers' roots against the model |
| P8 | Broken: 80 | R. Held in T (300 empty commits) |
| P9 | Held | T (`quiet-*`) |
| P10 | Broken: 274 | R. Held in T (`quiet-*`) |
| P11 | Held | O: 24,474, 24,550 and 24,513 system calls at 16, 4,096 and 65,536 shards |
| P12 | Held | T, S, C: disk errors and full disks |
| P13 | Held | T (27 commands traced) |
| P14 | Held for one node's rate; 2 TB and 300 nodes not checked | D: 4,096 shards and 25,000 commits a second, with none refused or wrong. A lone node took 24,939 a second for 30 s (p99 197 ms), and three copies in memory, with 1 ms added to each fsync, 24,850 for 20 s (p99 598 ms). Under faults C shed load |
| P15 | Held | T (28,431 refusals), S, C |
| P16 | Held; 137 not rerun | T (96,594 conflicts), S, C |
| P17 | Held | T (23,111 conditions), S, C |
| P18 | Held | D: 20 trials of failed writes and syncs, each followed by a kill. A lone node said *unknown* twice, both when every sync of its commit log failed. A leader said it four times, and its peers had the commit. None of 12 refused commits came back |
| P19 | Broken for the retry of a conflict: 275 | R. Held for saved commits in T (20,903 retries), S and C. 137 and 245 not rerun |
| P20 | Held | T (5,189 misused identities), S |
| P21 | Broken: 374 | R. Held in T, S and C. 89 not rerun |
| P22 | Broken: 374 | R, where 198 also ends a bare gRPC stream. Held in T (1,874,610 commits in line order), S and C |
| P23 | Held | O (1,000 lines) |
| P24 | Held | T (46,775 appends after a higher key), S |
| P25 | Held | T (`quiet-*`), S |
| P26 | Held | T (26,871 empty commits, and each conflict had a cause), S |
| P27 | Held; slow links not aimed at | T (15 commits over a limit), S (1303, 1307) |
| P28 | Held for shedding and its end; waits not measured | T (`overload-*`) |
| P29 | Held | O (240,000 commits), T (`three-planned`) |
| P30 | Held; 6 and 95 not rerun | T (137,454 reads), S, C |
| P31 | Held | T, S, C |
| P32 | Held | T (`damage-*`), C (over 220,000 reads shed or failed, none wrong) |
| P33 | Held | T (`scans`, and 32,334 scans under faults) |
| P34 | Held | T (2,689,220 commits), S, C |
| P35 | Held; 37 not rerun | C (`since-clocks`: 120 exact searches) |
| P36 | Held: never late. How early was not measured; 45 not rerun | S (7,661 calls), C (`clocks-machines`) |
| P37 | Held | T (162,004 roots recomputed), S (2,190,235), C |
| P38 | Held | O (three false proofs), T, S |
| P39 | Held for `--history`; the default not checked | T (`history-*`) |
| P40 | Held, but for 374 (P21) | T (9,583 receipts), S, C |
| P41 | Held | T, S, C (`python`: 25,506 reads and two feeds) |
| P42 | Held | T (`three-moved`), S |
| P43 | Held | T, S, C |
| P44 | Held | T (17 cuts), C (`held-three`) |
| P45 | Held | T (`returned`), C (`held-three`) |
| P46 | Held in part | T (`returned`). Not each reason of the table |
| P47 | Held for a new epoch | T (`forced-*`, `recreated`) |
| P48 | Held | T (`pins`, `pins-ended`) |
| P49 | Held | O (a restart under read locks) |
| P50 | Held | T (806 sound stores, 2 damaged ones) |
| P51 | Broken: 80 | R. Held in T (`quiet-*`) |
| P52 | Held | T (`quiet-*`, and six checks of a minute of rest) |
| P53 | Held | T (`quiet-*`) |
| P54 | Held in T | 66 reads and 68 deletes on full disks. C counted 2 deletes refused as `disk_full`: see the failures |
| P55 | Held | T (46 disk errors), S, C |
| P56 | Held | T (`own-work-lone`, and `own-work-three`, which failed last time) |
| P57 | Held | T (`space-*`) |
| P58 | Broken: 77, 195, 201 | R. Held in T (`budgets`), and in every run of S and C. The script of 449 could not tell |
| P59 | Held | T, S, C |
| P60 | Held; 6 and 95 not rerun | T (457 starts), S, C |
| P61 | Held; 6 and 95 not rerun | T (`repairs`, `three-damaged`), S, C (`fast-repairs`) |
| P62 | Held | T (11 forgetful majorities) |
| P63 | Held | T (`repairs`), C (`second-disk`) |
| P64 | Held | T (`clocks-three`), C (`clocks-machines`) |
| P65 | Held; 313, 361, 384, 435 and 436 not rerun | Every partition healed in T, S and C |
| P66 | Held | O |
| P67 | Held; the 500 ms not measured | T, S, C (`lasting`): frozen, paused, cut-off and full nodes cost only time |
| P68 | Held for progress. A disk with no room to spare was not checked | D: a fetch of 244 MiB wrote 244 MiB undisturbed, 263 through two kills, 262 through two kills of its source (one changed the source), and 249 while the source merged two tables away. Its directory peaked at 261 MiB against the peers' 262; beside rewrites, at 265 against 263 and 273 against 262 |
| P69 | Held in 8 states; not each row of the table | D: one node dead, two dead, one paused, two of three back after a crash, two empty disks, a damaged store alone, all empty, and a fetch |
| P70 | Held; 361 not rerun | S (130 replacements and 36 drains), T (`growth*`) |
| P71 | Held | T (`forced-*`, `recreated`) |
| P72 | Held | O, S |
| P73 | Held; 313, 384, 435 and 436 not rerun | T (`damage-*`, `three-damaged`), S, C |
| P74 | Held; 384 not rerun | T, S, C |
| P75 | Held | T (`dir-*`) |
| P76 | Held | T, S, C: final contents against the model |
| P77 | Held; 45 not rerun | T, S (160,817 keys expired), C (`clocks-machines`) |
| P78 | Held, with no measure of how late; 86 not rerun | T (`retention-*`), S |
| P79 | Held | T (`purge-*`: 13 purges) |
| P80 | Broken as T states it, that a second load changes nothing: 454 | T (`dump-load`), and its own script. Keys, values and ages came along, and another value was not overwritten |
| P81 | Held | T (110 restores), S (32) |
| P82 | Broken for `--at`: 138 | R. Held in T (100 restores by `seq`, 14 by time) |
| P83 | Broken for a clone: 43 | R. No other refusal was checked. 405 not rerun |
| P84 | Held under a wrong clock only | T (`clocks-*`). A prune beside a backup was not judged |
| P85 | Held | T (`scheduled`, `growth*`), S (four seeds with schedules) |
| P86 | Held | O |
| P87 | Held for roles and renewals; an invalid set not checked | O, C (`tls`) |
| P88 | Held in what ran | C (`tls`, with a carry limit of 2 KiB), T (`*-plain`) |
| P89 | Held; 245 not rerun | O (a store and a backup of 0.1.0). D: node by node from 5e87bd0 under load, each of 8,233 commits once. A running cluster of 0.1.0 was not upgraded |
| P90 | No panic. Broken: 156 | R. T (12,517 logs). D: a node went on with a full, a closed and an unread log |
