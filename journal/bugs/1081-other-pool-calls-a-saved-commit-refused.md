# 1081. Another pool called a group's saved commit refused

Status: fixed
Found by: the tester of the record

**How it showed.** An identity from `group.identity()` was looked up through a client of another cluster. The saved commit was `Refused`.

**Cause.** `home` named no cluster, so it could not tell a move from another pool.

**Fix.** The `home` of an identity that follows its group has the cluster's nonce. Another cluster's refusal becomes *unknown*.

**Test.** The script and its control hold. Script in CI: wrong/other-pool-calls-a-saved-commit-refused

**Cost.** A longer `home`. Sent to another *group*, it is another commit, and its refusal is true.
