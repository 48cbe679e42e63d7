# 1206. The rest of 1186: after a failed `add-partition`, every `erase` and `compact --group` fails

Status: open
Found by: the tester of the fixes of moves

**Promise.** `erase` deletes a group's keys "and compacts its shards" (P216).
**Trigger.** `add-partition` fails on its new node's full disk, which leaves a plan in the map. All real partitions run.
**Seen.** `erase` deletes the keys, and exits 1 after 30 s: "not yet gone from disk: run `compact --group`: partition 2 gave no answer". 3 of 3, and also before the fix (cec19030). The control holds.
`compact --group`, with or without `--purge`, fails likewise, also while the blank node runs. `cluster retire --partition 2` says that there is no such partition. A plain `compact --purge` works. Python's `partitions()` lists the plan too.
**Cause.** `compact::group` (crates/cli/src/commands/compact.rs:84) asks every partition in the map before it compacts any. The fix filtered only `ranges`. See also crates/client/src/hosted/requests.rs:198.

Expected to fail: stuck/erase-fails-beside-a-planned-partition
