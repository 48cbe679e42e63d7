# 1019. A restore undoes an erasure, but loses its letters

Status: fixed
Found by: the tester of the fixes of letters

**How it showed.** A letter's receiver was erased, and the cluster restored to before that. The sender had its debit, and the receiver no letter.

**Cause.** An erasure deleted the kept letters at once, though it was itself in no backup yet.

**Fix.** It only notes in each outbox that its shard is to be compacted when they go. To wait for the backup would leave a group that is being restored empty for a period.

**Test.** `a_receiver_that_goes_back_behind_its_erasure_has_its_letters_before_their_sender_is_dumped`, `an_erased_groups_letters_leave_the_files_when_they_go`.

**Cost.** Without a purge, those letters stay for a backup's period and up to 15 minutes more.
