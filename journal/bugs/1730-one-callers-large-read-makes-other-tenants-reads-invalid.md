# 1730. One caller's large read made other tenants' reads invalid

Status: fixed
Found by: the tester of rights and bad input

**How it showed.** Through a gateway, one caller asked for 100,000 keys in lanes with long names. Every other `get` in flight to that partition was invalid too.

**Cause.** The client left lanes' names out of a read's size. A node can refuse a message of over 40 MiB only by ending its stream.

**Fix.** The client holds each encoded query to the node's limits, with the node's code, before it is queued. Its encoded size also counts when batches are made. [The decision](../clients/one-request-fails-alone.md) has the options.

**Test.** `a_request_that_no_node_would_take_fails_alone`, and wrong/one-callers-large-read-makes-other-tenants-reads-invalid.

**Cost.** Two comparisons for each request.
