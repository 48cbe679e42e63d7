# 966. An expiry leaves a quiet store's directory unreadable

Status: fixed
Found by: the tester of stated limits

**How it showed.** A key expired, and no commit followed for the length of `--history`. `get --dir` and `backup --allow-stale` then failed beside a healthy node.

**Cause.** The last returned root goes with history.

**Why it cannot stay.** Let R be the last returned root, and let an expiry then delete a key of R. An observer may show no later root, and may not go back. A backup of R has that key's value.
But once history has passed the expiry, no reader may get that value (bug 472). So from then on no root can be copied until a caller commits. Of the three promises, the read gives way.

**Fix.** The refusal stays, and now names the way out: any commit, even an empty one, which writes nothing.

**Test.** `promise/expiry-leaves-a-quiet-store-unreadable` required the read. It now requires that refusal, and that both tools work after the empty commit.

**What was left.** The proof does not cover unreturned commits that delete nothing: bug 1045.
