# 780. A follower never caught up where every append is slow

Status: fixed
Found by: a recorded storm on btrfs, in nine runs of nine

**How it showed.** Under load a new node stayed some 90,000 commits behind, its reads failed, and `replace` did not end.

**Cause.** On a btrfs of under a gigabyte, a write to a file waits for the file system to flush others: three quarters of the helper's stacks were in `btrfs_reserve_metadata_bytes`. So a batch
cost about as much whatever it held. The leader's batches grew until it just kept pace, and a follower that wrote them one by one was no faster. Syncs were already shared for that reason, and appends were not.

**Fix.** A follower that is four batches behind writes up to 32 together, with one append for each log (`pipeline/joined.rs`). In the same storm each of four replacements then ended within 8 s.

**Test.** `replay::a_follower_that_is_behind_writes_each_log_once_for_many_batches`.

**What is left.** That storm still fails its last check, that no request fails two seconds after all nodes are healthy. The partition saved about 2,400 commits a second, at medians of 140 to 370 ms,
and the client shed the rest. The machine was overloaded too. With no helper process, on a still busier one, it failed that check by timeouts, and so did a later build, by two of 350 ms on its lone node. Bug 361 is of another kind: its voter is a whole sync behind however it writes.

**A false alarm.** One earlier run was also judged to have answers from the future, and a late `SeqAt`. Its record is gone. The judge gives a `seq` with no marker to any equal commit whose outcome is unknown,
even one that was sent later. With 82 receipts withheld from a sound record, it made just those two complaints. That is the likely cause, and no proof.
