# 75. Commands that hung or always failed

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** A silent S3 server held `backup` for ten minutes. `bench` outlived its node by an hour. `load --overwrite`
failed over large old values.

**Cause.** The first request had the timeout of a large pack. The read-back sent every read, and each waited out a timeout. Reads
were sized by the new values.

**Fix.** The first answer must come in 15 s. A read-back stops after one window with no answer, and connecting and asking for
usage wait 5 s at most. A read that is too large is halved.

**Test.** `small_values_are_loaded_over_large_ones`, which fails with the binary of 5e87bd0, and
`a_read_back_ends_once_its_target_has_stopped_answering`, which sends 2,000 reads without the fix and 16 with it.
`stuck/load-overwrite-large-values` and `stuck/bench-outlives-its-node` exit 0. Script in CI: stuck/silent-s3-hangs

**What failed.** Stopping only the read-back still took over 100 s, since each call to set it up waited out a timeout too.

**Cost.** None.
