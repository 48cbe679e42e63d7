# The index of outboxes

In 0.6.0 an outbox was found only by seeking through every group, and a leader held every one that it knew of in memory. Six bugs came from that.

| The question | Without an answer |
|---|---|
| Who has letters for this group? | `erase` walked all groups, and failed at five million (1773) |
| Which letters wait? | A new leader gave each kept outbox a round first (1778) |
| Where will I find this one again? | A leader could forget none (1869), or walked without end (1774) |

Bugs 1870 and 1872 were lists and buffers that grew with the letters.

A copy's first shard now has an entry for each waiting outbox and one for each that keeps letters, both in order of their receivers. [The format](../../docs/reference/format.md#the-index-of-outboxes-and-rules) has them.

## The options

Only the chosen one was built. The others fell on paper.

| Option | Why not |
|---|---|
| An index in each copy's memory | A restart of all copies would walk again |
| Entries among the groups' own keys, which move by themselves | A range may be split at any position, so no place there is shared by many groups |
| Entries with no names, as timers' hints are | Each would cost a walk of its sender's outboxes, and a channel has 100,000 |
| Finding an erased group's senders by its marks | A receiver that has gone back has lost those, and a first letter has none yet |
| An entry for each letter | Its delete could not race a new letter, but a move would have to make one for each |
| A range delete by version to end an entry | A busy outbox would leave one such delete for each round |
| Having the order stage keep it, as for timers | The store would have to read a courier's records, on the path of every commit |

**A post puts the waiting entry blindly, and a round deletes it only at the version that it read first.** If that fails, the round saves its record alone.
A commit with `skip_unchanged` would have left the put out, and a round could then have deleted the entry of a letter that it never saw. Such a commit adds to the entry instead.

**Entries have names, so they must go with their senders.** They are not in the senders' order, so no range delete can take them when part of a copy is dropped. The leader deletes those afterward, and a purge does so first.
To delete them before the drop would have been simpler, but a sealed part may still be revived.

**A mover makes entries from its pages, and takes the rest from the feed.** They get the target's versions, since the two ways could otherwise bring one key's versions out of order.

**A copy of 0.6.0 is listed by its leader** once the level has risen, in one walk for outboxes and one for each other kind. It first waits for the commits that were placed under the old level.

**Groups with rules, loads or named marks** have one more entry, with no name. Each new leader had walked all groups for those too.

## Who goes next

Each receiving partition has five queues that take turns: small commits' news, wide ones', what a search found, kept ones, and those that failed. A full queue forgets its oldest and notes only where its receiver lies.
Since the index is in that order, a search can pass over a silent partition with one seek.

To park a partition after some failures in a row was the first plan. But a damaged shard or a full disk fails some letters and not others, and those would have stopped the rest.
So only a failed survey parks it. Other failures are tried again at a fixed rate.
