# 480. A follower with a damaged log kept every later write to that shard in memory

Status: fixed
Found by: the tester of the core
Last fix tried by: the tester of replication's fixes, who ran it

**How it showed.** One bit was flipped in a follower's log while the third node was down, so the repair waited. With `--memory 32MiB` the follower took 437 MiB for
400 MB of puts. 5e87bd0 does the same.

**Cause.** Commits to a shard whose damaged log has used up its memory are refused where they are ordered, and so only on a leader. A damaged leader hands over.

**Fix.** A follower names those shards in its echoes, in a last field of the trailer that may be left out. Its leader refuses commits to them as `damaged`, unless it can
spare that follower, which is then repaired at once. Release 0.2.0 neither sends nor reads a trailer, as the manual says.

**Test.** `flushes::a_shard_is_refused_before_its_damaged_log_outgrows_a_follower_that_cannot_be_spared`, which fails without the fix, and also requires that other shards
go on. `promise/damaged-follower-takes-all-memory` held twice, at 47 MiB or less.

**What failed.** Having the follower take no entries, as in 474, was weighed and not built. It would have stopped every shard for the damage of one.

**Cost.** That shard's commits are refused until the third node is back, where they used to be saved while the memory lasted. Each trailer has one byte more.
