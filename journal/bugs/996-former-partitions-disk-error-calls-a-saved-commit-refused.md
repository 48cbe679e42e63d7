# 996. Former partitions disk error calls a saved commit refused

Status: open
Found by: the tester of the record

**Promises:** P15, P19, P119, P181, P333 (`Refused` "will never apply").

**Trigger:** a commit with the caller's own identity is saved. Its group moves. The former partition (lone, here) gets EIO on syncs while other tenants write. The caller repeats the commit on a project client that still has the old route.

**Seen:** `Refused(disk_error)` for 5 of 5 repeats, though the commit is applied. The manual then says to send it as a new commit, which applies it twice. **Control:** no EIO, each gets its receipt.

**Cause (by reading):** with no seat, `Translator::commit` (groups/src/request.rs) drops the identity. The `moved` verdict rests on a batch that is voided, and `refuse` (store/src/pipeline/rollback.rs) turns it into `Refused(disk_error)`. `Reply::turn_away` likewise says refused (full queue, stuck failure) since there is no identity. Only changing the word for `moved` (bug 922) does not mend it: no refusal may be given for an identity that was not judged. With a seat whose tenure check fails, `refuse` does the same.

Expected to fail: wrong/former-partitions-disk-error-calls-a-saved-commit-refused
