# 1058. A volume that moves to a clone expires keys early

Status: fixed
Found by: a reading of the stated limits. It is what bug 517 left

**How it showed.** A volume was mounted on a clone of its running machine that had run for 40 days longer. A rule of 30 days deleted all 20 keys, which were seconds old, and `dump` gave them 40 days.

**Cause.** The pause between two runs counted if the boot id, both clocks and the manifest's time of change agreed on it. Clones share the first, and a volume carries the last.

**Fix.** A pause counts only under the kernel that wrote the manifest. The writer marks that file's inode in memory, with a write hint that asks for nothing. No file system stores that hint.
A clone can have the mark only if it was made after the manifest, and then its time has really passed since.

**Test.** `clocks::no_pause_counts_on_a_machine_that_did_not_write_the_manifest` in `crates/backup`, and `lose/volume-moved-to-a-clone-expires-keys-early`.

**What was weighed.** None of these was built.

| Option | Why not |
|---|---|
| Count no pause | A killed node would lose its idle time, and a store that is only used with `--dir` would never age |
| Compare the mount's id | It is a counter, which clones advance alike |
| Keep a random token in `/dev/shm` | It is a file outside the store, which each container's restart loses |

**Cost.** Expiry is later, by the time since the last checkpoint, after a remount, after the upgrade from 0.4.0, and if the kernel evicts the manifest's inode while no writer has the store open.
A kernel with no write hints counts no pause. A writer holds one more descriptor.
