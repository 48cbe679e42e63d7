# 390. `--recreate` dropped a survivor's commits if the seed had been written to alone

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** A restored store took 30 commits by itself. A recreation from it exited 0 beside a survivor that had 20 others.
It is 338 and 359 by a third way.

**Cause.** A seed with the partition's own label outranked a survivor by its `seq`.

**Fix.** No `seq` outranks a survivor any more. One that holds any commit passes only if the last root in its log is the seed's.
That also covers a deposed leader's unsaved tail, and a survivor of 0.2.0, which cannot say.

**Test.** `a_seed_that_was_written_to_alone_does_not_outrank_a_survivor`. Without the fix the recreation exits 0. The tester's
script exits 0.

**Cost.** A survivor that only lags the seed, or runs 0.2.0, needs `--accept-data-loss` too. `Description.last_head` takes the
place of three fields that were never released.
