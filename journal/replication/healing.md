# Healing with no operator

## The problem

Three faults of 0.1.0 left a partition stopped, or a copy short for good, within its stated assumptions:

- With one bit flipped in one manifest and a restart of all, the damaged node waited for a serving peer, and its peers for its vote.
- A node that was away staged a whole second copy, and retried for ever on a disk that its peers fitted on.
- A fetch that outlasted its pin turned to the other peer, whose tables have other hashes, and dropped what it had.

The storms saw none of them. They had their own few lines for a node's life, which emptied a damaged disk, committed on the source
before each image, and never ran out of room.

## One life for the server and the simulation

| Way | Judgement |
|---|---|
| Run the whole server on a simulated Tokio and socket layer | Covers the most, but the store's simulated scheduler would have to share a clock with it. Not built |
| A state machine of inputs and outputs, like the replica | Eight connections, 32 writers and their timeouts, all by hand. Not built |
| `async` functions over a small `Host` trait, with no runtime | Chosen. The simulation polls each life from its own timeline |

Seats, gossip, the map and the wire are still outside it.

## A store that does not open

Letting the damaged node fetch from a peer that does not serve would install a root that no leader has confirmed. Emptying its directory
would destroy what may be the best copy, if a second disk turns out to be lost too. So a blank store in memory stands in for it. The
node votes as an empty disk does, under the rule that the model already checks, and its files stay until a leader's image replaces them.

## Room

The old store is marked *dismantled*, and loses each shard's files as the new ones become durable. The question was how it should then vote.
Counted as empty, it would turn one truly lost disk into a stop. So it counts as an old disk, which is safe only if it held nothing that
a quorum needs. That holds when the image's last record is not in its log, since a quorum then saved that record without it. Otherwise it
waits for the leader's word that both others are healthy. That was [not enough](#a-repair-that-is-no-lost-disk).

## Progress

Staged files were already named by their hashes, which helps only with the same source and no merges. Now each shard that has come is
recorded with its root, and serves as a base for any later image, as the node's own store does.

Real processes, with pins held to 15% of the data and history to 3%, a fetch rate of 9 MiB/s, and 1,450 commits/s. Single runs on a busy machine:

| | Result |
|---|---|
| 0.1.0, as it was reported | Never ended, and started again 13 times |
| Undisturbed, two runs | 690 MiB in 178 s, and 611 MiB in 69 s |
| 624 MiB growing to 748, on disks of 1,400 MiB. The fetching node killed twice, the leader restarted twice and paused for 8 s, and `compact` on both peers | 255 s |

In the last run, what was still lacking at the start of each round was 612, 466, 427, 392, **647**, 671, 481, 358 and 97 MB.
**The jump is `compact`.** It merges each shard into one run, so there are no newer tables to lay over the base, and the shards that had
come are fetched again. Ordinary merges do that to one shard at a time. Avoiding it needs a source that cuts tables by `seq`, and keeps the
deletes that a merge would drop. Also, a source that has become a follower feeds at a quarter of the rate, which made one round take 104 s.

In the simulation, with a fault at each third of the data and only six shards, eight seeds fetched 1.2 to 2.1 times the data. With the
record of progress ignored, all eight pass four times, where the test stops them.

## What the simulation then found

- **A fetch kept its vote to itself.** If a second node restarts before the fetching one is demoted, an election needs all three, and
  the partition stood still until the fetch ended: 32 s in the test, and hours at 2 TB. We found this by reading, and the test showed it.
  The source now refuses a piece when only that vote is lacking. It must not when there are just two voters, since nothing can commit until the
  fetch ends. There it says what it waits for, where it suggested force, and feeds at the full rate.
- **Freeing only a shard's own old files was not enough.** A new shard can be larger than its old one and all the free space together. One seed of eight
  stopped for ever with room on the disk. Now the next shards' old files go too.
- Our check of health passed with repairs still pending.

20,000 storms pass, with 4,442 starts on a damaged store and 1,036 on a dismantled one. A storm's disk is tight only for a while, and its data is
small. Disks that stay tight are in the scripted stories.

## A second disk, lost during a repair

One storm lost three saved commits (seed 39016). A learner had just been promoted
when the other follower was repaired. Its image was from before the promotion, so installing it dropped a change of members that the node had
acknowledged. Before it caught up, all lost power and the leader lost its disk. The repaired node took itself and the empty one for all the
voters, and was elected. The third node was up and held the commits, but as a learner it was not asked. It kept them, and said so.

That is one disk rolled back and one lost, which the first release excluded too. But the rollback was our own, and the loss could have been
noticed: the leader found that the third node had diverged before it served. Our first answer was to keep the storms from taking a disk during a
repair. That only hid a case which could be cured.

