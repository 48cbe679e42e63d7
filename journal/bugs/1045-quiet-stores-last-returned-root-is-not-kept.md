# 1045. A quiet store's last returned root is not kept

Status: open
Found by: the second reader of the changed tests

This is what is left of bug 966, whose fix changed only the refusal's words. The script is the one that 966 first had.

After commits that return no root, observers show the last returned one as stale, and cannot read it once it is no longer kept. For an expiry, 966's entry shows why it must go.
There is no such reason after a crash, a caller that hung up, or a letter or move. Since the fix of bug 935, those last two are plain use: `testing/tenants` met it at a `backup --dir --allow-stale`.

Nothing was tried.

Expected to fail: promise/quiet-stores-last-returned-root-is-not-kept
