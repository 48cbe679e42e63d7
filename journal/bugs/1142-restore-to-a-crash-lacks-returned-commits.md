# 1142. A restore to just before a crash lacks returned commits

Status: fixed
Found by: the tester of the last fixes of moves

**How it showed.** A restore to just before a lone node's crash lacked commits that had been returned by then.

**Cause.** The fix of 1111 took a late stamp for proof of a late save.

**Fix.** That fix was taken back.

**Test.** Script in CI: wrong/restore-to-a-crash-lacks-returned-commits

**Cost.** 1111 is open again.
