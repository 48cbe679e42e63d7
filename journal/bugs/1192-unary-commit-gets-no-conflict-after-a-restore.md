# 1192. The rest of 1135: `Store.Commit` with no `fence` gets no conflict in a restored group (minor)

Status: fixed
Found by: the tester of the fixes of identities

**How it showed.** In a restored group, a gRPC caller sent a fresh `group_born`, a letter and a failing condition, with no `fence`. It was *unknown*, and so was its repeat.

**Cause.** The fix of 1135 compared `born` with the fence that the request named, and not with the store's.

**Fix.** The order stage compares it with the fence that it judges under.

**Test.** The script and its control hold. Script in CI: promise/unary-commit-gets-no-conflict-after-a-restore

**Cost.** None.
