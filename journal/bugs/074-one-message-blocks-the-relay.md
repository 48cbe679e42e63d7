# 74. One invalid event stopped the example's relay for good

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** A member's long name made a key over the limit that only the receiver writes. The relay failed on that entry every second, and no
later mail passed.

**Cause.** The sender checked only its own commit, and the relay treated every error as passing.

**Fix.** `post` refuses names that are too long. The relay keeps any other invalid event under `undelivered/`, in the commit that moves the mark, and
says so. If the error was the client's, such as another epoch, that commit fails too and the entry stays in the outbox.

**Test.** `testing/reproductions/stuck/one-message-blocks-the-relay.py`, which has since been ported to [letters](../groups/letters.md). Without the fix the relay raised
`Invalid`. `stuck/one-message-blocks-the-relay` holds.

**What failed.** Nothing was tried before this.

**Cost.** None on the usual path.
