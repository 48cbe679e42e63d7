# 1123. The fix of 1093 does not hold on a quiet sender

Status: fixed
Found by: the tester of the fixes of letters

**How it showed.** Just after a receiver's recreation, its dump and that of a quiet sender's directory both lacked a letter, and exited 0.

**Cause.** The sender notes the revival in a commit that returns no root, so its observers did not see the note.

**Fix.** The dump also looks for that note in all that is saved. It prints nothing from there.

**Test.** Script in CI: lose/quiet-senders-dump-after-a-recreation-drops-letters

**Cost.** A dump of a directory with outboxes begins a second later.

**What failed.** Without that second, the script still failed. A node says what it has saved only at its next tick.
