# 1088. A salvage that sets back only shard 0 loses a whole range, whose own shard is sound

Status: fixed
Found by: the tester of a pool on bad disks

**How it showed.** A group moved to a busy lone partition, and its source dropped its copy. After a power loss, the take's record was garbled. `salvage` named only shard 0, and the range was then `lost`.

**Cause.** A checkpoint had passed that record and left the deeds' log unsynced, so salvage took the deed back alone.

**Fix.** That of 988. The store of the script now opens with every key, and needs no salvage. For a directory that 0.4.0 left, see 1061.

**Test.** Those of 988, and `lose/salvage-of-the-deeds-drops-a-whole-range`.

**Cost.** See 988.
