# The promises of 0.4.0, checked from outside

A model that wrote none of the product listed what the brief and the manual promise. It recorded what clients and observers sent and got while nodes failed under load, and judged those records.
P1 to P90 are numbered as in [the check of 0.3.0](promises.md), and N1 to N16 are new. Counts are from `2def158e`, built with thin LTO. The runs overlapped, on a shared 32-core machine with a load of 25 to 125.

**No run showed a lost commit or a wrong answer. But two of the last runs exit 1:** the full `testing/promises` on bug 831, and the unchanged storm for want of a catalogue.
The check found three bugs: [830](../bugs/830-brakes-count-toward-a-replacement.md), which is fixed, and [831](../bugs/831-late-review-after-a-restart.md) and [832](../bugs/832-large-values-pass-a-small-budget.md), which were open then. 831 has since been fixed, and the full `testing/promises` passed with that fix. The other runs were not repeated.

## The runs

Each also ran on `993a28c4`, with the same seeds and the same verdicts on the product. The storm is the one that checked 0.3.0, and is not in this repository.

| Mark | What ran | Size | Result |
|---|---|---|---|
| T | The full `testing/promises` | 69 scenarios, 3,151,265 requests, 2,587,337 saved | **Failed** one check. It reached every state, and caught every forgery |
| U | The storm of real nodes, unchanged: seed 1, with growth and scheduled backups | 481,550 commits, 281 faults | **Failed.** Three of five partitions did not heal, so their records could not be judged |
| S | The same, seed 2. With only a catalogue added: seed 1, seed 4 with idle spells and overlapping faults, and seed 5 with values of 8 MB. Its port, seed 3, with 44 power losses on ext4 | 1,134,398 commits, 923 faults | Passed. All had the original judge, which rejected its 25 lies in two of them |
| O | The storm's direct checks, unchanged | 10 | Held |
| G | `testing/tenants --seed 12 --seconds 150 --forge` | 301,950 commits and letters, 48 faults, 133 moves by command | Passed, and caught each of 30 lies by the check named for it |

`testing/tenants` is new, since no recorder had groups, TLS and the TypeScript client together. It runs three pooled partitions on ext4, with a catalogue, spares, balancing and encrypted backups.
It kills, stops, pauses and cuts off one node, a partition or all leaders, the catalogue included. It also takes their power, disks, machines and zones.
Small adapters give the Python and TypeScript clients the command line's protocol, so one judge serves all three, and a retry or a cursor can pass from one to another.
A group's order comes from tags in its final contents. Only for an erased group do receipts give it.
The TypeScript client had one more fix, `5c8855ce`. With that, seed 13 passed too, on 168,589 commits and letters.

## The failures

| Run | What failed | Cause |
|---|---|---|
| T, on both builds | `busy-crash` wrote over 6 MB in its minute of rest | Bug 831. That scenario also fails on `181bacc5`, and passed on 0.3.0, in one run each |
| U, on both builds and `181bacc5` | "Not healed" after `empty`, and so no final dump | **That step is outdated.** It empties a disk, adds a second fault, and expects healing with no catalogue and no operator. Such an election now waits for one of them, since it could lose commits. In both last runs, every report of it named the missing catalogue. Four lines give the storm one, and the same seed then passes |
| The storm with a catalogue, seed 8 on `993a28c4`, which was run to trace 832 | At the quiet end, one follower's directory could not be dumped | **That step is outdated for large stores.** After expiries it reads the last returned root, which is now kept only up to half of `--pin-cap`. That was 75 MiB, and the store had over 84 MB. A lone node gave the same refusal with that cap, and none with a larger one. The step was not changed |
| `testing/tenants`, first run, on `181bacc5` | A node was replaced as its zone came back | Bug 830. Five other checks failed by the recorder's own mistakes: a binary value, a window with no start, and two assumptions about how errors are printed |
| `testing/tenants`, three later runs up to `993a28c4` | One lie was not caught, one could not be made, and one run could not remove its disks | The recorder's own, and mended. None of those histories had a violation |

