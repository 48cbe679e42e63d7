# P1 to P90 at f67d695

An outside check of one release build, by someone who wrote none of the product's code. It had 24 cores of a shared machine whose load average was between 87 and 240 when looked at. The runs overlapped.
"Held" means that no run showed a breach, in the ways named, and no more. "Broken" gives the number of an issue that showed on this build.
"Not rerun" marks a known issue that has only a test in Rust, which was not tried: the README lists it, so that promise is not whole either.
Of the 90, 72 held, 17 are broken by known issues, and one was not checked. No run under random faults lost a saved commit or gave a wrong answer.
**Two runs exited 1:** the full `testing/promises`, which had no violation but missed three states, and one storm, on two timeouts.

## The runs

All had f67d695. No failed run was repeated. The scripts of issues 497 and 500 to 503 were listed after that commit.

| Mark | What ran | Result |
|---|---|---|
| T | The full `testing/promises --seed 90125`, unchanged, once: 67 scenarios, 1,742,614 requests, 1,477,645 saved commits | No violation, and every forgery caught. Exit 1: see the failures |
| S | The storm of real nodes, with commits answered as saved or unchanged, and faults. With growth and scheduled backups: seed 1601 (310,988 and 317), 1604 with queues (232,079 and 233), 1605 with tides and more overlap (93,330 and 297). Seed 1603 with values of up to 8 MB (268,097 and 131) | Passed. In 1603 the judge rejected all 25 lies |
| S | Seed 1602 with tides and queues (109,109 and 180) | Failed one rule: see the failures. The judge rejected all 25 lies |
| O | The storm's direct checks | 10 of 10 held |
| C | The check at high rates, seed 1601: `fast-cuts` (2,073,151 commits, 18 faults), `fast-disks` (2,002,679 and 10), `checkpoints-three` (1,415,460 and 6), `fast-lone` (1,153,359 and 8), `fast-repairs` (998,999 and 26), `tls` (616,091 and 15), `lasting` (403,248 and 12), `calls-lone` (377,157 and 25), `calls-three` (290,412 and 26), `second-disk` (221,380 and 16), `starts-three` (153,072 and 19), `python` (18,368 and 30), `since-clocks` (1,732 and 13), `held-three` (1,370 and 16), `clocks-machines` (973 and 42), `forged` (28 of 28 caught) | All 16 passed. The others, such as `sweep`, `shed` and `links`, were not run. Memory came closest in `calls-three` (133 MiB of 136), `fast-lone` (248 of 256) and `checkpoints-three` (154 of 160) |
| R | The 24 scripts of the known issues, and one for 492, once each | 22 showed their fault: 43, 46, 80, 138, 156, 195, 198, 201, 274, 275, 374, 413, 440, 451, 463, 492, 493, 497 and 500 to 503. Three races did not: 77 (214 MiB of 256), 481 (119 of 4,619 commits failed), and 413's other script. 413, 440, 451 and 493 break the manual, and are counted under no number here |
| D | Short scripts written for this check, on real nodes: P14, P69 and an upgrade (P89). Four scripts of fixed bugs: P18, P84, P87 and P90 | Held, as far as their rows say. P14's ran twice, since the first run's figures were not kept; both exited 0 |

## The failures

| Run | What failed | Cause |
|---|---|---|
| T | Three states were not exercised: logs that lost bytes which a checkpoint covered, on a lone node and with three copies, and a catch-up from an empty disk under full load | Not traced. The machine was overloaded. C came near them: it lost the write-back of 437 files with three copies, and empty disks are among the faults of `fast-repairs` |
| S: seed 1602 | "A client still fails" (P42): with every node healthy, two commits with a timeout of 350 ms ended as *unknown* | No known issue. They were sent as the load resumed after a pause, when the slowest commits of all three partitions took 513 to 690 ms, with a load average near 240. No node logged anything then. Both retries had their receipts within 170 ms. Starved cores are the likely cause, but that is not shown |
| S: seed 1602 (counted, not failed) | 2 of 3 restores were refused | Each followed a backup that had refused a stale directory, so there was nothing to restore |
| C: `calls-lone` (counted, not failed) | 6 deletes were refused as `disk_error` | That run makes system calls fail. Not traced further |

