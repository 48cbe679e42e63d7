# 110. Python's `partition(None)` saved into partition 0

Status: fixed
Found by: a tester who followed other testers' leads

**How it showed.** A client of partition 1 got a receipt from partition 0.

**Cause.** `None` passed for "not named".

**Fix.** A sibling's number goes through `operator.index`.

**Test.** `test_a_sibling_needs_a_number` raised nothing without the fix. `wrong/python-partition-none-is-zero` exits 0.

**Cost.** None.
