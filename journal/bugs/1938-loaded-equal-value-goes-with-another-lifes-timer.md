# 1938. `load --overwrite` leaves a value with the shorter timer of another life of its key, if that life has an equal value

Status: open
Found by: a tester of the fixes

**How it shows.** A status with an hour left is dumped, deleted, and saved again with the same text for 3 s. The load succeeds, and the status is gone 3 s later. With another text (`control`) it stays.

**Cause.** The rest of 1901, whose entry names this choice though the manual does not. `ends_life` is false for an equal value with a timer in the dump, so that a rerun postpones nothing. Since 1858 a rerun's timers count from the first load. But to end that life would still postpone a live message that is loaded over from an older dump, so the manual may be what needs the change.

**0.6.0** has the fault too.

**Test.** `lose/loaded-equal-value-goes-with-another-lifes-timer`, which is expected to fail.
