# 727. A restored pool dumps no groups

Status: fixed
Found by: a tester who did not write the code

**How it shows.** A pooled partition's backup is restored, and `dump --dir --groups` prints no key and exits with 0. With `--group` it says `moved`.

**Cause.** Every part is of an earlier epoch until it is reconciled, and `Observed` leaves such parts out in silence.

**Fix.** A dump of all groups fails while a copy awaits the reconcile, and names `--sealed`.

**Test.** `wrong/restored-pool-dumps-no-groups`
