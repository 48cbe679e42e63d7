# 1091. One damaged follower makes valid commits `Invalid`

Status: open
Found by: the tester of a pool on bad disks

**Promise.** P74, P65: with three copies, one damaged copy needs nothing. `Invalid` means that the request is wrong, so callers do not send it again.

**Trigger.** A garbled table in shard 0 of the partition's first member, a follower. A TypeScript client with `followerReads` needs a route: it is new, or its group has moved.

**Seen.** Commits fail as `Invalid` with "tables/00000-0.table (shard 0) is damaged", though the leader is sound. 3 of 3, and once in a storm, where it was not applied. The control holds.

**Cause.** `Client::ranges` asks `reader(0)`, and `Ranges` is not relayed. `Seeker::hear` (client/src/groups/seeker.rs) fails every waiting request on that one `DATA_LOSS`, and `From<Unsaved> for Fault` (hosted.rs) turns `Failed` into `Invalid`.

Expected to fail: wrong/damaged-follower-makes-a-commit-invalid
