# 1115. A commit that was called a conflict ran after a restart

Status: fixed
Found by: the tester of the fixes of identities

**How it showed.** A bare identity's `add` failed, which is *unknown*. The identity in `Unknown` was told of the conflict. After a restart the bare one was replayed, and saved.

**Cause.** The look-up's `born` was taken for proof, though the first attempt had none.

**Fix.** That identity's `born` is now `FINDS_OUT`. The store answers it as it would the bare one, and runs it only as the retry of a refusal that nothing has followed.

**Test.** The script holds, also with `refused` and `control`. Script in CI: lose/looked-up-conflict-runs-after-a-restart

**Cost.** The verdict comes only with the next record. After a timeout the same can still happen, which is 1126.
