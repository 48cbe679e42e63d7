# Upgrading one node at a time

**The problem.** Each release up to 0.5.0 needed a partition's three nodes [killed together](../replication/peers-version-4.md). No orchestrator does that, and nobody could try a release on one machine.
The steps for 0.5.0 were 32 lines of the changelog, and 20 of that release's bugs mention an old peer or client, since each feature guessed for itself what its peers ran.

A first trial ran 0.5.0 beside a copy of itself whose format's number was raised. Entries flowed both ways, and an emptied node refilled from an old peer. Emptying two nodes at once lost saved commits.

## Which files a new node writes

| Option | Verdict |
|---|---|
| It writes the old files until an operator finalizes | That gives a way back from any point. But each change to a file needs two writers, and the code that this release's cures delete would have to stay |
| **It converts its directory at once, and only its messages wait** | Chosen. The way back is to empty a node and fetch from an old peer, so it ends with a partition's last old voter |

## How the level rises

| Option | Verdict |
|---|---|
| One step: rise once every node of the cluster is seen to run the new release in its present start | The first plan. What is seen can be undone, since a node may go back while others are being asked. No moment exists at which all answers are known to hold, and backups need a saved answer to "is any member old?" as well |
| Each leader asks every node | 300 leaders would each ask 900 nodes, for as long as releases are mixed |
| A flag in each placement, spread by gossip | 0.5.0 drops fields that it does not know, so its digests would never match, and every exchange would carry the whole map |
| **Two saved steps: each partition's floor, and then the cluster's level** | Chosen. The only race is inside one partition, where the log settles it. One leader then collects facts that cannot become false, and asks one partition a second while it waits |

The floor costs the operator nothing, since a partition with no old voter had no way back anyway.

Both are in the head of the membership's note, where the store reads them as it reads the epoch. So the order stage, the groups, backups and observers all get the saved value from the store, with no call to replication. It costs the commit path one test for each record.
At floor 5 a membership is plain postcard, without the marks that each release had added behind the last one's fields.

**A node that goes back just as the floor rises** is not prevented, since the leader cannot know. It is made harmless: a node whose log has the floor neither hears an old start nor sends it an entry. A drain's reservation holds the floor down, so the manual's way back never meets this.

## The checks

`testing/upgrade` starts a pool on the real 0.5.0. Its first calm run passed, and the longest commit took 103 ms on a loaded machine.
With all of the release's cures, seven more runs by themselves on four cores gave 47, 49, 62, 104, 112, 156 and 979 ms. The last was under a load average of 250, and took 35 s to set up. Its cause was not traced, so the test now prints each long wait beside the moves and restarts. With three storms on the same cores, the longest, 1,150 ms, was a move's own pause.

On [a quiet machine](../figures/cost-after-0.5.0.md) of 32 cores, with release builds of `797f5fd2` and `d432885d`, `testing/upgrade calm --timed` passed three times of three. The longest commits took 16, 49 and 37 ms, against its limit of 200.
The load is light: a run had 2,316 to 2,463 letters, 3,600 to 3,840 puts, and five or six moves.

`cargo bench -p shardroot --bench cluster -- upgrade OLD --rate 3000`, as a debug build on four cores of a shared machine, had no errors, and its longest commit took 42 ms.

The cluster's simulation lets a replica say that it speaks only level 4, and strikes the last upgrade between the floor's proposal and its saving. 2,000 seeds passed. Four faults were then planted:

| Fault | Caught by |
|---|---|
| The floor ignores a member that is away | A story. The storm never left one away for that long |
| It ignores a drain | Nothing at first, since the storm looked only at the moment of the rise. It now also looks when the drained node goes back |
| A hello from below the floor is taken, and its sender is then fed | The storm, and a story |
| A start that was met before the floor rose is still fed | Nothing at first. It needs a follower that has met the old start, a leader that has not, and then a handover, so it got a story |

**A wrong guess.** `drain --to-downgrade` looked at the other voters once, right after its drain. When the drained node had led, they were still electing, and it refused. It now waits for them.

## Where it differs from the plan

- **An upgraded catalogue passes over every old spare,** and the command lets only upgraded nodes join. The plan allowed them until the level rose. But the missing node may be its partition's last old one, and an old spare could then copy nobody.
- **A move between the two releases is cancelled,** since 0.5.0 neither gives nor takes [a group's numbers](../commits/numbers.md). At first such moves ended, and the calm test required that. It now accepts that one cause, until the level has risen.
- **A sender does not look up its receiver's level.** At level 5 every node can read its call, and one that has not saved the level answers "unavailable".
- **The feed's separate `line` stays.** It began as a concession to 0.4.0, but 0.5.0's clients and gRPC callers read it there.
- **A client does not refuse a node of 0.4.0 or earlier,** since nothing in `NodeInfo` tells one from 0.5.0. The `cluster` commands do, by its `Description`, and the changelog says that they do not work together.
