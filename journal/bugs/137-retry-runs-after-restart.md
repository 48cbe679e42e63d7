# 137. After a restart, a repeated commit that had changed nothing ran after all

Status: partly fixed
Found by: the tester of the store

**How it showed.** A put that `skip_unchanged` had dropped, and a conflict, were sent again after a restart, and replaced a later
value.

**Cause.** Their answers were only in memory, since such a commit may write nothing.

**Fix.** A repeat can end otherwise only once something has changed, and a change has a record. So the next record lists the
client with no commits and the number that it used. Earlier releases skip such a listing. After a restart the repeat is refused as
`superseded`.

**Test.** `unchanged::a_repeat_does_not_replace_a_later_value_after_a_restart`: on the old code the repeat was saved.
`lose/retry-runs-after-restart` holds.

**What failed.** If the restart or election comes before any later record, no fix is possible. The disk is then the same, byte for
byte, as if the commit had never come, and a first attempt must run.

**Cost.** A record grows by the name of each client whose last commit changed nothing, and the table of clients holds those too.

Known issue: a commit that was answered as a conflict or as unchanged runs as a first attempt if it is sent again after a restart or an election, and nothing was saved between its answer and that event. Do not send a commit again once it has an answer.

Expected to fail: testing/sim/tests/store/unchanged.rs::a_repeat_does_not_run_if_the_restart_came_before_any_other_commit
