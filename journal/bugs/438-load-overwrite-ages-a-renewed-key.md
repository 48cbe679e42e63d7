# 438. `load --overwrite` aged a key that a client had just renewed

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** 100 of 103 keys that were put during such a load expired at most 53 s later, under a rule of 90 s. The fix for
370 caused it in this case.

**Cause.** With `--overwrite` a put had no condition, and carried an age from before the client's write. The same held for a key
that was absent, or had another value, when the load looked.

**Fix.** Every put is on the condition that its key is as it was found. After a conflict, a key that was written since is put with
no age, and the others are tried again in two halves. Without `--overwrite` that key must have the dump's value, so a client's
renewal no longer fails a rerun.

**Test.** `a_load_does_not_age_a_key_that_was_written_meanwhile`, for a key that was equal and one that was absent. Without the
fix both get their old ages. The tester's script exits 0.

**What failed.** The first fix let one commit's conditions read more than the limit of 1 GiB, where small values replace large
ones. Those now count toward a commit's size. `a_load_of_small_values_over_large_ones_takes_several_commits` checks the split, with 72 MiB, and failed with that count taken out.

**Cost.** `--overwrite` sends conditions too, and a conflict costs a read of its commit's keys. Not measured. A key that was
written meanwhile expires by that write, and so later than its age in the dump says.
