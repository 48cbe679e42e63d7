# 980. Second replacement removes a healthy node

Status: fixed
Found by: the tester of replication

**How it showed.** A healthy node was removed, though its replacement never had a copy.

**Cause.** Replacements were guessed from the order of the seats, so a later one passed for the first.

**Fix.** A learner that has never voted is no longer excused as a voter that is away. To record whom a seat replaces needs a new format, since 0.4.0 reads further bytes as a reservation.

**Test.** `replacements::a_healthy_node_does_not_leave_for_the_replacement_of_another`.

**Cost.** A healthy node's swap waits for every learner that has never voted.
