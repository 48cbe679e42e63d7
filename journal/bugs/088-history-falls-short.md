# 88. History could be empty where values were over the carry limit

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** With values of 1.5 MB, the feed reached back far less than `--history`.

**Cause.** A flushed log counted whole while history needed any part of it, so a few long logs used up the cap. A segment with a record larger than itself counted short.

**Fix.** The reclaimer knows which stretches of each log the retained records name. Only those count, and the rest of a flushed log is punched out.
Segments count with their real lengths.

**Test.** `history::history_fills_its_cap_and_no_more_though_its_values_lie_in_long_logs` in the simulator's `observer` suite fails on the old
reclaimer. `promise/history-falls-short` holds.

**Cost.** 24 bytes of memory for each stretch of up to 64 KiB, and some punches at each expiry. Speed was not measured.
