# 2000. A test raced the end of its connection

Status: fixed
Found by: a run of the node's tests on crowded cores

**How it showed.** `a_proxys_own_bytes_are_no_sign_of_its_node` failed in 1 of 7 runs. Its last call got "connection closed".

**Cause.** By reading, that call came before the channel had noticed the end of the connection that a ping had just given up. hyper gives that error only for a call that it has queued and never sent. The client takes it for *unavailable* and retries, and the test used a bare channel.

**Fix.** The test makes two calls, and requires the second.

**Test.** The same. Its author has read the change, and the test still fails without the fix of bug 1977.

**Cost.** None.
