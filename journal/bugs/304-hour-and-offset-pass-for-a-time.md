# 304. `--at "2027-01-04 13-05"` was read as 18:00

Status: fixed
Found by: the tester of the backups' later fixes, from reading

**How it showed.** In a test, the parser took that text.

**Cause.** The fix for 18 brought in all of ISO 8601, in which that is an hour and an offset.

**Fix.** A time needs a colon after its hour.

**Test.** `an_hour_and_an_offset_are_not_taken_for_a_time`. It fails without the fix.

**Cost.** None. Release 0.2.0 needed the colon too.
