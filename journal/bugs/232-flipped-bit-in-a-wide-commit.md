# 232. One flipped bit still gave an earlier root if the last record named many shards

Status: fixed
Found by: the tester of the disk's and observers' fixes

**How it showed.** A flip at byte 6,000 of a commit to 200 shards dropped it.

**Cause.** For fear of a chance match, the fix of bug 12 mended nothing between the first 4 KiB and the copies.

**Fix.** It does now, if the mended record bears no mark of a tear: it parses, names its shards in order and has no blank sector there. A tear that
passes those still needs a chance of 1 in 5,000 for 100 kB of list. A record whose list really has a blank sector, such as one of over 512 operations on shard 0, is not mended.

**Test.** `flipped_bits::a_flipped_bit_far_into_the_list_of_a_wide_commits_shards_is_mended` fails without the fix.

**Cost.** None.
