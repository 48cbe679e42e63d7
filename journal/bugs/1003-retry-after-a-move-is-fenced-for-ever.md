# 1003. Retry after a move is fenced for ever

Status: open
Found by: the tester of the record

**Promises:** P119, P19, P59, P65.

**Trigger:** a commit with the caller's own identity is saved in a move's last round, just before the seal. The target is killed after it has written the take, and before that root is returned (`--fsync-delay` widens this), and starts again. The caller repeats the commit. Nobody else commits to that partition.

**Seen:** the healthy partition serves the group, but answers each retry `fenced: the move of this range is not complete`. The retry ends `Unknown`. It then stays at the head of the client's lane, so **every later commit of that client to that partition** is `Refused(unreachable)` (watched for 30 s). **Control** (killed after the move): the receipt, and the new commits are saved.

**Cause (by reading):** `Ledger::would_mislead` (store/src/ledger.rs) withholds a handed-over receipt until a later root is returned. After the restart no mover is left to return one, and the overdue own-identity commit blocks the client's commits that would. **Any fix of 935 that stops a leader's own commits from returning roots makes this happen after every move.**

Expected to fail: stuck/retry-after-a-move-is-fenced-for-ever