## The promises

| # | Verdict | How |
|---|---|---|
| P1 | Broken on ext4 with no journal, where the node still saves: 46 | R. Held in T, S and C, with power losses. 6 and 95 not rerun |
| P2 | Held | T (961 dumps against their roots), S, C |
| P3 | Held | T (`torn`, `torn-power`) |
| P4 | Held | T (166,218 observed roots), C (`held-three`: 587, with 781 replies held back) |
| P5 | Held | T (160,187 answers), S, C |
| P6 | Held | T (149,711 fresh answers), S, C (worst fresh lag 799 ms) |
| P7 | Held | T, S, C: observers' roots against the model |
| P8 | Broken: 80 | R. Held in T (300 empty commits) |
| P9 | Held | T (`quiet-*`) |
| P10 | Broken: 274 | R. Held in T (`quiet-*`) |
| P11 | Held | O: 25,738, 25,620 and 25,448 system calls at 16, 4,096 and 65,536 shards |
| P12 | Held | T, S, C: disk errors and full disks |
| P13 | Held | T (27 checks that observers write nothing) |
| P14 | Held for a lone node's rate; 2 TB and 300 nodes not checked | D: 4,096 shards and 25,011 commits a second for 30 s, with none failed or wrong (p99 1,352 ms). Three copies passed 20,000 a second for 83 s in C (`fast-cuts`). Under disk faults C shed load |
| P15 | Held | T (22,576 refusals), S, C |
| P16 | Held; 137 not rerun | T (61,112 conflicts), S, C |
| P17 | Held | T (15,380 conditions), S, C |
| P18 | Held in one case; the two that give *unknown* not checked | D: a failed write with no peer gave *refused*, and the key stayed absent |
| P19 | Broken for the retry of a conflict: 275 | R. Held for saved commits in T (13,085 retries), S and C. 137 and 245 not rerun |
| P20 | Held | T (3,242 misused identities), S (974) |
| P21 | Broken: 374 | R. Held in T, S and C. 89 not rerun |
| P22 | Broken: 374 | R, where 198 also ends a bare gRPC stream. Held in T (1,474,493 commits in line order), S and C |
| P23 | Held | O (1,000 lines) |
| P24 | Held | T (29,406 appends after a higher key), S |
| P25 | Held | T (`quiet-*`), S |
| P26 | Held | T (17,269 empty commits, and each conflict had a cause), S |
| P27 | Held; slow links not aimed at | T (15 commits over a limit), S (1603) |
| P28 | Held for shedding and its end; waits not measured; 395 not rerun | T (`overload-*`) |
| P29 | Held | O (240,000 commits), T (`three-planned`) |
| P30 | Held; 6 and 95 not rerun | T (87,639 reads), S, C |
| P31 | Held | T, S, C |
| P32 | Held | T (`damage-*`), C (over 230,000 reads shed or failed, none wrong) |
| P33 | Held | T (`scans`, and 20,404 scans under faults) |
| P34 | Held | T (1,758,925 commits), S, C |
| P35 | Held; 37 not rerun | C (`since-clocks`: 120 exact searches) |
| P36 | Held: never late. How early was not measured; 45 not rerun | S (4,521 calls), C (`clocks-machines`) |
| P37 | Held | T (92,599 roots recomputed), S (1,810,744), C |
| P38 | Held | O (three false proofs), T, S |
| P39 | Held for `--history`; the default not checked; 472 not rerun | T (`history-*`) |
| P40 | Held, but for 374 (P21) | T (5,580 receipts), S, C |
| P41 | Held | T, S, C (`python`: 30,180 reads and two feeds) |
| P42 | Held in T and four storms. The fifth failed this rule on two timeouts | T (`three-moved`), S: see the failures |
| P43 | Held | T, S, C |
| P44 | Held | T (12 cuts), C (`held-three`) |
| P45 | Held | T (`returned`), C (`held-three`) |
| P46 | Held in part | T (`returned`). Not each reason of the table |
| P47 | Held for a new epoch; 467 not rerun | T (`forced-*`, `recreated`) |
| P48 | Held | T (`pins`, `pins-ended`) |
| P49 | Held | O (a restart under read locks) |
| P50 | Broken at a replica's first open after 0.2.0: 503 | R. Held in T (709 sound stores, 2 damaged ones) and S |
| P51 | Broken: 80 | R. Held in T (`quiet-*`) |
| P52 | Held | T (`quiet-*`, and six checks of a minute of rest) |
| P53 | Held | T (`quiet-*`) |
| P54 | Held | T (56 reads and 58 deletes on full disks), C |
| P55 | Held | T (33 disk errors), S, C |
| P56 | Held | T (`own-work-*`) |
| P57 | Held | T (`space-*`) |
| P58 | Broken: 195, 201 | R. Held in T (`budgets`), and in every run of S and C. 77 did not show, and 449 was not rerun |
| P59 | Held | T, S, C |
| P60 | Held; 6 and 95 not rerun | T (351 starts), S, C |
| P61 | Held; 6 and 95 not rerun | T (`repairs`, `three-damaged`), S, C (`fast-repairs`) |
| P62 | Held | T (9 forgetful majorities) |
| P63 | Held | T (`repairs`), C (`second-disk`) |
| P64 | Held | T (`clocks-three`), C (`clocks-machines`) |
| P65 | Broken: 463 | R. Every partition healed in T, S and C. 313, 361, 384, 425, 435, 436 and 487 not rerun |
| P66 | Held | O |
| P67 | Held; the 500 ms not measured | T, S, C (`lasting`: the longest outage was 571 ms) |
| P68 | Not checked | Fetches ended in T, S and C, but their progress and their room were not measured |
| P69 | Broken for a lone partition on a dead disk: 501 | R. Held in D in five states: one node dead, two dead, one paused, two of three back after a crash, and two empty disks |
| P70 | Broken: 492, 500, 502 | R. Nothing was lost in S (122 replacements, 42 drains, 3 growths) or T (`growth*`). 361 and 487 not rerun |
| P71 | Held | T (`forced-*`, `recreated`) |
| P72 | Held | O, S |
| P73 | Broken, in that other shards do not go on expiring: 497 | R. Held in T (`damage-*`, `three-damaged`), S and C. 313, 384, 435 and 436 not rerun |
| P74 | Held; 384 not rerun | T, S, C |
| P75 | Held | T (`dir-*`) |
| P76 | Held | T, S, C: final contents against the model |
| P77 | Held; 45 not rerun | T, S (152,634 keys expired), C (`clocks-machines`) |
| P78 | Broken beside a damaged log of shard 0: 497 | R. Held in T (`retention-*`) and S, with no measure of how late. 86 not rerun |
| P79 | Held | T (`purge-*`: 13 purges) |
| P80 | Held; 454 not rerun | T (`dump-load`) |
| P81 | Held | T (112 restores), S (17) |
| P82 | Broken for `--at`: 138 | R. Held in T (104 restores by `seq`, 14 by time) |
| P83 | Broken for a clone: 43 | R. No other refusal was checked. 405 and 479 not rerun |
| P84 | Held under a wrong clock, and beside a check | T (`clocks-*`), D. A prune beside a backup was not judged |
| P85 | Held | T (`scheduled`, `growth*`), S (three seeds with schedules) |
| P86 | Held | O |
| P87 | Held | O (roles), C (`tls`: renewals), D (three invalid sets) |
| P88 | Held in what ran | C (`tls`, with a carry limit of 2 KiB), T (`*-plain`) |
| P89 | Held; 245 not rerun | O (a store and a backup of 0.1.0). D: node by node from 0.2.0 under load, each of 14,600 commits once. A running cluster of 0.1.0 was not upgraded |
| P90 | No panic. Broken: 156 | R. T (11,565 logs). D: a node went on with a full log, and with one whose reader was gone |
