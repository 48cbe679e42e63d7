# 1967. `load --overwrite` postpones a live key's timer

Status: open
Found by: the tester of the last fixes to `load`

**How it shows.** An untouched message with a timer of 8 s was readable for 13 s, after a load of a dump that was 5 s old.

**Cause.** 1954's fix caused it: an equal value now always gets the dump's timer, which counts from the first load. The fix stays, since an early delete is worse than a late one.

**Fix.** None was tried. A timer needs an identity that a dump carries, and that holds across stores and restores.

**Test.** `wrong/overwrite-postpones-a-live-timer`, which is expected to fail.
