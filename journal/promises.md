# P1 to P90 at 7c71a55

An outside check of one build, on a shared machine of 32 cores whose load average was between 28 and 280.
"Held" means that no run showed a breach, in the ways named, and no more. "Broken" gives the number of the issue, whose script showed it on this build.
"Not rerun" marks a known issue that was not tried: the README still lists it, so that promise is not whole either.
Issues 266 to 273 came from other testers. Of those, 268, 269 and 271 were fixed after this build, and 266 and 267 in part. Nothing later than this commit was run. These runs found no new bug in the product.

## The runs

| Mark | What ran | Result |
|---|---|---|
| T | The full `testing/promises --seed 90125`, unchanged: 67 scenarios, 1,489,898 requests, 1,216,800 saved commits | Exit 1: 61 scenarios passed and 6 failed, all through the harness (see below). Seven checks, states or faults were not exercised |
| T | `three-power` alone, since it had not started: 62,076 requests, 28,582 saved commits, 54 faults | Passed |
| T | `busy-lone`, `busy-three` and `unsynced-lone` again, for the states that were not exercised: 1,231,964 requests, 1,217,137 saved commits | Passed. Three states were still not reached: 20,000 commits a second, alone and with three copies, and a catch-up from an empty disk under full load |
| S | The storm of real nodes, with growth and scheduled backups. Seed 9601: 283,277 commits answered as saved or unchanged, 332 faults, 484,600 roots recomputed | Exit 1, for timeouts at its end (see below). The judge found no wrong answer and no lost commit |
| S | Seed 9602, with the same settings: 392,836 such commits, 463 faults, 752,082 roots | Passed |
| S | Seed 9603, with no growth or schedule: 114,243 such commits, 66 faults, 209,944 roots | Passed, and the judge rejected all 25 lies that it was told |
| O | The storm's direct checks | 10 of 10 held |
| C | The check at high rates: `fast-cuts` (1,797,614 commits, 18 faults), `fast-repairs` (950,257 and 29), `second-disk` (217,482 and 17, in 6 trials), `tls` (589,940 and 14), `held-three`, `held-lone` and `held-tls` (3,079 commits, 1,786 replies held back, 52 faults) | Passed |
| C | `fast-disks` (2,438,421 commits, 9 faults with 13 power losses) | Failed on memory alone: issue 77 |
| C | `since-clocks` (1,623 commits, 15 faults, 120 searches) | Failed on exactness, which the manual now defines otherwise. No search skipped a commit |
| C | `calls-three` (298,502 commits, 27 faults), `starts-three` (162,137 and 19), `python` (15,260 and 30), `clocks-machines` (1,009 and 42), `since` (1,582 and 13), and `forged` (28 of 28 forgeries caught) | Passed |
| C | `calls-lone` (351,372 commits, 29 faults) | Failed on memory, and on the kind of error that two reads got |
| R | The scripts of known issues, and of issues 266 to 273 | Of 20 known issues, 18 showed their fault. The script of 201 ran out of its 150 s; for 253 see below. All eight later issues showed |

## The failures

| Run | What failed | Cause |
|---|---|---|
| T: `quiet-lone`, `quiet-plain`, `quiet-three` | "Observers write nothing", for `backup` | The harness. `backup` now calls `readlink` on the store's directory, and the trace's pattern `link` counts that as a write. No other traced call names the store. With `readlink` left out, a copy of the harness passed all three |
| T: `pins-ended` | `KeyError('shard')` | The harness. A dump that fails now ends with `{"error":"incomplete"}`, as cli.md says, and the harness reads that line as a key. With that line allowed, a copy passed |
| T: `purge-three` | "No file has the value" | The harness. It wants a node that was away to still hold the value before the last purge. Since the fix of 213 that node takes an image, so no file had the value, before or after. 3 of 3 runs; 5e87bd0 passed its one |
| T: `three-power` | Its address was in use, before any node started | The harness. Scenarios in one worker share an address, and an earlier one probably still listened there |
| S: seed 9601 | "A client still fails", 86 times in the last two seconds | Most likely the machine, whose load average was about 280. All were timeouts of 350 or 700 ms, in three partitions, and the clients' own timers fired up to 270 ms late. No node logged a change of role. The other two seeds, under less load, did not show it |
| C: `fast-disks` | 329 MiB resident, where 256 are allowed | The product, under repeated crashes and load, as issue 77 describes |
| C: `calls-lone` | 137 MiB resident, where 136 are allowed | The product, under repeated crashes and load. It fits issue 77, and was not traced |
| C: `calls-lone` | Two reads got an error other than *unavailable* | The harness. Every `pread64` of a lone node was made to fail. Since the fix of 54 an unreadable file is damage, and the error names it, as guarantees.md says |
| C: `since-clocks` | "Since is exact" | The harness. It wants a start after the last commit dated at or before T. Since the fix of 37 the manual says the first commit dated after T, and the two differ when dates go back. With that rule a copy passed 120 of 120 searches |
| R: the script of 253 | It exits 0, though CI expects it to fail | The script. It looks for the word "stop", which the error now has. `force-recover` still refused through either node |

