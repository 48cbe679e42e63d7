# 1135. Apply gets no conflict after a restore

Status: open
Found by: the tester of the fixes of record

Promise: a failed condition is a conflict. clients.md tells `apply` to take `born` from `locate --group`.
Trigger: the group was ever restored. A new commit has `id` with a fresh `born`, `if` and `send`.
Seen: `unknown`, on the repeat too. The message names the conflict. After 2 of 2; before and the control give `conflict`. A regression of 1119, within the cost that its journal states.
Cause: every failure with letters is unknown unless the identity names `revived`, and `apply` has no way to name it.

Expected to fail: promise/apply-gets-no-conflict-after-a-restore
