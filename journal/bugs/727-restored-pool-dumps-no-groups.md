# 727. A restored pool dumps no groups

Status: open
Found by: a tester who did not write the code

**How it shows.** A pooled partition's backup is restored, and `dump --dir --groups` prints no key and exits with 0. With `--group` it says `moved`.

**Cause.** Every part is of an earlier epoch until it is reconciled, and `Observed` leaves such parts out in silence.

Expected to fail: wrong/restored-pool-dumps-no-groups
