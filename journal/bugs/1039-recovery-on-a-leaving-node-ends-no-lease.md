# 1039. Recovery on a leaving node ends no lease

Status: fixed
Found by: the tester of the fixes of leases

**How it showed.** A node that was being replaced was cut off with the catalogue, and forced to recover without `--off`. After the wait, the far side gave 23 old values and confirmed 23 commits, all lost.

**Cause.** The far leader removed that node without the catalogue. All its remaining members echoed, so its lease never ended.

**Fix.** A removal sets a flag in the membership, which a leader clears once the catalogue lists that removal. Until then echoes renew no lease. After that, the recovery is refused.

**Test.** `leases::removing_a_node_that_is_cut_off_with_the_catalogue_renews_no_lease`.

**Not chosen.** To list a removal before proposing it. The list would then name removals that may never be saved.

**Cost.** One more entry for each removal, and a byte in the membership. A partition that removes a node while the catalogue is away stops within 70 s, as if that node were still an absent member.
