# 1049. A forced recovery keeps a commit and drops its letter

Status: open
Found by: the tester of the last record

**Promise.** groups.md: each letter applies once. A recovery may lose commits, but here the sender *has* the commit and the receiver never went back.
**Trigger.** A leader writes a commit with a letter that no follower gets, and dies. The other two send the same receiver a later letter, and are lost. `force-recover` on the old leader brings its tail to life.
**Seen.** pool-storm seed 12 (g3 to g1/*, at the recovery's last seq). Script 2 of 2: the debit is read, the credit does not come, and the sender's dump exits 0. Control holds 2 of 2.
**Cause (by reading).** The letter's id is its seq, and its `revived` is the one of the lost history. That history moved the receiver's mark past the id, so `Round::hand_over` (`known(&mark) >= Some(id)`) takes it for delivered. A mark would need the line (term) too.
Release 0.4.0 shows it too (1 of 1), so it is not new.

Expected to fail: lose/recovery-keeps-a-commit-and-drops-its-letter
