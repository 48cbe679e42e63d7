# 733. A full disk refuses a group's rule

Status: open
Found by: a tester who did not write the code

**How it shows.** A group fills its disk, and the rule that would make room is refused as `disk_full`.

**Cause.** A group's rule is a put among its own keys, and only puts in the deeds' shard pass on a full disk.

Expected to fail: stuck/full-disk-refuses-a-groups-rule
