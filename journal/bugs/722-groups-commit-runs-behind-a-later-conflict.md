# 722. A group's commit runs behind a later one that conflicted

Status: fixed
Found by: a tester who did not write the code

**How it shows.** One `apply` takes a lock if it is free, and its next line requires that it has the lock. The node is killed before it answers, and another
client frees the lock. The first line is saved, and the second conflicts. The client needs a saved commit of another group between the two.

**Cause.** The router sends a superseded commit anew unless a later one on its way was saved. One that conflicted does not count. By reading, nor does one that
ended as unknown.

**Fix.** Every later commit that was not refused counts, also one that ended unknown.

**Test.** `wrong/groups-commit-runs-behind-a-later-conflict`
