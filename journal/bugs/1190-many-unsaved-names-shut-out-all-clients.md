# 1190. NEW with 1147's fix: after many unsaved commits, no ordinary client can commit, even after a restart

Status: open
Found by: the tester of the fixes of identities

**Promise.** cli.md: with very many client names, add `since`. A healthy store takes commits.
**Trigger.** No fault. On a plain store, 33,000 bare identities with `since` fail an `add` and ask again, with no saved commit in between.
**Seen.** Every later commit of a client with its own automatic identity is `unknown: forgotten`, also after a restart. 2 of 2. The control (20,000 names) holds, and so does the build before the fix (cec19030).
**Cause.** `Clients::apply` gives a listing `last_seq = head + 1`. `shed_clients` copies that into `Forgotten::last_seq`, so `since < last_seq` holds for every possible `since`. Only a commit with no `since`, or of a client still in the table, could raise the head. `keep_used` at a clean close goes the same way (read, not shown).

Expected to fail: stuck/many-unsaved-names-shut-out-all-clients
