# 1157. The lock outlives a killed writer

Status: fixed
Found by: two sightings with no script

**How it showed.** `Store::open` gave `Locked` just after its writer was killed and had ended.

**Cause.** A busy store starts a helper process with `posix_spawn`, which runs no fork handler. Until its `exec`, that child shares the writer's locks. A kill in that moment gives the same error. The two sightings left no record, so they may have had another cause.

**Fix.** An open waits up to 3 s for the lock. It gives up sooner if the holder's watermark shows a later time, as a healthy writer's does at once.

**Test.** `an_open_waits_for_a_lock_that_outlives_its_writer`, and `stuck/lock-outlives-a-killed-writer`, which holds up the `exec`.

**Cost.** Beside a writer that is paused, or whose observers are stale, a second one is refused after 3 s.

**Not taken.** A plain `fork` would run the handler, but the child has the locks until it has run that far. Locks that belong to a process end when it closes any descriptor of the file, as its own observers do.
