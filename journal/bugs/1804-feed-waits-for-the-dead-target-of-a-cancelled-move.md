# 1804. A group's feed waited for a partition that the group had never reached

Status: fixed
Found by: the tester of the pool

**How it showed.** A move was cancelled just after its seal, and its target later died. A feed from before the seal gave nothing, though the group took commits.

**Cause.** At a seal the feed asked only the target for the outcome.

**Fix.** If that gives none in a second, or has been recovered or retired, the client also reads on in the source's history. A deed there of the sealed copy, with the same `revived`, is the thaw. Any deed would not do: a range that has moved away and back has one too, and the commits in between would be skipped. So a seal's note now has its copy. With a node of 0.6.0 only a feed of one group knows that, and one of all groups waits as before.

**Test.** stuck/feed-waits-for-the-dead-target-of-a-cancelled-move, which must hit a window of time and so is not in CI. In the storms of `groups-sim`, half of the seals are judged by their source first, and no feed may have a gap.

**Cost.** While a target is down, one more stream for each of its seals that a feed has met.
