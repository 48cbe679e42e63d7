# 387. Beside one very large value, `load` read one key a call

Status: fixed
Found by: a tester, from reading

**How it showed.** 20,000 small keys and one value of 5 MiB took 8.3 s on loopback, and 7.5 s with 5e87bd0. Each key cost a round trip.

**Cause.** The largest entry of a chunk of 64 MiB set the number of keys in all of that chunk's reads.

**Fix.** Each read takes keys until their own entries come to 4 MiB.

**Test.** `a_large_value_ends_one_read_and_shortens_no_other` fails with the old rule put back, which gave one key a read. The same load now took 0.3 s.

**Cost.** None.
