# 98. A sole voter dropped a saved commit whose shard log was damaged

Status: fixed
Found by: the tester of replication

**How it showed.** During a growth, a kill and one flipped bit gave an earlier root and the old values, with no error.

**Cause.** A replica dropped the records that it could not read and nothing vouched for, for a leader to send again. A sole voter is that leader.

**Fix.** The open is told which notes make this copy the only voter, and judges each record by the note in force there. What it wrote alone stays, as
in a lone store, and reads of the shard give the error. If a second voter's entries follow the damage, the store does not open, and waits for a peer's
image.

**Test.** `sole_voters::damage_to_its_last_commit_is_an_error_and_no_step_back`: without the fix the root was the earlier one. The reproduction holds.

**What failed.** Nothing was tried before this.

**Cost.** None.