| Cure | Judgement |
|---|---|
| A repaired node counts as an empty disk until it has caught up | Needs a durable mark, and stops a partition whose third node holds everything. Not built |
| A repair refuses an image that ends before its own log | An image is of the last *returned* root, which on an idle partition may stay behind the log for ever. So one bad disk might never heal. Not built |
| An election by every voter also needs the learners' votes | A learner that is gone would stop it, which is what demotion is there to prevent. One with unsaved entries would refuse. Not built |
| A hello says how far its sender has *committed*, and an election by every voter is not won by a log that ends before that | Chosen |

With one bad disk the winner holds every committed entry, so the rule never applies and costs no wait. It only refuses, so what the model
shows of safety stands, though the model does not have it. In seed 39016 nothing is now lost. The stories in `losses.rs` script the case with an old disk in place of
the image: the third node is elected, since its own log has its promotion.

## A repair that is no lost disk

That cure needs the third node to be heard, and to hold the commits. Seed 75266 (at 054ebaf), one storm in over 30,000, had neither. One follower had
just lost power, and the leader still judged it healthy, since health allows a lag of two heartbeats. The other began a repair on a tight disk and
gave up its files, and then the leader's disk was emptied. Eight saved commits were lost, and nobody noticed.

We first wrote that no rule of election could have kept them, and narrowed the storms again. The first half is true, but the fault came earlier: the
repair itself destroyed one of only two copies. Two rules now make a repair cost nothing, and the storms take disks during repairs again.

| Rule | Without it |
|---|---|
| The leader stops feeding a damaged follower, and sends it for an image only when a quorum without it holds all that it could have been sent | The commits are gone. The second rule then only makes the partition wait |
| Before any fetch, the node writes its leader's commit position to its `replica` file. An election by every voter is not won by a log that ends before a voter's | A leader that returns on an old disk, from a time of two voters, is elected by itself and the node that has no log |

The second case needs only one bad disk, and no storm had found it. We saw it while arguing for the first rule: a node that gives up its log also
forgets which changes of voters it has acknowledged, and two other copies of those do not help if neither is asked.

| Option | Judgement |
|---|---|
| Only remember, and wait | Loses the commits all the same, and needs an operator after one lost disk |
| Remember the end of the node's own log | It may hold entries that were never saved. If the leader is then lost, no log reaches that far, and the partition waits for nothing. A *committed* position bars only a candidate that really lacks a commit |
| Keep the records past the image | A tight disk gives up the shard logs that they name, and a damaged shard cannot replay them |
| Wait for the others to catch up without stopping the feed | Under load, the damaged follower may always be ahead of the third |
| Ask at the source, once the store is closed | Only a leader knows, and each refusal costs a close and an open |

The price is one sync before a fetch, and a round trip more before a repair. If the third node stalls just then, commits wait until it is judged
unhealthy and the feed resumes: under 400 ms in the stories. Before, they waited for the whole fetch.

A story that repairs all three copies in turn allows commits a gap of 50 ms. It passed on its seed, but 10 of 100 other seeds had gaps of 77 to 194 ms,
and 8 did without the first rule. Two causes were traced. Both feeds could be stopped at once, and one resumed only at a heartbeat: now the leader stops
one, and looks at every poll. And Raft drops a whole message whose first entry the follower has already committed, as after a probe, so the new entries in it
came two heartbeats late: the follower now trims it. A few of 400 seeds still had a gap, of about 226 ms, and that one was the simulation's own.
All three clients had sent to the node that was closing its store, and waited out their timeouts while the new leader stood idle. A real server ends
those streams. Now the simulated one does, and none of the 400 passes 46 ms.

A storm aimed at this (`lose_in_repair`) then stopped a new partition for good. An image from before the first returned commit names no members, so
the repaired node counted as a second empty disk. A node that has witnessed a commit no longer does, unless its store does not open.

The model has a repair as a step (`--repairs`) that puts a node back to any earlier log, and does not count as the lost disk. Each rule is a weakening
there, and a planted bug for the stories in `losses.rs`.

| Voters at first | Campaigns, restarts, changes | States, with no failure |
|---|---|---|
| 3 | 2, 3, 0 | 2.4 million |
| 3 | 1, 3, 1 | 3.2 million |
| 3 | 2, 2, 1 | 30.8 million |
| 2 | 1, 3, 1 | 1.3 million |
| 2 | 2, 2, 1 | 13.9 million |

With three restarts our first three versions of that step failed, each by counting an acknowledgement that the real leader forgets: of a node that it
has since met anew, or has itself sent for a repair. So the first rule rests on that forgetting too.

With all of this, seeds 40,000 to 64,999 pass, with 6,235 blows aimed at a disk during a repair.

**A repair beside a demotion.** Seed 95,754 of 100,000 then stopped a partition for good. Its leader proposed the demotion of an absent voter, which answered
0.8 ms later, before that was an entry. So the leader counted it, and sent the other follower for a repair, which the joint step then needed. That follower
dismantled its store, and the leader's disk was taken. The others could commit nothing without it, and so offered an image one `seq` older than what the follower
had staged, which it refuses. No repair now begins while a membership is proposed. The model could not see this, since there a proposal is an entry at once.
All 100,000 seeds then passed.
