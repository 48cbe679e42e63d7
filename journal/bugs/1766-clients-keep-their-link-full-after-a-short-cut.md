# 1766. After a short cut, clients keep their own link full

Status: open
Found by: the tester of crowds

**Trigger.** Twelve clients send one commit a second each to twelve sound partitions. They use a third of a shared link. It is cut once, for 4 s.

**How it showed.** 4 of 4. Some 30 to 50 s later the link is still full. The median wait is 10 to 17 s, with about 80 handovers. `lone` holds. Three controls held; one on crowded cores collapsed too.

**Cause.** Fairly sure. A commit that waits 100 ms starts `keep_vigil` in `crates/client/src/succession.rs`. It goes on for 10 s after the leader has answered. Its `Search` can accept no node, so it dials and polls all members, all seeds and another partition. That adds about 350 packets to a commit's 30. They delay the next commits, which renew it.

**Fix** (not tried). End a vigil when its leader answers. Ask only the members while one answers. Give each client one budget for all searches, and scale the waits by its round trip.

**Elsewhere.** Perhaps K1 and K17.

**Test.** `stuck/clients-keep-their-link-full-after-a-short-cut`, which is expected to fail.
