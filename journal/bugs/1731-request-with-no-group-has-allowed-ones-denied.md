# 1731. A request with no group had a client's allowed requests denied

Status: fixed
Found by: the tester of rights and bad input

**How it showed.** Threads shared a client whose certificate was limited to a group. Forty requests with no group made about 100 sound ones fail as `Denied`.

**Cause.** A node ends a stream at a request that it denies. The client checked its own grants for that reason, but only for requests that named a group.

**Fix.** `Grants::check` takes an optional group, and the node, the gateway and the client all ask it.

**Test.** `test_a_request_with_no_group_is_denied_before_it_can_end_a_shared_stream`, and wrong/request-with-no-group-has-allowed-ones-denied.

**Cost.** A plain request over TLS looks at its own certificate, as a group's did.
