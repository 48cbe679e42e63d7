# 952. A client never finds a group that left partition 0

Status: fixed
Found by: the tester of the clients

**How it showed.** A group moved off partition 0, which then went down. An older client's commits failed, though the group was served.

**Cause.** The search for a group needs the map, and `Client::map` asked only partition 0.

**Fix.** `Client::map` asks any node.

**Test.** `stuck/client-never-finds-a-group-that-left-partition-zero` and its control hold.

**Cost.** None.
