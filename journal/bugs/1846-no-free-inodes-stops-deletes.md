# 1846. Another program that takes the last inodes stops deletes

Status: open
Found by: a tester of 0.6.0

This was found in 0.5.0, and got a sentence in the manual (K47). It still fails in 0.6.0.

**Trigger:** another program takes a volume's last inodes, once, on all three copies. The promise's exception is for one that "keeps taking" room.

**Seen (5 of 5, on tmpfs):** deletes are refused for 20 s with "delete data or free space", and in a run by hand also after a restart. Reads work, and nothing was lost.

**Control:** with the blocks taken instead, deletes work.

**Cause (by reading):** the reserve is one file (`Level::reserve`, `store/src/space/level.rs`), but a delete needs free inodes for a checkpoint and two quarters more.

**Fix:** keep that many empty files in reserve, or state the limit. The message should name inodes.

**The kind:** room that is counted in two units and reserved in one, also in the ballast and in quotas on files.

**Looked at, and not built.** About 30 empty files would do, if the marks for inodes shrank to what is at hand, as those for bytes do by `Level::at_rest`. As they are, deletes need three quarters of up to 2,048 inodes each.
But a restore's list of known files, and some twenty tests and scripts that sweep a store's files, know of `reserve` alone, and would each need a look.

**Test.** `promise/no-free-inodes-stops-deletes`, which is expected to fail.
