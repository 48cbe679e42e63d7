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
waits for the leader's word that both others are healthy. The model does not cover images, so this rests on that argument and on the storms.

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

**What is left.** The loss goes unnoticed if the third node is not heard before the election, or does not know that its entries were committed, or
if only the leader and the repaired node held them. So a repair still counts as the one lost disk.

Storms that took a second disk in that time found the last of these once in over 30,000 (seed 75266 at 054ebaf). One follower had just lost power,
and the leader still judged it healthy. The other began a repair on a tight disk and gave up its files, and then the leader's disk was emptied.
No whole copy of eight saved commits was left, so no rule of election could have kept them. The repaired node did know that it had been further on, and could
have stopped the partition; that is not built. The storms again take no disk during a repair, and the stories guard the cure.
