# 170. A restart beside a dump threw history away, or ended the dump's small pin

Status: fixed
Found by: the tester of observers

**How it showed.** 49 MiB of history were 0 after a clean restart. In another case a pin of 3 kB was ended under a cap of 100 MiB.

**Cause.** An open took every flushed log to be needed both by history and by every pin.

**Fix.** After an open the store reads its history in the background, and learns which records name each such log and which old manifests
need it (`reclaim/stretches.rs`). Until then they are kept, under neither cap. A pin counts only with what its end would free.

**Test.** `history::a_restart_beside_a_large_pin_keeps_history` and `history::a_restart_does_not_count_history_against_a_small_pin` in the simulator's
`observer` suite fail on the old reclaimer. `promise/restart-beside-a-dump-ends-history` and `promise/restart-ends-a-small-pin` hold.

**Cost.** After an open that finds flushed logs, or parts that no record carries, history is read once from the oldest of them on. Not measured.
