# 1580. Compactions of a small group use up the history

Status: open
Found by: a newcomer's trial of the manual

**How it shows.** On three copies with `--history 6h,64MiB`, each `compact --group` of 200 keys raised the history's count by 16 MiB, though the disk grew by about 64 KiB. The fifth ended a feed whose cursor was seconds old.
With no compactions the feed went on. So it did on a lone node, plain or pooled, in one run each.

**Cause.** It is not traced. 16 MiB is a segment of the commit log, so the guess is that a replica's compaction leaves its segment, and history counts each by its full size.

Expected to fail: promise/compactions-use-up-history
