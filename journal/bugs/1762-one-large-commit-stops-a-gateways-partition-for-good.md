# 1762. One large commit with an `id` stopped all of a gateway's commits to a partition

Status: fixed
Found by: the tester of rights and bad input

**How it showed.** A commit had an `id`, and a letter for each of 60,000 members. It got 504, and so did all 67 later commits of another group.

**Cause.** The client did not check the node's limit of 201,000 parts, so the node ended the stream. A commit under a caller's identity keeps its place, and was sent again ahead of each new one.

**Fix.** The client holds each encoded commit to the node's limits, with the node's code, before it is queued. [The decision](../clients/one-request-fails-alone.md) has the options.

**Test.** `a_request_that_no_node_would_take_fails_alone`, and stuck/one-large-commit-stops-a-gateways-partition-for-good.

**Cost.** A commit of over 400 kB has its fields counted once more.
