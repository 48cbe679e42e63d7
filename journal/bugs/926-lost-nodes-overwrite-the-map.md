# 926. Lost nodes overwrite the map

Status: fixed
Found by: the tester of replication

**How it showed.** Lost nodes led for a moment, and their placement replaced the true one.

**Cause.** As 906.

**Fix.** As 906.

**Test.** `a_leader_of_an_ended_era_neither_corrects_nor_outranks_a_recovery`, and its script, which is a race.

**Cost.** As 906.
