# 1039. Recovery on a leaving node ends no lease

Status: open
Found by: the tester of the fixes of leases

**Promise.** 911; failures.md: without `--off` the recovery waits for the missing nodes' lease to end, and "refuses if they may have none".
**Trigger.** `cluster replace C D` is under way when the network parts: A, B, D on one side; C, the catalogue and the operator on the other. `force-recover --one-copy` on C, with no `--off`. Nobody gives a command on the far side, so this is not the case that leases.md admits.
**Seen.** The recovery waits 77 s and exits 0. After that the far side gave 23 old values and confirmed 23 commits in 10 s, all lost. 2 of 2. The control (no replacement) holds. It takes two minutes.
**Cause (read).** The far leader demotes C after 5 s, and `Membership::next` removes a leaving non-voter at once. `Inquiry::list_voters` waits for the catalogue only for promotions. All remaining members echo, so `Leader::renew_lease` goes on for ever. `check_leases` sees a list that has not removed C.
**Fix?** List a removal in the catalogue before proposing it. To refuse when C's own seat is `leaving` is not enough, since C may lack that entry.

Expected to fail: lose/recovery-on-a-leaving-node-ends-no-lease
