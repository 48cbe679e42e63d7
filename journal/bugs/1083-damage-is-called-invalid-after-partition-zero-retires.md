# 1083. Damage is called `Invalid` once partition 0 is retired

Status: open
Found by: the tester of the record

**Promise.** P40: errors mean what python.md's table says. `Invalid` means a broken limit or a replaced store. Minor: the text still names the file.

**Trigger.** Partition 0 has been retired, and a group's read meets damage in another partition.

**Seen.** 3 of 3 runs. The control, with no retirement, gets a plain `Error`.

**Cause.** `Hosted::run` (crates/client/src/hosted.rs) sorts a failure by an empty read of the client's own partition, which for any group is 0. TypeScript shares that code.

Expected to fail: promise/damage-is-called-invalid-after-partition-zero-retires
