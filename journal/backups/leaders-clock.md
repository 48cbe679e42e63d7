# Whose clock dates a backup

Commits are dated by the leader's clock. A backup was dated by its maker's, which is often a follower's or a standby's, and `--at` compared the two. With 20 s between them, a restore was 16.6 s early ([1866](../bugs/1866-followers-fast-clock-makes-a-restore-early.md)), or was refused ([1867](../bugs/1867-followers-slow-clock-bars-every-restore-to-a-time.md)).

| Option | Verdict |
|---|---|
| Always let the next backup decide | Not built. A record's own word is what rules out a commit that was in flight, so times that restore today would need `--in-flight` |
| Believe a record unless a later backup shows a commit that was saved by then | Chosen. It mends stored backups too. It cannot help after the last backup, which is where a disaster leaves you |
| Guess the skew from the dates of arriving commits | Not built. An idle store has none, and a lagging follower would take its lag for skew |
| Put the leader's wall clock in the read barrier | Not built. It changes replication's messages, and so would wait for a level |
| Ask the leader for its clock, in the answer to gossip | Chosen. Release 0.6.0 leaves the field out. The skew is counted at the answer's arrival, so delay can only make a backup claim less |

A node keeps the last skew that it heard, so a leader that does not answer this call stops no backup. Only what is written to the place is shifted: the schedule and the metrics stay on the node's own clock.

**What is left.** The `backup` command reads a directory, and has no leader to ask. Nor can a node ask a leader of 0.6.0, and a new leader's clock is heard only at the next beat. If such a maker's clock is ahead, its *last* backup still answers for that much too long, until another is made.
