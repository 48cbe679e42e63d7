# 228. Python never got an answer that took over 30 s, whatever its timeout

Status: fixed
Found by: the tester of the clients' fixes

**How it showed.** One value of 8 MB at 1.9 Mbit/s failed with "Channel closed!".

**Cause.** The background `Locate` waited behind the answer, so the connection was given up, and closed 30 s later with the call on it.

**Fix.** A connection that was given up stays open until the latest deadline of its calls. A change of certificates now ends feeds' connections too,
as the tester noticed that it did not.

**Test.** `test_a_connection_that_was_given_up_stays_open_for_its_calls` failed without the fix. The finder's script exits 0.

**Cost.** None known.
