# 1561. Small deletes of large held values make one huge batch

Status: fixed
Found by: a tester of legal holds

Written later, as [1560](1560-pools-feed-loses-a-held-timers-mark.md) was.

**How it showed.** 400 deletes of 1 MiB values in a held group took each copy's memory to 1.1 GiB.

**Cause.** A delete is small, but under a hold it writes the value that it ends. All of them went into one batch.

**Fix.** A held commit begins a new batch behind 1 MiB.

**Test.** `small_deletes_of_large_values_share_no_batch`, in the groups' simulation.
