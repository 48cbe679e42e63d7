# 366. `force-recover` took a lone store at a lost member's address for the leader

Status: fixed
Found by: the tester of replication's newest fixes

**How it showed.** It said that the partition needs no recovery, and `cluster status` did not say that it had no leader.

**Cause.** An answer with no seat passed for a blank member's, and a store in no cluster calls itself a leader.

**Fix.** Such an answer counts as a stranger's.

**Test.** `a_lone_store_at_a_lost_member_s_address_is_not_taken_for_the_leader`. Without the fix that store "leads it". The
tester's script exits 0.

**Cost.** None.
