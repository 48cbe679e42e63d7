# 1932. A held group's range delete is a conflict at 64 MiB, where the manual gives 1 GiB, if large values that stay lie between those that it ends

Status: open
Found by: a tester of the fixes

**How it shows.** 100 old texts are each followed by a newer value of 1 MB. A `delete_range` with `before_seq` covers 100 MB and ends 2 kB. It is a conflict: "makes the commit cover more than 67108864 bytes of values: split it". With no hold (`control`) it is saved. Nothing is lost.

**Cause.** The fix of 1884. A scout's stretch ends only after `GAP` (32) keys that stay, whatever their size, and the order stage counts those against `READ_BYTES` (`Ended::pass`). So 32 values of over 2 MiB behind one old key should do too. A stretch could also end after some bytes that stay.

**0.6.0** refused every range delete under a hold, as its manual said.

**Test.** `promise/held-trim-beside-large-values-is-a-conflict`, which is expected to fail.
