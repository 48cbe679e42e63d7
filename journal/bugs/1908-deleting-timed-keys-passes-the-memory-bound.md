# 1908. A commit that deletes many keys with timers takes a node past its memory bound

Status: open
Found by: the tester of the timers' fixes

**Promise.** Q274: a node stays within `--memory` plus 128 MiB, here 160 MiB.

**How it shows.** 100,000 tiny keys have timers, and one commit of a few MB deletes them. The peak was 163 MiB, and about 330 with a group's name of 64 bytes. With no timers it was 62 and 109. 0.6.0 took 54 and 91, so [the index of timers](../groups/timer-index.md) caused it.

**Cause,** by reading. `amend` and `follow` in `crates/store/src/pipeline/lives.rs` keep several copies of each key, and add two deletes for each. Admission counts none of that. It has the trigger of bug 1907, but not its cause.

**Fixed so far.** `follow` borrows its keys, and what the order stage adds ends a batch (bug 1825). With a short name the peak is now 140 MiB, within the bound. With the long one it is 282.

**What is left.** With the long name the amended commit alone has about 70 MB, and is in memory at least twice: as a batch, and in its shard's log. So no saving of copies reaches 160 MiB.
To count the added deletes against a commit's limits would refuse commits that 0.6.0 takes. To leave the timers, as a range delete does, would keep the keys' names on disk until their deadlines.
The timers could be deleted in later commits, but that needs a stored note of the work, which is a new format.

Expected to fail: promise/deleting-timed-keys-passes-the-memory-bound
