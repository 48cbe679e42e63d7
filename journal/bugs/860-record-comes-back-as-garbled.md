# 860. An open called a whole record garbled

Status: fixed
Found by: seeds 71210 and 89746 of `storm`

**How it showed.** A store refused to open, and advised a salvage or a restore, though no byte was damaged. Nothing was lost. It was seen only in simulation.

**Cause.** A record reached the disk, though its sync failed. The sync that was to void it failed too, so only the cache had the blank. The node was killed.
The next open read that blank, and took it for the end of the log. The kernel then dropped the page. The check for a garbled record, which reads again, found
all sectors written, and assumed that the record was not whole.

**Fix.** Before the end of the log counts as damaged, `Layout` looks for the next record once more, and goes on if it is whole. Its commits had ended as *unknown*, so they may be kept.

**Test.** `garbled::a_record_that_comes_back_during_an_open_is_not_garbled` drops the cache before each disk call of such an open. It fails without the fix.

**Cost.** One more read, and only on the way to an error.
