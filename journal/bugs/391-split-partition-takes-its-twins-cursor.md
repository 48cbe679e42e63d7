# 391. A partition that was split from one store took its twin's feed cursors

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** `watch` with the other partition's cursor exited 0, and left out 5 of 8 commits. Release 0.2.0 does so too.

**Cause.** Both kept the store's id and epoch, which is all that a cursor names.

**Fix.** With `--renumber`, every seed starts a new epoch.

**Test.** `partitions_that_are_split_from_one_store_share_no_epoch`, for `init` and `add-partition`. Without the fix all have
epoch 1. The tester's script exits 0.

**Cost.** Such a seed loses its history, and the cursors of the store that it was.

**Partitions that 0.2.0 split** still share an epoch. Lines tell their later commits apart, and a cursor with no line now names its partition, which clients and `watch --dir` check.
`upgrade::a_cursor_with_no_line_names_its_partition` shows it. A cursor that an earlier release gave names neither, and is taken as before.
