# 1194. A group that moves off a rolled-back node escapes the recall (1122 by another way)

Status: fixed
Found by: the tester of the fixes of identities

**How it showed.** A lone receiver started on a snapshot while its sender was paused. The group was moved off it, and the node restarted. Dumps of both then exited 0, with the debit and no credit.

**Cause.** The second run's recall named only the copies that the node still had. The sender counted the letter as arrived, since that store still stood.

**Fix.** A recall also covers every letter that is recorded as having reached that partition. And a dump or an erasure counts a letter as arrived only while that store still serves its receiver.

**Not chosen.** Sealing nothing until the recall ends: no group could then leave a full node, or while any partition is down.

**Test.** Script in CI: wrong/dumps-drop-a-letter-after-a-rollback-and-a-move

**What is left** is bug 1204.

**Cost.** The fix caused 1214. It was not timed.
