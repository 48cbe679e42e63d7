# The promises of 0.6.0, checked from outside

A model that wrote none of the product listed what the brief and the manual promise. It recorded what clients and observers sent and got while nodes failed under load, and judged those records.
Verdicts and counts are of `be9440ec`, as a release build with thin LTO, and of its Python and TypeScript clients. The runs overlapped, on a shared 32-core machine with a load of 80 to 560.
P1 to P90 and N1 to N16 are numbered as in [the check of 0.4.0](audit-of-0.4.0.md), and F1 to F16 are new.

**No run showed a lost commit or a wrong answer. But the full `testing/promises` exits 1:** one scenario stopped on a starved node, and the machine could not reach the high rates that the run requires.
[Other runs](#the-failures) failed for want of cores too, and held once they had some. The check found one gap in the manual, and one fault in a checker. Both are mended.

## The runs

| Mark | What ran | Size | Result |
|---|---|---|---|
| O | A new recorder and checker, [below](#the-new-checker), with eight seeds | 533,424 commits and letters, 352,523 reads, 235 faults | Held, and caught each of 23 forgeries by the check named for it |
| T | The full `testing/promises` | 70 scenarios, 1,075,072 requests, 719,571 saved | **Failed** to finish `busy-lone`, and missed six states of load. It broke no promise, and caught every forgery |
| G | `testing/tenants --forge` | 96,029 commits and letters, 24 faults, 56 moves | Held, and caught 30 forgeries |
| W | `testing/gateway --decks 10` | 6,528 commits with keys, 50 faults | Held, and caught 6 forgeries |
| R | `testing/protocol --forge --libraries`, on a pool and with `--plain`, and `tables.py` | 5,003 and 11,319 saved through plain gRPC | **Each of the two failed twice while starved,** and then held. `tables.py` held |
| V | `testing/recoveries`, on three copies and on one | 180 s each | Held |
| U | `testing/upgrade` from `797f5fd2`: `storm` 1 to 3, and `calm --timed` | 61,520 puts and 28,791 letters in the storms | The storms held. `calm --timed` **failed while starved,** and then held: its longest commit took 149 ms |

All but `tables.py` ran on `4c06cdf3` too, with no lost commit or wrong answer. So did `testing/tenants --bad-disks`, which was not repeated.

## The new checker

It shares no code with the others, and is not in this repository. It runs a pool of two partitions and a catalogue, each node on ext4 of its own, with backups and two gateways. Two seeds add a standby region.

- **Callers** use Python, the gateways, `apply` and `apply --follower-reads`. They append, edit, delete, count, set timers and send letters, under conditions, in eight groups of which two are held. In four seeds `bench` adds load, and checked 18 million reads of its own.
- **Faults** hit a node, a partition or all: kills, stops, drains, pauses, cuts of several kinds, lost packets, power losses, dead, full, empty and old disks, a killed helper process, and switches of region. Groups move and are compacted meanwhile.
- **The judge** takes each group's order from a lane to which every commit and letter appends its id. It replays that order in an exact model. Each read, conflict, dump and snapshot must then fit one place in it that real time allows, also against the other reads.

## The failures

The kernel shared the cores among sessions, whatever their niceness. So a check whose nodes were all in one session got one share: once that was for 252 runnable threads.

| Run | What failed | Cause, and the evidence |
|---|---|---|
| T | In `busy-lone`, `status` had no answer in 2 s | **The machine.** The node logged a commit of 6.5 s then, and nodes of another scenario stalled too. It then held twice, with 236,386 and 326,456 commits |
| T, on both builds | No second had 20,000 commits, or several syncs at once. On the last, neither catch-up ended under full load | **The machine,** it seems, at a load of over 200. At about 100, `busy-lone` and `busy-three` held and both catch-ups ended, but still no second had that rate or such syncs |
| U, on both builds | The longest commit took 4.9 s and 6.6 s, where 0.2 are allowed | **The machine,** at a load of over 200. The limit is for an idle one. It held at a load of about 100, with a larger share of the cores |
| R on a pool, twice | 13 and 15 of TypeScript's feeds had no commit of some group | **The machine.** Only 451 and 100 commits were saved, and those feeds began or ended their snapshots after the last. Their contents were right. With a larger share it held, and saved 5,003, beside 4,478 by `4c06cdf3` at the same time |
| R with `--plain`, twice | It could not tell | **The machine.** An `apply --timeout 20ms` got no first answer in 20 tries. It held with a larger share |
| O, a ninth seed | Four feeds ended with `too_old` | **The run's own.** Its load wrote more than the history that it gave the nodes. All else held. It is not in the counts |
| T on `4c06cdf3` | In `three-cut`, commits did not resume in 90 s | **The checker,** as [suspected before](leads.md#the-later-fixes-of-moves-and-of-one-store). The two nodes that were not cut lost each other too. Each link of its relay listed the nodes' sockets by itself, and carried nothing meanwhile: on a starved core for up to 13 s. They now share a listing, which took up to 2.1 s. That trial did not repeat the failure itself |
| `tenants --bad-disks` on `4c06cdf3` | The pool did not heal in 90 s | **The machine.** Four running nodes gave no answer in 1 s, at a load of 500. The same seed held in a session of its own |
| O on `4c06cdf3`, twice | Timers were 4 s late | **The manual.** The only copy that ran lacked the last commits, and so could not pass on its clock. The manual now says so, and the checker allows the length of such a fault |
| O on `4c06cdf3`, first runs | Dumps differed, observers showed roots that no caller had, a feed's caller failed, and one forgery was not caught | **The recorder's own.** Dumps have no versions. It left out the roots of `transact`, and of the empty commits of `compact`. It took `bench`'s values for text. The forgery changed a read that the judge skipped, by reading |

## The promises

"Held" means that no run showed a breach, in the ways named, and no more. Numbers in a verdict are [known issues](../../docs/known-issues.md), which these runs did not try.

### The brief

| # | Promise | How, and how often | Verdict |
|---|---|---|---|
| P1 | A returned root survives any crash | T (728,948 receipts), O (511,110), G | Held |
| P2 | Every shard matches one commit | T (1,918 dumps), O (604) | Held |
| P3 | A torn commit leaves no trace | T (2 forced cases, and its power losses), O | Held |
| P4, P7 | Observers see only returned roots, and the node's state | T (219,869), O (79,175, in a pool) | Held |
| P5, P6 | Never backward, and fresh within 1 s or stale | T (216,155 and 202,504), O (494,850 and 471,551) | Held |
| P8 to P10 | No change writes nothing, and k shards touch only theirs | T (300 and 6) | Held, but for 1280 |
| P11 | No cost grows with the shard count | | Not checked |
| P12 | A disk error or a full disk refuses, and tears nothing | T (18,314 refusals), O | Held |
| P13 | Tools read a live directory, and write nothing | T (27) | Held |
| P14 | 25,000 commits a second, 2 TB, 300 nodes | | Not checked: see [scale](../../docs/scale.md) |

### The manual, as before

| # | Promise | How, and how often | Verdict |
|---|---|---|---|
| P15 to P17, P26 | A refused commit never appears, and conditions go by saved state | T (75,147 conflicts), O (18,555), G | Held |
| P19 to P21 | A retry applies once, with its receipt | T (16,526), O (2,788), G, R | Held, but for 89, 245 and 275 |
| P22 to P25, P27 | A client's order, appends and limits | T (717,303), O (370,502), R | Held |
| P28, P29 | Overload is shed, and a planned stop fails nothing | T (2 and 7,996), U | Held |
| P30 to P33 | Reads and scans are linearizable, on followers too | T (110,693), O (331,352), G, R | Held |
| P34 to P38 | Plain feeds, `SeqAt`, roots and proofs | T (1,525,936 commits, 151,689 roots), R | Held |
| P39, P48 to P57 | History, pins, `verify`, rest, full disks and space | T, O (48 verified) | Held |
| P40 to P47 | Python's outcomes, and observers of followers and epochs | T, O | Held |
| P58 | Memory stays within its bound | T (`budgets`) | Held, but for 1096 and 1199 |
| P59 to P67 | Faults cost only time, and an old or empty disk catches up first | T (417 starts), O, G | Held, but for 493. No time was measured |
| P70 to P72 | Drains, replacements, growth and epochs | T, V, G | Held |
| P73 to P76 | Damage is named and repaired, and a moved directory stops saving | T | Held, but for 1643 |
| P77 to P80 | Expiry, purges and loads | T, O (6,259 reads, 7 purges), G | Held, but for 86 and 454 |
| P81, P82, P84, P85 | Backups restore exactly, and prunes are never early | T (115), O (103 dumps), G, V | Held |
| P86 to P88, N13, N14 | TLS, roles, limited certificates and encrypted backups | G | Held |
| P89, P90 | The last release's stores open, and nothing panics | U, T (15,473 logs), O | Held |
| N1 to N3, N7 | A group's commits and reads, through moves | O, G, R | Held |
| N4, N5 | A feed has each commit once, and a snapshot one moment | O (706,608 and 16), G, R | Held |
| N6 | A letter applies once, in order | O (21,691), G, U, V | Held |
| N8 to N12, N15 | Spares, brakes, rules, erasure, dumps and TypeScript | G, O | Held |
| P18, P68, P69, P83, N16 | When a disk error is *unknown*, a fetch's progress, a wait's reason, a destination's owner, balancing and fair shares | | Not checked |

### New in 0.6.0

| # | Promise | How often, in O unless named | Verdict |
|---|---|---|---|
| F1 | A timer is never early, and its key never comes back | 25,213 reads, and 17,480 deletes in a feed | Held |
| F2 | No linearizable read shows its key 100 ms late, by the partition's clock | 23,717 | Held. The checker allowed a second more beside a move, and the length of any fault that stops the clock |
| F3 | A hold preserves every value that ends, and no other | 69,582 values, and 5,768 of timers and rules | Held |
| F4 | A hold refuses range deletes, and holds from its `seq` on | 305, and 8 holds that were set under faults | Held |
| F5 | An idempotency key applies once, and its repeat gets the same answer | 3,346 repeats, and W | Held. None was ten minutes old |
| F6 | A gateway's reads and feeds keep the clients' promises | O for reads, and W | Held |
| F7 | A switch of region loses nothing, and clients and cursors stay good | Two seeds | Held |
| F8 | A takeover keeps all that was returned before `complete_until` | Once, of two partitions. That was 5 ms before home was killed | Held. A region that is only cut off was not tried |
| F9 | A stale read keeps to its limit, and misses nothing that its client saved or read | 21,171 and 5,515 | Held. What a client's feeds had seen was not checked |
| F10 | `transact` is serial | 11,702 | Held |
| F11 | `mirror` ends equal to its group | 7, and R | Held |
| F12 | A client's `erase` hides the keys, and spares later ones | 68 | Held |
| F13 | An upgrade takes one node at a time, fails no request, and can go back | U | Held |
| F14 | Two faults in turn, and a power cut of all, need no operator once the nodes are back | Among the 235 faults | Held |
| F15 | Commands that are interrupted can be run again | V, for restores and recoveries | Held. Not tried for `erase`, `load` or `put` |
| F16 | A sick leader hands over in about 2 s, `confirm --all`, ages through a load, the audit log, slow requests and Kubernetes | | Not checked |

## Not checked

Besides the rows above: S3, `salvage`, a pool with damaged files on this build, and clocks that differ between nodes. No power loss here tears a sector.

**The paths of high rates were barely tried.** Two of the seeds offered a partition 52,000 follower reads a second under faults, so that read barriers could ride on acknowledgements. So did two more, which held too and are not in the counts: 77,774 commits and letters, and 43 faults.
In the last, a kernel probe counted 3,206 such barriers in 75 s. In the others nothing counted them.
No node had cores to itself, which it needs to put commits first. The planted bugs and the README's commands were not part of this check.