By reading, the storm's port is as strict as the original. It adds a catalogue, power losses and faults of helper processes, and prints fewer counts.
Its judge differs in one line, which chooses among the same candidates for a commit that left no marker. A wrong choice still gives a wrong root.

## The promises

"Held" means that no run showed a breach, in the ways named, and no more. Numbers in a verdict are [known issues](../../docs/known-issues.md), which only their [own scripts](every-script.md) and tests tried, unless a run is named.

### The brief

| # | Promise | How, and how often | Verdict |
|---|---|---|---|
| P1 | A returned root survives any crash | T (2,614,360 receipts, 197 restarts), S, G | Held |
| P2 | Every shard matches one commit | T (1,193 dumps), S | Held |
| P3 | A torn commit leaves no trace | T (2 forced cases, and 68 power losses) | Held |
| P4, P7 | Observers see only returned roots, and the node's state | T (378,698), S (326,511 answers) | Held on plain stores. Not checked in a pool |
| P5, P6 | Never backward, and fresh within 1 s or stale | T (371,633 and 363,389), S, G (243 dumps) | Held |
| P8, P9 | No change writes nothing, and k shards touch only theirs | T (300 and 6) | Held |
| P10 | Only changed shards do disk work | T (`quiet-*`) | Held |
| P11 | No cost grows with the shard count | O: 24,422, 24,070 and 24,024 calls at 16, 4,096 and 65,536 shards | Held |
| P12 | A disk error or a full disk refuses, and tears nothing | T (50 errors, 45 full disks), S | Held |
| P13 | Tools read a live directory, and write nothing | T (27) | Held |
| P14 | 25,000 commits a second, 2 TB, 300 nodes | T passed 20,000 for six seconds | Not checked |

### The manual, as before

| # | Promise | How, and how often | Verdict |
|---|---|---|---|
| P15 | A refused commit never appears | T (32,636), S, G | Held |
| P16, P17, P26 | Conditions and conflicts go by saved state | T (129,075 conflicts, 29,824 conditions), S, G | Held |
| P18 | A disk error is *unknown* in two cases only | | Not checked |
| P19, P20, P21 | A retry applies once, with its receipt, and another commit under its identity is invalid | T (27,055 and 6,660), S | Held, but for 89, 245 and 275 |
| P22, P23 | A client's order, and `apply`'s | T (2,585,747), S, O | Held, but for 198 |
| P24, P25, P27 | Appends replace nothing, unchanged keys write nothing, and limits hold | T (61,680 appends, 15 over a limit), S | Held |
| P28 | Overload is shed, and that ends | T (2) | Held. Waits were not measured |
| P29 | A planned stop answers its commits | T (60,116), O | Held |
| P30 to P33 | Reads and scans are linearizable, whole, or an error | T (183,108), S (718,254) | Held |
| P34 | The feed has each commit once, in order | T (3,679,980), S (3,577,247) | Held |
| P35 | `watch --since` | | Not checked |
| P36 | `SeqAt` is never late | S (10,797) | Held. How early was not measured |
| P37, P38 | Roots can be recomputed and proved | T (280,909), S (2,177,025), O | Held |
| P39 | History keeps to its limit | T (32) | Held for sizes. The default was not checked |
| P40 to P42 | Python's outcomes and reads, and clients outlive their first nodes | T (13,125 receipts), S, G | Held |
| P43 to P47 | Observers of followers, unreturned roots and new epochs | T (19 cuts, 8 replaced stores), S | Held. Not each stale reason was tried |
| P48 to P50 | Pins, readers' locks, and `verify` | T (5 checks of pins, 864 verified), O | Held |
| P51, P53 | A checkpoint within 10 s, and a clean open writes nothing | T (3 and 2) | Held |
| P52 | An idle node writes nothing | T (6 minutes of rest) | **Broken once: 831** |
| P54 to P57 | Full disks read and delete, and space comes back | T (68 reads, 70 deletes, 12 returns of space) | Held, but for 733 |
| P58 | Memory stays within the budget plus 128 MiB | T (`budgets`). S peaked at 154 MiB of 144 | **Broken: 832.** Also 195, 201, 449 and 820 |
| P59 to P61, P63 | Faults cost only time, and an old or empty disk catches up first | T (582 starts), S, G | Held |
| P62, P64 | Two lost disks wait, and clocks do not matter | T (17, and `clocks-three`) | Held. The clocks did not differ between nodes |
| P65, P66 | Nothing needs an operator | S, G, O | **Held only with a catalogue,** as the manual now says. Also 361, 413 and 493 |
| P67 | A failing leader is replaced | T, S | Held. The 250 ms were not measured |
| P68 | A fetch keeps its progress, in bounded room | | Not checked |
| P69 | A waiting partition says why | U (6 reports) | Held in that one state |
| P70 | Drains, replacements and growth lose nothing | S (26, 86 and 1), T | Held |
| P71, P72 | Epochs fence old clients, and partitions are independent | T (40 clients, 10 cursors), O | Held |
| P73 to P76 | Damage is named and repaired, and a moved directory stops saving | T (35 damages, 4 directories), S | Held, but for 384 and 436 |
| P77, P78 | Keys never expire early, and due ones go | T, S (161,118 keys) | Held, but for 86. How late was not measured |
| P79, P80 | Purges erase, and loads keep ages | T (13 and 1) | Held, but for 454 |
| P81, P82, P85 | Backups restore exactly, by `seq` and time, and on a schedule | T (114 restores), S (11) | Held |
| P83 | A destination refuses another's history | | Not checked. Also 582 |
| P84 | A prune removes nothing early | T (12) | Held under a wrong clock |
| P86 to P88 | TLS, roles and any carry limit | O, T (`*-plain`), and all of G | Held. Renewals were not checked |
| P89 | Old stores and backups open | O (0.1.0) | Held. No running cluster was upgraded |
| P90 | Nothing panics or hangs | T (13,704 logs), S, G | Held |

