# 218. An old disk that named no learner did not listen

Status: fixed
Found by: the tester of replication's and backups' fixes

**How it showed.** A snapshot from after an abandoned growth was put back when the node had grown for good. It led at once, and served until a peer's
next call.

**Cause.** A sole voter stopped listening when all its learners had answered, which is true at once of none.

**Fix.** With no learner it listens for the whole 3 s, unless its process has already led.

**Test.** `old_logs::an_old_disk_that_names_no_learner_listens_too`: without the fix the old disk led. The reproduction holds.

**What failed.** Nothing was tried before this.

**Cost.** After an abandoned growth, a partition of one takes 3 s longer to start.

**Since.** An old disk [no longer leads](../control/catalogue.md), so this fix is gone. `old_logs::an_old_disk_of_a_sole_voter_never_leads` and its neighbours replace its test.
