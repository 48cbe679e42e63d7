# 2000. A test raced the end of its connection

Status: fixed
Found by: a run of the node's tests on crowded cores

**How it showed.** `a_proxys_own_bytes_are_no_sign_of_its_node` failed in 1 of 7 runs. Its last call got "connection closed".

**Cause.** By reading, that call came before the channel had noticed the end of the connection that a ping had just given up. The client retries such a call, and the test used a bare channel.

**Fix.** The test makes two calls, and requires the second.

**Test.** The same. Nobody else has read the change.

**Cost.** None.
