# 1732. The recipe `live` never told of expired or erased messages

Status: fixed
Found by: the tester of the clients

**How it showed.** After `keep_for` or `erase` had deleted a message, a device still showed it.

**Cause.** It looked only at puts and deletes.

**Fix.** It gives `reload` for any expiry or range delete that may reach `m/`. The example's `expire` deletes messages by name, and its `listen` tells of deletes.

**Test.** `test_the_chat_recipes_work_together_with_holds_rules_and_timers` in `python/tests/test_manual.py`, and `test_an_edited_message_expires_whole_and_its_listeners_hear_of_it`.

**Cost.** A rule's expiry is for all of a workspace's lanes, so each open chat then reads its last page again.
