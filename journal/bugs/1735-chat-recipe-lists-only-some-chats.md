# 1735. The recipe `chats` cut a long list in silence

Status: fixed
Found by: the tester of the clients

**How it showed.** Of 8,000 chats it listed 6,133.

**Cause.** A scan in `read` ends at 1 MiB, and the recipe ignored the cursors.

**Fix.** It uses one `scan` over both kinds of key, which is whole and from one moment at any length. `read` is unchanged: it gives a cursor, as its documents say.

**Test.** `test_the_chat_recipes_list_any_number_of_chats` in `python/tests/test_manual.py`.

**Cost.** None.