## The promises

| # | Verdict | How |
|---|---|---|
| P1 | Broken: 267. On ext4 with no journal the node still saves: 46 | R. Held in T, S and C, with power losses. 6 and 95 not rerun |
| P2 | Held | T (`torn`, `torn-power`, 899 dumps against their roots), S, C |
| P3 | Held | T (`torn`, `torn-power`) |
| P4 | Held | T (158,693 observed roots), C (`held-*`: 1,264 observed roots, all returned) |
| P5 | Held; 34 not rerun | T (152,997 answers), S, C |
| P6 | Held | T (143,742 fresh answers), S, C (worst fresh lag under 800 ms in `fast-*` and `tls`) |
| P7 | Held | T, S, C: observers' roots against the model |
| P8 | Broken: 80 | R. Held in T (300 commits that change nothing) |
| P9 | Broken: 188 | R. Held in T (`quiet-*`) |
| P10 | Broken: 188 | R. Held in T (`quiet-*`) |
| P11 | Held | O: 22,002, 21,917 and 22,182 system calls at 16, 4,096 and 65,536 shards |
| P12 | Held | T, S, C (`fast-disks`): disk errors and full disks |
| P13 | Held | T (27 commands traced, three of them judged by the amended copy) |
| P14 | Not checked | C had 69 seconds at 20,000 commits or more in `fast-cuts`, on 4,096 shards, and shed some load. No 25,000, no 2 TB, no 300 nodes |
| P15 | Held | T (24,449 refusals), S, C |
| P16 | Held; 137 not rerun | T (62,296 conflicts), S, C |
| P17 | Held | T (15,167 conditions), S (74,890), C |
| P18 | Not checked | Disk errors were injected, but nothing judged which of them may give *unknown* |
| P19 | Held; 137 and 245 not rerun | T (13,364 retries), S, C |
| P20 | Held | T (3,227 misused identities), S |
| P21 | Held for retries and order; 89 not rerun | T, S, C. No run aimed at a forgotten identity |
| P22 | Held | T (1,213,567 commits in line order), S, C. 198 (R) ends a bare gRPC stream, with its commits unknown |
| P23 | Held | O (1,000 lines) |
| P24 | Held | T (30,265 appends after a higher key), S |
| P25 | Held | T (`quiet-*`), S |
| P26 | Held | T (17,312 empty commits, and each conflict had a cause), S |
| P27 | Broken on a slow link: 256 | R. The limits held in T (15 commits over one) |
| P28 | Held for shedding and its end; waits not measured | T (`overload-*`) |
| P29 | Held | O (240,000 commits through four SIGTERMs), T (`three-planned`) |
| P30 | Held; 6 and 95 not rerun | T (89,164 reads), S, C (over 2,000,000 reads) |
| P31 | Held | T, S, C |
| P32 | Held | T (`damage-*`), C (over 90,000 reads shed or failed, none wrong) |
| P33 | Held | T (`scans`, and 20,872 scans under faults) |
| P34 | Broken for a start by date: 268, 270 | R. Held by cursor in T (1,607,808 commits), S and C |
| P35 | Broken: 268, 270; 37 not rerun | R. C (`since`): 120 exact searches. C (`since-clocks`): nothing skipped. When dates go back it starts earlier than this promise's words, as the manual now says |
| P36 | Held: never late. How early was not measured | S (3,653 calls of `SeqAt`), C (`clocks-machines`: 652 of `seq_older_than`) |
| P37 | Held | T (94,941 roots recomputed), S, C |
| P38 | Held | O (three false proofs), T, S |
| P39 | Held for `--history`; the default not checked | T (`history-*`) |
| P40 | Broken on a slow link: 257 | R. Held in T (6,645 receipts) and S |
| P41 | Held; 249 not rerun | T (`three-python`), S, C (`python`: 24,241 reads and two feeds) |
| P42 | Broken beside another service that wants a token: 263 | R. Held in T (`three-moved`) and two runs of S. For the third see the failures |
| P43 | Held | T, S, C |
| P44 | Held | T (15 cuts), C (`held-three`, `held-tls`) |
| P45 | Held | T (`returned`), C (`held-*`) |
| P46 | Held in part | T (`returned`, and a new observer is fresh in a new epoch). Not each reason of the table |
| P47 | Held for a new epoch; 34 not rerun | T (`forced-*`, `recreated`) |
| P48 | Held | T (`pins`; `pins-ended` by the amended copy) |
| P49 | Held | O (a restart under read locks) |
| P50 | Broken: 267 | R. Held in T (646 sound stores, 2 damaged ones) and S |
| P51 | Broken after a hang-up: 80 | R. Held in T (`quiet-*`) |
| P52 | Held; 92 not rerun | T (`quiet-*`, and six checks of a minute of rest after load) |
| P53 | Held | T (`quiet-*`) |
| P54 | Held | T (56 reads and 58 deletes on full disks). C (`fast-repairs`) counted 17 deletes refused for a full disk, which its judge allows and nobody traced |
| P55 | Held | T (43 disk errors), S, C |
| P56 | Held for about a minute | T (`own-work-*`) |
| P57 | Held | T (`space-*`) |
| P58 | Broken: 77, 195; 201 gave no verdict | C (`fast-disks`, `calls-lone`), R. Held in T (`budgets`) |
| P59 | Broken after an emptied disk: 273 | R. No wrong answer or lost commit in T, S or C |
| P60 | Held; 6 and 95 not rerun | T (331 starts), S, C (`fast-repairs`) |
| P61 | Held; 6 and 95 not rerun | T (`repairs`, `three-damaged`), S, C (`fast-repairs`) |
| P62 | Broken in a rerun of `cluster restore`: 269 | R. Held in T (9 forgetful majorities) |
| P63 | Held | C (`second-disk`), T (`repairs`) |
| P64 | Held | T (`clocks-three`), C (`clocks-machines`) |
| P65 | Broken: 256, 258, 273 | R. Every partition healed after its faults in T, S and C |
| P66 | Held | O |
| P67 | Broken for a hung dump: 272 | R. Paused, cut-off and full leaders cost only time in T, S and C; the 500 ms was not measured |
| P68 | Not checked | Fetches that were interrupted finished in T, S and C, but their progress and use of disk were not measured |
| P69 | Broken: 243, 272 | R. For 253 see the failures. S: the lists of members were right |
| P70 | Held | S (86 replacements and 27 drains), T (`growth*`) |
| P71 | Held | T (`forced-*`, `recreated`) |
| P72 | Held | O, S |
| P73 | Broken: 267, 243 | R. Held in T (`damage-*`, `three-damaged`), S and C |
| P74 | Broken for the label: 206 | R. Held in T, S and C for other files |
| P75 | Held | T (`dir-*`) |
| P76 | Broken: 264, 271 | R |
| P77 | Held; 45 not rerun | T (`retention-*`, `clocks-*`), S (118,774 keys expired), C (`clocks-machines`) |
| P78 | Held, with no measure of how late; 86 not rerun | T (`retention-*`), S |
| P79 | Held | T (`purge-*`): in 12 purges, none exited 0 while a file had the value. See the failures |
| P80 | Broken for a whole dump that was cut: 27 | R. Held in T (`dump-load`) |
| P81 | Broken: 271, 269 | R. Held in T (105 restores) and S |
| P82 | Broken for `--at`: 138 | R. Held in T (98 restores by `seq`, 14 by time) |
| P83 | Broken for a clone: 43 | R. No other refusal was checked |
| P84 | Held under a wrong clock only | T (`clocks-*`). A prune beside a backup was not judged. 271 (R) loses a kept backup with no prune |
| P85 | Broken: 178, 266, 269 | R. Schedules held in T (`scheduled`) and S |
| P86 | Held | O |
| P87 | Held for roles and renewals; an invalid set not checked | O, C (`tls`) |
| P88 | Held in what ran | C (`tls`, with a carry limit of 2 KiB, and `held-tls`), T (`*-plain`) |
| P89 | Held for a store and a backup; 245 not rerun | O. The upgrade of a running cluster was not checked |
| P90 | No panic. Broken for a Python program's child: 156 | R. T (11,542 logs), S. A full or closed log was not checked |
