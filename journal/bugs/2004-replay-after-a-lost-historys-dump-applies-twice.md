# 2004. After a cluster's restore, a group that is brought forward again gets replays twice

Status: open
Found by: the tester of the fixes of loads and letters

**How it shows.** A cluster is restored to an early moment, and one group then gets its dump of a later one. The replays of its own keyed commits apply again, and so do replayed letters to it.

**Cause.** The records and stubs went back with the partition, and a dump has none. Nothing then tells a replay from a new commit.

**Not built.** The dump would have to carry the records and stubs of its position, and `load` to put them back. That changes the dump's format and its call, and there was no time to try it. `load` now warns if the group's partition was revived after the dump, which is no fix.

**Test.** `wrong/replay-after-a-lost-historys-dump-applies-twice`, which is expected to fail.
