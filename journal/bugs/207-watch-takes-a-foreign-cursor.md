# 207. `watch --addr --no-follow` exited 0 for another store's cursor

Status: fixed
Found by: the tester of the clients

**How it showed.** It said that nothing was new, if the cursor's `seq` was the head's.

**Cause.** Only the node checks a cursor, and with nothing to print the feed was never opened.

**Fix.** It is opened in that case too.

**Test.** `stale_watches::a_watch_with_nothing_to_print_refuses_another_stores_cursor` in `crates/cli/tests/cli` fails without the fix.

**Cost.** One more call.
