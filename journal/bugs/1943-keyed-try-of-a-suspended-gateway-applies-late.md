# 1943. A suspended gateway's keyed try outlived its record, and applied twice

Status: fixed
Found by: the tester of the network path, in unreleased code

**How it showed.** A gateway's machine was suspended as it sent a keyed commit. The kernel's retransmission arrived 108 s later, and the node applied it. A record has 60 s to spare, so a late repeat put its message in the chat twice.

**Cause.** [Direct calls](../network/direct-calls.md) let a client at rest go unpinged for 200 s. The fix of 1727 rests on a silent caller being closed within 50 s, which only the journal said.

**Fix.** A connection either rests or carries keyed commits. One that has had a key is pinged as before. One that has gone unpinged for two periods is closed at its first keyed commit, before that runs, and its client dials again.
A round trip after each rest would not do: a process that wakes may answer or ask on one thread while another writes its old try. It would also cost every light client, with keys or without.

**Test.** The node's `a_connection_that_has_gone_unpinged_carries_no_keyed_commit`, and the script `wrong/keyed-try-of-a-suspended-gateway-applies-late`.

**Cost.** A client with keys still costs three segments in ten idle seconds for each partition that it has written to. A connection that has rested costs one new dial at its first key.
