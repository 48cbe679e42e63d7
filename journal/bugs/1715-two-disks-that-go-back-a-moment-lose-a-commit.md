# 1715. Two disks that go back by a moment lose a commit in silence

Status: open
Found by: the tester of the stated limits

**How it showed.** One follower died. The other two confirmed a commit, were killed at once, and started on snapshots from just before it. A read gave the old value, and `--check` passed.

**Cause.** The catalogue's note lags by up to a second, and no disk that is left has the commit.

**Fix.** None, and none exists while commits do not wait for the catalogue. The proof was checked by a second reader:

1. Commits must go on with one copy dead, and with the catalogue down. So there is a run in which a receipt is given, and only two disks have heard of the commit.
2. Put both back to just before it. Every disk, and all that any node has been told, is now as in a run where the power failed before the commit came.
3. In that run nothing is lost, and the partition must serve with no operator. It cannot tell the two apart, so it serves in both.

Step 1 is the only premise that could be given up. A receipt would then wait for the catalogue whenever a copy is away, and that would only notice the loss. The client that has the receipt does notice, since it sends what it has seen.
A lone node is the same with one disk. The note's period only sets how wide the window is.

**Test.** `lose/two-disks-that-go-back-a-moment-lose-a-commit`, which is expected to fail.

**Cost.** None.

**A third reader** found the proof sound, and the script shows the fault. Step 3 needs one more word: two voters that restart wait for the third. But that one may have become a learner, or come back without the commit, and then they serve in both runs. Step 1 holds for the length of a lease, which is enough.
