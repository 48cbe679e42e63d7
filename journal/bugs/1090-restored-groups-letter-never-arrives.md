# 1090. After a plain `cluster restore`, a group that had just moved never delivers its letters

Status: open
Found by: the tester of restores and recoveries

**Promise.** restore.md: "If its receiver goes back to before it came, its sender delivers it again." groups.md: each letter applies once.
**Trigger.** A group sends a letter and is moved. The cluster is restored from its newest backups, of which the source's has the seal and the target's is from before the move. No flag beyond `--take-over`, no interruption, no damage.
**Seen.** First in my storm, then 3 of 3 by the script (control holds 2 of 2): the debit is there and the credit does not come. In the storm, `cluster status` had no problem.
**Cause (by reading).** `search` in crates/server/src/pool/post.rs remembers what it has searched by `(fence, copy.number, deed.version)`. A verdict writes all of a store's winners in one commit, so the revived seal and the rest of its copy are two deeds with the same copy and version. Only the first is ever searched, in every later round too. The other's waiting and kept letters stay until that pair has a new letter or a deed changes. Any reconcile of a copy with two deeds should do it, as after a thaw and a later forced recovery. The key needs `deed.value.key()`.
**Later.** With `long`, the credit had not come after 620 s (1 run). A second storm showed it in a *healthy* partition, after two others were recreated: the sender again had two owned ranges with one tenure.

Expected to fail: lose/restored-groups-letter-never-arrives
