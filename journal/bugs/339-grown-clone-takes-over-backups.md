# 339. A block-level clone took the place over once it seeded a partition

Status: fixed
Found by: the tester of backups and the operator's commands

**How it showed.** Its backups were refused while it was alone, and taken after `cluster init` on it.

**Cause.** A partition inherits a place by its origin, which named the directory and not its volume. Seats and labels have room
for nothing more.

**Fix.** The origin's low bits now carry marks of the founder's device, path and disk, which are compared as for a lone store. An
origin of 0.2.0 has none, and matches as before.

**Test.** It needs real mounts, and the tester's script fails without the fix. Script in CI: lose/grown-clone-takes-over-backups

**Cost.** Each mark has 12 bits, so two that differ pass for the same once in 4,095 times: that is 479. A node of 0.2.0 does not recognize such
an origin, and can back up only once a newer one has.
