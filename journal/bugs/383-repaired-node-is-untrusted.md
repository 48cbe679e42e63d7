# 383. One kill during a repair stopped a partition, though the repair ended

Status: fixed
Found by: the tester of the last fixes, as a lead about 326

**How it showed.** A follower closed its store for a repair, and the other follower was killed just then. The repair ended, and commits stopped until
the killed node came back. On the real programs that was so in 3 runs of 3, two of them with no slow disk. So 326 had no part in it.

**Cause.** That of 212, whose fix left repairs out: the node opened its store again as an untrusted one, and vouching for it needs every other voter.

**Fix.** A repaired replica keeps its trust by the same rule: its process has lived, and it opens with at least the term and the log that it closed with.
A repair that leaves a shorter log, or a stand-in, still ends the trust.

**Test.** `fetches::so_is_one_that_was_repaired_while_the_other_follower_died`: without the fix no commit came in 60 s. On the real programs commits then went on in 5 runs of 5.

**What failed.** It did not hold on a quiet partition (425).

**Cost.** None.
