# A name for each client in each range

## The problem

A group's receipts move with it, so a store knows a client by one name in each of its 64 ranges. Four clients have 256 names. A thousand have 64,000, and 3,000 have 192,000, which is more than the 131,072 that a store keeps.

In a profile of a leader with 1,000 callers, 15% of the commit threads' time was in `Clients::highest` and `memcmp`. We had gone there to look for `marks` and `lives::amend`, which were suspected of 4%. Neither was among the 45 largest, which go down to 0.3%, though parts of them may be inlined in `Round::judge`, which had 4% in all.

The rest came from reading, and from a loop that applies a million commits of random names in batches of 50, with a snapshot of the table held as a checkpoint would. It ran on a busy Xeon, with debug assertions.

## Dropping names stopped every copy for 80 ms

A full table dropped an eighth of its names at once, on Raft's thread. With 3,000 clients that came every 47,000 commits, and so every two seconds.

| Way | The tenth longest batch of 20,000, ms | Verdict |
|---|---|---|
| Sort all names, and drop the eighth | 81 | |
| Select the eighth, and drop one range's part at a time | 18; with the clients fetched a page at a time, 15 | Cloning the names took 5 of those |
| Find the eighth's last from one name in 16 | 8 | No. The walk costs nearly as much without the clients, and a range with few names is passed over |
| **Keep only the eighth's last, and sweep one range with each batch** | 11 | Taken. It drops the same names as before, but for those that speak meanwhile |
| Drop a page at a time | Not built | Each addition of traces copies that range's, so it would be 256 times the work |
| Drop from the range with the most names | Not built | Dead names in quiet ranges would push out a busy range's live ones |

With 1,000 clients nothing is dropped, and no batch took over 3 ms.

## A search that grew with the backlog

A name that the sequencer does not have in mind was searched for in every record that was saved and not yet returned. So was each commit's twin, which it never has. With few clients those records list a few names. With a crowd they list one for each commit,
so a leader whose replies were 100 ms behind compared 2,500 names for each new commit, with the ledger locked. The ledger now counts those listings by hash, and searches only on a match. That was not timed by itself.

## What is left

- The walk that finds the eighth, 9 ms on that machine. Counts by age, kept as commits come, would end it.
- A lookup in the table follows a pointer for each name that it compares. It costs 1.7 µs a commit on each copy with 1,000 clients and 3.5 with 3,000, and the twin's costs the leader 1.1 and 2.6 more.
- With 3,000 clients at 25,000 commits/s, a receipt lasts for about 115,000 other names, or some seven seconds. A later retry is *unknown*, as the manual's limits say.
