# 31. After a move, the example expired new messages, and could not edit or delete

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** After `dump` and `load` of a conversation to an older partition, `expire` deleted messages that were seconds old. Edits and deletes
found no message.

**Cause.** Both worked a message's key out from a `seq`. A move keeps keys, and gives them new versions.

**Fix.** `expire` deletes by `before_seq`, which judges versions. An edit or delete finds its message by a reverse scan. The docstrings of
`appended_key` and `append` no longer invite the mistake.

**Test.** `testing/reproductions/lose/moved-chat-expires-early.py`, which has since been ported to [letters](../groups/letters.md). Without the fix all three messages expired.
`lose/moved-chat-expires-early` holds.

**What failed.** Nothing was tried before this.

**Cost.** An edit or delete reads the messages that are newer than its own. An edited message, and a moved one, count their age from that write, so
they go later. Not measured.
