# 707. A purge says nothing of the copy that a move has left

Status: fixed
Found by: a tester of groups

**How it shows.** A group moves, a key is deleted, and every partition is purged. Each purge exits with 0, and the source still has the value.

**Cause.** The source keeps its sealed copy until the take is safe, and no delete reaches that.

**Fix.** A compaction names in `held_by` each copy that did not serve when it began, so a purge then fails.

**Test.** `crates/cli/tests/cli/groups.rs::a_slow_move_outlives_its_command_and_can_be_cancelled_and_requests_need_no_catalogue`
