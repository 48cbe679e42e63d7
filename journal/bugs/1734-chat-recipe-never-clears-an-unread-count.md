# 1734. The recipes could not clear a count once the latest message was deleted

Status: fixed
Found by: the tester of the clients

**How it showed.** Bob had 2 unread in a chat of one message, however often he marked it as read.

**Cause.** `mark_read` wanted the `ID` in `chats/`, which no device could show any more. `send_secret` and the author's side of `send_across` did not set that key at all.

**Fix.** `mark_read` is a transaction on the counter, which clears it if no message lies above the one that was seen. `send` takes the seconds of a timer in place of `send_secret`, so such a message is checked, counted and indexed like any other. `send_across` sets the author's keys.

**Test.** `test_the_chat_recipes_work_together_with_holds_rules_and_timers` in `python/tests/test_manual.py`.

**Cost.** `mark_read` makes two reads.
