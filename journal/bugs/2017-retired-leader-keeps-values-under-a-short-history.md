# 2017. A retired leader keeps its values if `--history` is under ten seconds

Status: open
Found by: the tester of the fixes at the limits

Minor. Promise: "Once `--history` has passed, each purges its store and exits with 78" (docs/operating/pool.md). No later purge visits that directory.

**How it showed.** With `--history 3s`, the retired leader exits with a moved group's value still in its commit log, in every run, also on 8c068549 and 0.6.0. It does log a warning to wipe the directory. With 15 s (`control`) no file has the value.

**Cause.** By reading: a mover's claim on history (`crates/store/src/reclaim/moves.rs`) lasts 10 s beyond its last read, even once its move has ended, and `purge_if_retired` tries only once.

**Test.** `secure/retired-leader-keeps-values-under-a-short-history`, which is expected to fail.
