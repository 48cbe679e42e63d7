# Running a cluster: no holder of the map, and no peer list

## Who holds the map

The map must be found from any address, must not matter to commits, and must not make a node's costs
depend on the fleet's size. Three designs were weighed on paper. Only the last was built, so there
are no numbers for the others.

| Design | Against it |
|---|---|
| Keys in partition 0's store | They would show in that partition's dumps and roots. While it is down, a new client finds nothing |
| A Raft group of its own | A second kind of node to run, and 1,000 nodes to call it when all start at once |
| A copy on every node | Copies can be stale |

Stale copies turn out to be harmless. A client needs one live address of a partition, and that node
names the rest. Each entry has one writer, the partition's leader, so copies merge entry by entry with
no agreement needed. A leader that finds its entry wrong writes a higher version, which also covers a
leader with an old disk, and a membership entry that was rolled back. Using the Raft index as the
version looked natural and fails both: after a forced recovery the right entry may have the lower one.

One thing does need agreement: the number of a new partition. A node keeps the first plan that it
hears of for a number, and a command goes on only if most of partition 0's nodes kept its own.

The price is one window. After `add-partition --recreate`, an old node that came back used to serve until
its first gossip. A client cannot close that: one that starts from the old address, or never left it, has
no map to hold against it. Making every start depend on another partition would close it, and would let one
outage spread. So a starting node asks three others and waits at most a second for two answers. That is one
round trip even if one of them is dead. The window remains for a node that hears from none of them.

## How an emptied node knows who it is

A peer list and a partition number in `serve`'s flags go stale at the first replacement, and a flag
that says "create" is exactly what must never be rerun on an empty disk. So a node is told only its
cluster's name and its own address. Its peers dial it anyway, and their hello says who they take it
for. A blank node accepts that. Creation is one call to one node, and replacement needs no call to
the new node at all.

## What broke

- **`apply` hung on a partition with no open store.** It took the shard count from a status that had
  none. It now asks a node that serves.
- **A disk warning made the cluster unhealthy.** The test machine's disk passed 95%, and every script
  that waited for health waited for ever. A rolling upgrade would have too. Warnings no longer count.
- **An idle node took 43 MiB.** I guessed the 16 network threads' stacks. It was 30 MiB of
  transparent huge pages under the allocator. Without them it is 20 MiB, and three alternating runs
  gave a peak of 272,000 to 277,000 commits/s against 265,000 to 284,000 with them.
- **The first rebuild figure was flattering.** The load ran for 6 s and the rebuild for 12, so most of
  it had the machine to itself. The benchmark now says whether the load lasted.
- **Staging an image needs the store closed.** The plan was to keep voting while fetching. A node that
  needs an image is behind or damaged, so little is lost: the leader lets a damaged one go only when
  the other two are healthy, and a fetch that fails reopens the store.
- **A backup straight after a start was refused as stale.** Seen once, on two cores. Observers turn
  fresh with a heartbeat, and the node said "ready" up to 100 ms sooner. A read barrier at start did
  not close the gap, so the node now waits for its own watermark.
- **999 idle nodes wrote 109 pages in 20 s**, and 30 nodes none. That fits the 33 nodes whose first
  scrub falls in such a window, since a read updates access times. On one node I saw the scrub change
  an access time, and a later pass write nothing. I did not repeat the fleet with `noatime`.
