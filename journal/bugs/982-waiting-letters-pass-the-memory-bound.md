# 982. Waiting letters pass the memory bound

Status: fixed
Found by: the tester of stress

**How it showed.** With 300 letters of 1 MB waiting, a node whose bound is 160 MiB peaked at 960 MiB.

**Cause.** Each of 256 couriers read its letters before it looked for their receiver, with no limit in bytes.

**Fix.** A courier finds the receiver first, and takes its bytes from 24 MiB that the partitions share. The search goes in pages, and the list of failed outboxes is bounded. The peak is now 71 MiB.

**Test.** promise/waiting-letters-pass-the-memory-bound.

**Cost.** About ten outboxes for one partition read their letters at once. Its effect on the rate was not measured.
