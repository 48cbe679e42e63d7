# 1052. `Unknown.identity` was refused though its letter had arrived

Status: fixed
Found by: the tester of the last record

**How it showed.** A commit with a letter and a bare identity timed out, and was saved. Its sender was restored. Asked with `error.identity`, it was `Refused`.

**Cause.** The fix of 1031 doubted a refusal only if the identity had a `home`, and this one had none.

**Fix.** The node doubts it, unless the identity names the range's present `revived` ([the rule](../clients/proof-of-no-effect.md)). A bare identity names none, since an earlier process may have sent it at any time.

**Test.** The script and its control hold. Script in CI: wrong/unknowns-own-identity-is-refused-though-its-letter-arrived

**Cost.** In a group that was ever restored, an unsaved commit with letters is *unknown*, unless a client or `identity()` made its identity.
