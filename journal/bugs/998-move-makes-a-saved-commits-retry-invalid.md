# 998. Move makes a saved commits retry invalid

Status: open
Found by: the tester of the record

**Promises:** P119, P19, P181. Minor: it needs a commit within a byte a key of 32 MiB.

**Trigger:** no fault. A commit of 50,000 puts just under the limit is saved under the caller's own identity. The group moves. The caller repeats it.

**Seen:** `Invalid: commit too large`, for a commit that is applied. A caller that then splits it applies it again. **Control** (1% smaller): the receipt.

**Cause:** the limit counts stored keys, which begin with the copy's number in hex (`Copy::put_prefix`). The new copy's has a digit more, and `Pipeline::prepare` validates before the identity is looked up. `post::post` already sizes letters by the longest number.

Expected to fail: wrong/move-makes-a-saved-commits-retry-invalid
