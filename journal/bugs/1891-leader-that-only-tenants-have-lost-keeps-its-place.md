# 1891. A leader that only limited certificates have lost keeps its place

Status: open
Found by: a second reader of the fix of 1752

**How it showed.** A partition's only caller is limited to one group, and its packets to the leader are dropped. Its commit is refused as `unreachable` after 30 s. With the role `write`, or on 0.6.0, the leader hands over and the commit is saved in 2 s.

**Cause.** The fix of 1752 ignores such a caller's complaints. The manual promises a handover if a leader "cannot be reached by its clients", whoever they are.

**Tried.** Nothing was built. The fix of 1752 stays, since without it any reader can force elections with no fault at all. [The decision](../network/what-a-tenant-may-affect.md#a-second-reading) had two designs that might serve both needs. [A third reading](../network/what-a-tenant-may-affect.md#a-third-reading) rules one out, and three narrower rules too. What is left is for a follower to relay the tenant's requests, which is a new feature.

**Test.** stuck/leader-that-only-tenants-have-lost-keeps-its-place, which is expected to fail.
