# P1 to P90 at 1086afe

An outside check of one build, on 12 cores of a shared machine whose load average was between 24 and 210. The runs overlapped.
"Held" means that no run showed a breach, in the ways named, and no more. "Broken" gives the number of an issue that showed on this build.
"Not rerun" marks a known issue that was not tried: the README lists it, so that promise is not whole either.
No run under random faults lost a saved commit or gave a wrong answer. They found one new bug, 381. Issues 379 to 381 are not in this commit's README, and nothing later was run.

## The runs

All had 1086afe, except the last two rows.

| Mark | What ran | Result |
|---|---|---|
| T | The full `testing/promises --seed 90125`, unchanged, once: 67 scenarios, 2,260,077 requests, 1,866,224 saved commits | Exit 1: 66 passed, and `own-work-three` failed. Two states were not reached with three copies: 20,000 commits a second, and a catch-up from an empty disk under full load |
| S | The storm of real nodes. Seed 9911, with tides and queues: 104,948 commits answered as saved or unchanged, 172 faults | Passed |
| S | Seed 9912, with growth and scheduled backups: 310,313 such commits, 350 faults | Passed |
| S | Seed 9913, with values of up to 8 MB: 189,794 such commits, 49 faults | Passed, and the judge rejected all 25 lies. See the failures for what it only counts |
| O | The storm's direct checks | 10 of 10 held |
| C | The check at high rates: `fast-cuts` (2,082,486 commits, 17 faults), `tls` (614,086 and 15), `calls-lone` (396,578 and 28), `python` (16,080 and 33), `held-three` (1,542 and 20), `since-clocks` (1,816 and 13), `clocks-machines` (868 and 42), `forged` (28 of 28 caught), `second-disk` (231,572 and 18), `sweep` (2,519 failed calls) | Passed |
| C | `fast-disks` (1,977,585 and 9), `fast-repairs` (987,643 and 27), `fast-lone` with only network faults and kills (1,102,667 and 30) | Failed on memory alone |
| C | `fast-lone` with only network faults (1,688,387 and 27) | Passed, at 249 MiB of 256 |
| R | The scripts of 17 known issues | All showed their fault |
| | At bcc7cda: `since`, `since-clocks`, `python`, `held-three`, `clocks-machines`, `second-disk`, `calls-three`, `starts-lone`, `fast-repairs`, `tls`, `lasting`, `sweep` and a storm (9900). At 77b0e50: `forged` and `held-lone` | Passed. Three first tries did not finish, since they were started before the probe was built. A `fast-lone` was stopped to make room for T |
| | At bcc7cda: `calls-lone`, `fast-disks` and `fast-lone` | Failed on memory alone: 151 MiB of 136, 332 of 256, and 390 of 256 |

## The failures

| Run | What failed | Cause |
|---|---|---|
| T: `own-work-three` | Rewrites were refused as `disk_full`, with under half of the disk live and no fault | The product: 381, new since 5e87bd0. With 1,024 puts in flight it showed in 3 of 3 runs, one on a lone node; with 64, in neither of two more. It also showed on disks of 1 GiB. 5e87bd0 refused none in 52 rounds, with 1,024. Nothing was lost |
| C: `fast-disks`, `fast-repairs`, `fast-lone` | 347 MiB resident of 256 allowed, 171 of 160, and 290 of 256 | The product, under crashes and load: 77. The 347 MiB were on `--memory 128MiB` |
| S: seed 9913 (counted, not failed) | 176 MiB resident of 160, and one healing that took 46 s | The memory fits 77. Neither was traced |
| S: seed 9911 (counted, not failed) | One of three restores was refused | Not traced |

## The promises

