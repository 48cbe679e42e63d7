# 174. A read of many large scans was invalid, where cursors are promised

Status: fixed
Found by: the tester of the clients

**How it showed.** 100 scans of one 700 kB entry each failed as a whole.

**Cause.** Each scan gave at least one entry, and the store failed the read at 64 MiB.

**Fix.** Once a read's scans hold 32 MiB, each later one gets an empty page with a cursor at its first key. The manual now gives the 64 MiB limit on
all answers.

**Test.** `scans_past_the_size_of_one_read_get_a_cursor_at_their_first_key` was invalid without the fix. `promise/many-scans-invalid-not-cursor` exits
0.

**Cost.** Several scans that held 32 to 64 MiB together now end early, in the library too.
