# 367. A read error during an open ended a reader's pin

Status: fixed
Found by: the tester of replication's newest fixes

**How it showed.** A node restarted during a long `dump --dir`, while the pinned manifest gave EIO for 2 s. The dump failed half way. The fix of 54 caused it.

**Cause.** An open removes an older manifest that is damaged, since no reader can be using it. That is not so of one that only cannot be read now.

**Fix.** Such a manifest is taken to need all that it could, and goes once no reader has its lock, as any other does.

**Test.** `unreadable::a_pin_outlasts_an_open_that_cannot_read_its_manifest_and_then_ends_as_usual` in the simulator's `store` suite fails without the fix.
`promise/passing-read-error-deletes-a-pinned-manifest` holds.

**What failed.** The search for this mistake in bug 293 saw the place, and wrongly passed it as harmless.

**Cost.** That pin may hold more dead files than its reader needs, within the same cap.
