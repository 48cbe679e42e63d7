# 1096. The largest commits take a node past its memory bound

Status: open
Found by: the fixer of bug 832

**How it shows.** Three copies take commits of 32 MB, one at a time, beside two feeds. One node peaked at 255 MiB on `--memory 16MiB`, and at 325 on `--memory 128MiB`.

**Cause.** A trace of allocations over 3 MiB showed these at the peaks, beside 16 to 40 MiB of smaller ones. One copy of the commit is 30 MiB.

| Holder | MiB |
|---|---|
| The request, which its identity's name kept until the answer | 30 |
| The leader's draft, until the trees have been shown it | 30 |
| The replicated entry, or a follower's receiving buffer | 30 to 34 |
| The shards' logs | 30 |
| The record that the feeds decoded last | 30 |
| Two decodings for feeds at once, each with a batch and its changes | 114 |
| Surveys for garbage, several at once | 45 |
| A merge and a flush | 15 to 23 each |

**Fixed so far.** A large commit's name is copied, and its request is freed before it is queued. Reviews of shards with large values take turns, as merges do.
The nodes went from 241, 156 and 151 MiB to 214, 138 and 139, both under the trace, and to 203, 130 and 130 without it. So the leader still passes 144.

**Test.** `a_commit_lets_go_of_its_values_before_it_is_queued` in `crates/store/tests/held_memory.rs`, and `reviews_of_large_values_take_turns` in `maintenance/planner.rs`. Both fail without those changes.

**Cost.** On a budget of up to 384 MiB, shards with values of 8 MiB are surveyed one at a time, also on a low disk. That was not timed.

**What failed.** A feed's changes shared large values with their batch. The peak was still 241 and 228 MiB, and the other two nodes had about 150, so that was undone.
Dropping the commit without copying its name freed nothing.

**Fixed since,** with bug 1821. Feeds decode a large record once, and their messages share its values. The entry takes the draft's place. A stream's next large commit waits with its sender.
With one caller the nodes then peaked at 162, 153 and 153 MiB, in a barely optimized build. That is too near 144 for an expected failure, so the script now has four callers.

**Left to try.** A follower's trace had 61 MiB of receiving buffers, 30 of logs, and up to 46 for a flush and a merge. The leader's has a commit that arrives, one that is taken, and a feed's record.
Those need common turns. That was not built, since a slow merge would then hold up flushes, and a slow feed commits. A table's writer could also copy a large value once, and not three times.

Expected to fail: promise/largest-commits-pass-the-memory-bound
