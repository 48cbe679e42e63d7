# 1580. Compactions of a small group use up the history

Status: fixed
Found by: a newcomer's trial of the manual

**How it showed.** On three copies with `--history 6h,64MiB`, each `compact --group` of 200 keys raised the history's count by 16 MiB, though the disk grew by about 64 KiB. The fifth ended a feed whose cursor was seconds old.

**Cause.** The first guess, one segment of 16 MiB, was wrong. It was sixteen of 1 MiB. A compaction ends the commit log's segment, so that the deleted values' records can expire, and history counted each segment by the size that it was made with.
That group's range had 16 shards, which are compacted one by one. On three copies each has its own order in the log, so each found a record to end a segment after. A lone node ended one, and so needed 64 compactions to show it.
A busy store's segments are larger, so by reading it lost more.

| Option | Verdict |
|---|---|
| End no segment unless it would expire at once | Not built. A value would stay up to a quarter of `--history` longer than the manual says |
| One order for the whole range | Not built. It needs a new request, and each erasure would still cost a segment |
| Remember each segment's end | Not built. A restart would forget it, and end the feeds then |
| Count only the blocks that the file has | Not built. A file system that compresses would change what `--history` means |
| Count only up to its blank end | Built, and `history_fills_its_cap_and_no_more_though_its_values_lie_in_long_logs` failed. A segment also ends early when its records name long logs, and then its zeros take space |
| **Punch out the rest of a segment that ends early, and leave out an end that is blank and takes no space** | Chosen. No format changes, and a full segment is not read |

A segment counts as 32 KiB at least, which bounds the number of files. So such an erasure now counts as 0.5 MiB.

**Test.** `compactions_use_up_no_history_that_they_have_not_written`, and the script, which failed before the fix.

Its script: promise/compactions-use-up-history
