# 1938. `load --overwrite` leaves a value with the shorter timer of another life of its key, if that life has an equal value

Status: fixed
Found by: a tester of the fixes

**How it showed.** A status with an hour left is dumped, deleted, and saved again with the same text for 3 s. The load succeeds, and the status is gone 3 s later. With another text (`control`) it stays.

**Cause.** The rest of 1901, whose entry names this choice though the manual does not. `ends_life` is false for an equal value with a timer in the dump, so that a rerun postpones nothing. Since 1858 a rerun's timers count from the first load. But to end that life would still postpone a live message that is loaded over from an older dump, so the manual may be what needs the change.

**0.6.0** has the fault too.

**Fix.** A node now says which commit set each timer. An equal value keeps its timer only if that was set by the dump's `seq`, in the dump's own group: it is then the very one that was dumped, and has run on since. Any other is ended with its key, and the dump's is set.
The key's version would not do, since the load's own put raises it, and a rerun would then postpone the timer.

[1954](1954-loaded-equal-value-keeps-another-lifes-timer-in-another-history.md) has since removed this special case, and the `seq`.

**What stayed.** Until the upgrade has ended no delete ends a timer, so the earlier deadline counts, as before. A group of the same name in another cluster passes for the dump's own, so an equal value there keeps a timer that was set at a lower `seq`.

**Test.** `an_overwritten_equal_value_gets_the_dumps_timer`, and `lose/loaded-equal-value-goes-with-another-lifes-timer`.

**Cost.** A rerun with `--overwrite` deletes and puts the timed keys that the first run loaded, as it does lasting ones. Their deadlines stay, but for lines with no first line, which count from their commits.
