# 1069. A commit is saved in its identity's partition, not its client's

Status: open
Found by: the tester of the record

**Promise.** P30 (a read sees every saved commit) and P76. clients.md: `home` names the store "that can judge it, and any other store answers *unknown*".

**Trigger.** No fault, two plain partitions, and a slip of the caller: `client.partition(1).commit(c, client.identity("api-7", 12))`.
The parent client is of partition 0. Neither python.md nor clients.md says that an identity chooses where a new commit runs.

**Seen.** 3 of 3 runs; the control holds. The call returns a receipt. Partition 1 has no such key, and partition 0's value under that key is overwritten.

**Cause.** The fix of bug 934. `Client::send` (crates/client/src/groups/mod.rs) sends any identity with a `home` to that partition, where its `born` is current, so a first attempt runs there.
TypeScript and Rust share that code. Sent from another partition's client, it should only be looked up, or be invalid.

Expected to fail: wrong/commit-is-saved-in-its-identitys-partition
