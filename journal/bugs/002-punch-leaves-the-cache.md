# 2. On btrfs, one failed write lost a saved commit and applied a refused one

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** After one failed write-back, a refused commit came back at the next start, in place of a later one that was saved.

**Cause.** A record is voided by punching a hole. Where the disk already has a hole, btrfs skips the punch and keeps the unwritten pages
in the cache, so the record could still be read. Recovery and the blanking of spares trusted the punch in the same way.

**Fix.** All three now call `Handle::blank`: punch, sync, drop the cache, read back, and write and sync zeros only where bytes remain.
If that fails, the commit is *unknown*.

**Test.** `lies::a_refused_record_is_gone_from_a_cache_that_the_punch_left_alone`, also with a cache that cannot be dropped. It fails with
the punch and sync alone. A third of the storms' processes now have such punches. `lose/saved-commit-lost-on-btrfs` and
`wrong/refused-commit-returns-on-btrfs` hold.

**Cost.** A void, an open after a crash and a purge read the blanked stretches once more. Not measured.
