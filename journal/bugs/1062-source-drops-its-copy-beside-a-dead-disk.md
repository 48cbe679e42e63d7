# 1062. A move's source drops the last sound copy, though the target's disk is known to be dead

Status: fixed
Found by: the tester of a pool on bad disks

**How it showed.** A group moved to a lone partition. Within the linger its disk died, or the group's table was garbled, and `cluster status` said so. The source still dropped its copy, and 0 of 200 keys were left.

**Cause.** `Service::secured` went by each member's head, which comes from memory.

**Fix.** A member counts only if its disk is not faulty, and it knows of no damage to a shared file, the deeds, or a served range's shard. Kept letters go by the same word.

**Test.** `a_moved_copy_stays_while_the_new_one_is_known_to_be_damaged`, and `lose/source-drops-its-copy-beside-a-dead-disk`.

**Cost.** One more call to each member. While a partition has such a fault, the old copies of all ranges that came to it stay, and so do the letters kept for it.

**What is left.** Damage that no read or scrub has met within the linger is not known, and holds nothing back.
