# 989. Short log passes the open and takes commits

Status: fixed
Found by: the tester of one store

**How it showed.** After a crash, a log with an uncarried part and then a carried one was missing. The open saved more commits behind a hole, and putting the log back lost them.

**Cause.** If a log's last part was carried, the open asked only for the length that a checkpoint had synced. The same mistake was in two more places. A checkpoint lowered the known length to the last carried part. It also wrote its copies behind a hole in a short log, so that the next open took that for whole.

**Fix.** The open and each append ask for the end of the last uncarried part. A copy is never written past the end of its log: it is set aside until the log is back.

**Test.** `a_log_that_lacks_an_uncarried_part_is_found_short_by_each_open_until_it_is_put_back`, `an_uncarried_part_from_before_a_crash_is_missed_at_the_next_append`.

**Cost.** One `stat` for each run of copies that is written again.
