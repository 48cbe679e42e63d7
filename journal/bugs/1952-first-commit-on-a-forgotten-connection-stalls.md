# 1952. A first commit on an idle connection that a firewall has forgotten takes 4 s

Status: fixed
Found by: the tester of the network

**Trigger.** A client that is in use has only read from a partition, 40 s ago. That connection is dropped, and neither side is told.

**How it showed.** 4 of 4. Its first commit there takes 4.1 s, and is saved. A read takes 0.7 s. Release 0.6.0 had closed the connection by then, and waits for nothing.

**Cause.** Only an open stream knows that it was dormant (`Watch::was_dormant`). A new lane, and by reading any single call, searches on the dead line until its ping gives up.

**Fix.** The sweep of the connections notes how long each line has received nothing. A search on such a line dials again after 0.7 s with no byte, and that ends the line's idle streams too.

**Test.** `so_it_is_for_a_call_that_has_no_stream_there` in the client. The script, `stuck/first-commit-on-a-forgotten-connection-stalls`, holds: the commit takes 0.7 s.

**Cost.** One dial, if a node is slow to give its first answer after a pause.
