# 1989. Reads that keep coming for one group's late timers stall the client's other groups for seconds

Status: fixed
Found by: the tester of the core

**Trigger.** No fault. Very many timers of one group fall due, and ten reads a second ask for such a key, through a client that other groups share, as at a gateway.

**How it showed.** 2 of 2. Over half of another group's gets take more than 300 ms, and up to 4.9 s. On a second client none passes 300 ms, and neither does any in the control, where the late group has a client of its own. 0.6.0 has it too.

**Cause.** By reading. After a second the node answers one such read `UNAVAILABLE`. `Queries::settle` (`client/src/reads.rs`) takes that for a fault of the stream. `take_answer` (`lane/stream.rs`) then sends nothing more until the node has ended the stream, which takes until the last of the waiting reads has had its second too. Then come a growing `Backoff`, a search, and the same again. Any other lasting `UNAVAILABLE` of single reads should do the same, such as a held group's timers on a full disk.

**Fix.** The node marks that answer as the read's own. The stream goes on, and the router sends the read again after a pause, until its timeout. That alone changed nothing in the script. The node also had to give that answer after 150 ms and not a second, probably since the client took the longer waits for an overload. The script then held, with 10 ms at most.

**Test.** `a_read_that_waits_for_its_own_timers_is_no_fault_of_its_stream`.

**Cost.** A client of 0.6.0 opens a new stream once a timer is 150 ms late, where that took a second.
