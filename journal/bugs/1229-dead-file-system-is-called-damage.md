# 1229. A dead file system's read errors are called damage, with advice to restore

Status: fixed
Found by: the tester of the clients

**Promise.** Bug 465's rule: a read error counts as damage only while the file system works. failures.md mends a failing disk, but answers a lone node's damage with a restore, which drops commits.

**Trigger.** A lone node's ext4 shuts down. A client reads from a table that is already open.

**Seen.** 3 of 3 on fd5f8b51, and the control holds 2 of 2. Clients and the log say "is damaged: it cannot be read ... restore a backup", and so did `status` in one run by hand. After a remount `verify` finds nothing. No answer is wrong. This is probably why `testing/tenants --bad-disks` fails now and then, so that check is right.

**Cause.** `read_checked` in crates/disk/src/disk/unreadable.rs takes a successful `size()` to show that the rest works. `statx` of an open file succeeds on a dead ext4. `inode_checked` beside it also calls `check_alive`. By reading, crates/store/src/audit/verify.rs likewise turns every EIO into damage.

**Fix.** After a failed read, `read_checked` and `verify` ask the file system whether it has shut down. If it has, the error stays an I/O error. Reads in turns pass that question on.

**Test.** Script in CI: promise/dead-file-system-is-called-damage

The changes to `verify` and to reads in turns have no test of their own.

**Rejected.** Any failure of `check_alive`, as `inode_checked` takes it. It fails on every read-only mount, where an observer must still find a bad sector. So a file system that has only turned read-only still has its failed reads called damage.

**Cost.** One system call after each failed read.
