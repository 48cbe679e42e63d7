# 923. Group dump to a time gives the copy it left

Status: fixed
Found by: the tester of backups

**How it showed.** `dump --from --at` gave the value from before a move.

**Cause.** It judged a partition by its newest backup, and took any sealed copy.

**Fix.** `dump --from` takes a copy that does not serve only if all partitions are accounted for. To get it anyway, name its `partition-N`.

**Test.** `a_dump_does_not_give_the_copy_that_a_move_left_for_a_partition_with_no_backup` in `crates/cli/tests/cli/groups/upkeep/saved.rs`, and the script `group-dump-to-a-time-gives-the-copy-it-left.py`.

**Cost.** More refusals. Not measured.

**What failed, and what is left.** Only the script has a partition whose newest backup is plain.
