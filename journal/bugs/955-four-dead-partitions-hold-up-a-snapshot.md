# 955. Four dead partitions hold up a snapshot

Status: fixed
Found by: the tester of the clients

**How it showed.** With four partitions down, a snapshot never reached a healthy one.

**Cause.** Only four questions could be open, and one to a dead partition kept its place for the whole timeout.

**Fix.** All partitions are asked at once, and only the dumps take turns. A dump that has not opened in 2 s gives its turn to the next.

**Test.** Its script, which CI runs.

**Cost.** A snapshot starts with one short call to every partition.

**Wrong guesses.** The finder proposed only to look first. A long snapshot's looks are hours old when their turns come, so a rack that failed meanwhile would have held it up again.
