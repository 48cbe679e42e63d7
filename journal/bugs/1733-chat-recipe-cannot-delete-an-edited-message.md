# 1733. An edited message outlived its index, and could not be deleted

Status: fixed
Found by: the tester of the clients

**How it showed.** Under `keep_for`, `delete` raised `Conflict` for a message that had been edited.

**Cause.** `edit` renewed the message's age and not its index key's, which `delete` took as proof of authorship.

**Fix.** `edit` puts the index key again, and `delete` reads the author from the message. The example's `expire` deletes a message's text together with its place.

**Test.** `test_the_chat_recipes_work_together_with_holds_rules_and_timers` in `python/tests/test_manual.py`, and `test_an_edited_message_expires_whole_and_its_listeners_hear_of_it`.

**Cost.** `delete` makes one read.
