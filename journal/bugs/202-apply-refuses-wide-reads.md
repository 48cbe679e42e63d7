# 202. `apply` refused wide reads after narrow ones

Status: fixed
Found by: the tester of the clients

**How it showed.** In a stall of 2 s, 535 of 1,500 valid lines failed as `overloaded`.

**Cause.** A read's share of the window went by earlier answers alone, and the client's queue charges for the request.

**Fix.** It is the larger of the two.

**Test.** `wide_reads_after_narrow_ones_wait_for_a_slow_node` had lines refused without the fix. The finder's script exits 0.

**Cost.** None known; not measured.
