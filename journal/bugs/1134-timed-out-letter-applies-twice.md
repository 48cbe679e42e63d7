# 1134. Timed out letter applies twice

Status: fixed
Found by: the tester of the fixes of record

**How it showed.** A bare identity's commit was lost on the network, and `Unknown.identity` saved it. The sender was restored from before, and the caller replayed the bare identity. Its letter applied twice.

**Cause.** That of 1126: the identity had a group's `born`, so `post` gave its letter no stamp, though a bare repeat could follow.

**Fix.** Such a commit runs only bare ([the rule](../clients/bare-identities.md)).

**Test.** The script and its control hold. Script in CI: wrong/timed-out-letter-applies-twice

**Cost.** That of 1126.
