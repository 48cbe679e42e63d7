# 1869. A burst of letters between many pairs passes the memory bound

Status: fixed
Found by: the tester of the core

**Trigger.** Plain use, with no fault. One client sends 1,200 commits, one at a time, in 20 s. Each is of another channel, and has a small letter to each of 1,000 members.

**How it showed.** 3 of 3: 598 to 603 MiB, with a bound of 256. Nothing is refused or slowed. The peak rises in doubling steps, and passed the bound at about 600,000 pairs. The control makes the same changes in the channels' own lanes, and has 136 MiB. In one run with 1.5 million pairs, one letter between two other groups had not arrived 30 s later. With 300,000 it took 1.5 and 2.9 s.

**Cause.** By reading. `deliver` in `crates/server/src/pool/post.rs` takes all news into `known` and `lines`, which have no limit, and are first come, first served for each receiving partition. `BACKLOG` slows only the search, and `MOST_FAILED` bounds only those that failed. Commits are taken faster than couriers deliver.

It is not bug 1774 or 1778: nothing is down, and there is no search. Nor is it `small-letters-after-an-outage-pass-the-memory-bound`: each outbox has one letter.

**Fix.** A leader remembers some tens of thousands of outboxes at most, and finds the rest again in the index. Those of a commit with up to 16 letters take turns with the others, so they pass a burst. That was lead 1910. See [the decision](../groups/outbox-index.md).

**Test.** `a_burst_is_left_to_the_search_and_a_lone_letter_passes_it`, in `crates/server/src/pool/post/lines/tests.rs`. The script's peak is now 213 MiB.

**Cost.** That of the index, which [the decision](../groups/outbox-index.md) gives.
