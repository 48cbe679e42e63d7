# 1195. A move chases appends for ever

Status: fixed
Found by: a tester, as a lead from `testing/protocol/tables.py`

**How it showed.** Seed 5010 left a move unfinished after 300 s. So did 400 kB of appends a second at `--move-rate 200KB`, after 30 s. That seed now holds, and that move takes 4 s.

**Cause.** A pass ends only at the range's last key. It copied again, and paid for at its rate, every key that the feed had already brought. So keys that were added ahead of it at that rate kept it from ending.

**Fix.** Each pass reads further by what callers have written since its last page. The copy leaves out the versions that the feed has brought. The check still compares every key.

**Test.** `interrupted::a_move_overtakes_appends_that_come_faster_than_its_rate`.

**Cost.** The source reads up to 4 MiB more for a page of a busy range. A move's `bytes` leave out what was written meanwhile.
