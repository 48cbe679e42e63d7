# 1952. A first commit on an idle connection that a firewall has forgotten takes 4 s

Status: open
Found by: the tester of the network

**Trigger.** A client that is in use has only read from a partition, 40 s ago. That connection is dropped, and neither side is told.

**How it showed.** 4 of 4. Its first commit there takes 4.1 s, and is saved. A read takes 0.7 s. Release 0.6.0 had closed the connection by then, and waits for nothing.

**Cause.** Only an open stream knows that it was dormant (`Watch::was_dormant`). A new lane, and by reading any single call, searches on the dead line until its ping gives up.

**Fix** (not tried). Keep the dormancy with the line, in `Usage`, and have a `Locate` on a dormant line dial anew once it has had no byte for 0.7 s.

**Test.** `stuck/first-commit-on-a-forgotten-connection-stalls`, which is expected to fail.