### New in 0.4.0

| # | Promise | How often, in G | Verdict |
|---|---|---|---|
| N1 | A group's commit applies once, whole and in order, or as its error says | 301,950 applied, 44,567 failed, 1,473 unknown | Held |
| N2 | A group's reads are linearizable, on followers too | 70,228 reads and 371 dumps | Held |
| N3 | A move keeps keys, versions, append numbers and receipts, and no age gains | 133 moves, 11,125 retries, 8,803 ages | Held. How much an age loses was not measured |
| N4 | A feed has each commit once, in its group's order, from any cursor | 516,376 commits, over 427 runs of consumers | Held |
| N5 | A feed's snapshot of a group is at one root | 538, and 10 resets | Held |
| N6 | A letter applies once, in its sender's order, and only from a saved commit | 50,088 arrived, and 10,198 rightly did not | Held |
| N7 | A receipt gives the appended keys | 262,867 | Held |
| N8 | A spare of its zone replaces a lost machine, and not early | 2 | Held |
| N9 | A lost zone sets the brakes | 2 | Held, since 830 was fixed |
| N10 | A group's and the pool's rules expire keys, and never early | 153,090 keys read, 13,515 expiries of a group, 48 groups at the end | Held |
| N11 | `erase` is one commit, and a purge then leaves the value in no file | 27 erasures, and 1 purge of a group that the movers also picked | Held, but for 732 |
| N12 | Observers and backups give a group at one root, and `--at` to a second | 261 dumps of directories, 165 of backups | Held |
| N13 | An encrypted backup hides values, survives a change of key, and restores a pool | 1 search, 3 keys, 48 groups | Held |
| N14 | A limited certificate reaches only its groups | 14,410 denied by the clients, 8,492 served, and 81 plain gRPC calls to the nodes | Held for gets, commits and letters. Feeds and dumps were not tried |
| N15 | The TypeScript client keeps the same promises | 92,698 receipts, 24,628 reads, 133 feeds | Held. Aborts were not tried |
| N16 | Balancing evens the pool, `retire` empties a partition, shares are fair, and certificates can be revoked | | Not checked |

## Not checked

Besides the rows above: S3, forged backups, `salvage`, the audit log, and a pool under full disks, damage, wrong clocks or a forced recovery.
G recomputes no root, and its load is under 2,000 commits a second. The storm's catalogue gets no faults. No power loss here tears a sector.