| # | Verdict | How |
|---|---|---|
| P1 | Broken on ext4 with no journal, where the node still saves: 46 | R. Held in T, S and C, with power losses. 6 and 95 not rerun |
| P2 | Held | T (1,032 dumps against their roots), S, C |
| P3 | Held | T (`torn`, `torn-power`). 379, from the simulator, was not tried |
| P4 | Held | T (228,807 observed roots), C (`held-three`: 654, with 888 replies held back) |
| P5 | Held | T (222,533 answers), S, C |
| P6 | Held | T (211,749 fresh answers), S, C (worst fresh lag 796 ms) |
| P7 | Held | T, S, C: observers' roots against the model |
| P8 | Broken: 80 | R. Held in T (300 empty commits) |
| P9 | Held | T (`quiet-*`) |
| P10 | Broken: 274 | R. Held in T (`quiet-*`) |
| P11 | Held | O: 20,671, 20,684 and 21,041 system calls at 16, 4,096 and 65,536 shards |
| P12 | Held | T, S, C: disk errors and full disks |
| P13 | Held | T (27 commands traced) |
| P14 | Not checked | `fast-cuts` had 77 seconds at 20,000 commits or more, and shed some load |
| P15 | Held | T (28,798 refusals), S, C |
| P16 | Held; 137 not rerun | T (88,533 conflicts), S, C |
| P17 | Held | T (20,693 conditions), S, C |
| P18 | Not checked | Nothing judged which disk errors may give *unknown* |
| P19 | Broken for the retry of a conflict: 275 | R. Held for saved commits in T (19,025 retries), S and C. 137 and 245 not rerun |
| P20 | Held | T (4,657 misused identities), S |
| P21 | Broken: 374 | R. Held in T, S and C. 89 not rerun |
| P22 | Broken: 374 | R, where 198 also ends a bare gRPC stream. Held in T (1,863,376 commits in line order), S and C |
| P23 | Held | O (1,000 lines) |
| P24 | Held | T (42,335 appends after a higher key), S |
| P25 | Held | T (`quiet-*`), S |
| P26 | Held | T (24,492 empty commits, and each conflict had a cause), S |
| P27 | Held; slow links not aimed at | T (15 commits over a limit), S (9913) |
| P28 | Held for shedding and its end; waits not measured | T (`overload-*`) |
| P29 | Held | O (240,000 commits), T (`three-planned`) |
| P30 | Held; 6 and 95 not rerun | T (125,230 reads), S, C |
| P31 | Held | T, S, C |
| P32 | Held | T (`damage-*`), C (over 180,000 reads shed or failed, none wrong) |
| P33 | Held | T (`scans`, and 29,575 scans under faults) |
| P34 | Held | T (2,608,685 commits), S, C |
| P35 | Held; 37 not rerun | C (`since-clocks`: 120 exact searches) |
| P36 | Held: never late. How early was not measured; 45 not rerun | S (3,625 calls), C (`clocks-machines`) |
| P37 | Held | T (143,768 roots recomputed), S (1,136,417), C |
| P38 | Held | O (three false proofs), T, S |
| P39 | Held for `--history`; the default not checked | T (`history-*`) |
| P40 | Held, but for 374 (P21) | T (8,800 receipts), S, C |
| P41 | Held | T, S, C (`python`: 25,885 reads and two feeds) |
| P42 | Held | T (`three-moved`), S |
| P43 | Held | T, S, C |
| P44 | Held | T (17 cuts), C (`held-three`) |
| P45 | Held | T (`returned`), C (`held-three`) |
| P46 | Held in part | T (`returned`). Not each reason of the table |
| P47 | Held for a new epoch | T (`forced-*`, `recreated`) |
| P48 | Held | T (`pins`, `pins-ended`) |
| P49 | Held | O (a restart under read locks) |
| P50 | Held | T (773 sound stores, 2 damaged ones) |
| P51 | Broken: 80 | R. Held in T (`quiet-*`) |
| P52 | Held | T (`quiet-*`, and six checks of a minute of rest) |
| P53 | Held | T (`quiet-*`) |
| P54 | Held in T | 64 reads and 66 deletes on full disks. C counted 3 deletes refused as `disk_full`, in runs that refill the disk or fake its errors; not traced |
| P55 | Held | T (40 disk errors), S, C |
| P56 | Broken: 381 | T (`own-work-three`), and its own script |
| P57 | Held | T (`space-*`) |
| P58 | Broken: 77, 195, 201 | C, R. Held in T (`budgets`) |
| P59 | Held | T, S, C |
| P60 | Held; 6 and 95 not rerun | T (444 starts), S, C |
| P61 | Held; 6 and 95 not rerun | T (`repairs`, `three-damaged`), S, C (`fast-repairs`) |
| P62 | Held | T (10 forgetful majorities) |
| P63 | Held | T (`repairs`), C (`second-disk`, 6 trials) |
| P64 | Held | T (`clocks-three`), C (`clocks-machines`) |
| P65 | Broken: 365 | R. Every partition healed in T, S and C. 313, 361 and 380 not rerun |
| P66 | Held | O |
| P67 | Held, but for 365 (P65); the 500 ms not measured | T, S, C: paused, cut-off and full leaders cost only time |
| P68 | Not checked | Fetches finished, but their progress and use of disk were not measured |
| P69 | Not checked | |
| P70 | Held; 361 not rerun | S (55 replacements and 18 drains), T (`growth*`) |
| P71 | Held | T (`forced-*`, `recreated`) |
| P72 | Held | O, S |
| P73 | Held; 313 not rerun | T (`damage-*`, `three-damaged`), S, C |
| P74 | Held | T, S, C |
| P75 | Held | T (`dir-*`) |
| P76 | Held, but for 370 (P77) | T, S, C: final contents against the model |
| P77 | Broken: 370 | R. Held in T, S (88,922 keys expired) and C. 45 not rerun |
| P78 | Held, with no measure of how late; 86 not rerun | T (`retention-*`), S |
| P79 | Held | T (`purge-*`: 13 purges) |
| P80 | Broken: 370 | R. Held in T (`dump-load`) |
| P81 | Held; a `--full` can fail and need a rerun: 368 | T (113 restores), S, R |
| P82 | Broken for `--at`: 138 | R. Held in T (102 restores by `seq`, 14 by time) |
| P83 | Broken for a clone: 43 | R. No other refusal was checked |
| P84 | Held under a wrong clock only | T (`clocks-*`). A prune beside a backup was not judged |
| P85 | Broken: 371, 375 | R. Schedules held in T and S |
| P86 | Held | O |
| P87 | Held for roles and renewals; an invalid set not checked | O, C (`tls`) |
| P88 | Held in what ran | C (`tls`, with a carry limit of 2 KiB), T (`*-plain`) |
| P89 | Held for a store and a backup; 245 not rerun | O. The upgrade of a running cluster was not checked |
| P90 | No panic. Broken: 156, 376 | R. T (12,341 logs). A full or closed log was not checked |
