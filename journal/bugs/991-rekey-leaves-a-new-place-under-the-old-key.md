# 991. `rekey` exits 0, and a partition backs up under the old key

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** `rekey` exited with 0 while a partition's first backup was retrying `keys/a`. Once the old key was gone, none of its backups restored.

**Cause.** The backup had read the key file before the change, and `rekey` found no key to change.

**Fix.** A backup that has written a key object reads the key file again. If the first key has changed, it rekeys its own place.

**Test.** Script in CI: lose/rekey-leaves-a-new-place-under-the-old-key

**Cost.** None in other backups.

**Not chosen.** To have `rekey` create the key misses a place that it cannot list yet.

**What is left.** A process that is killed between that write and the reading leaves the place under the old key. `rekey` prints each place that it changed, and would not have printed that one.
