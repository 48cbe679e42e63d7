# 1874. A commit that waited for its name still held up a gateway's other callers (the rest of 1797)

Status: fixed
Found by: the tester of the callers' fixes

**How it showed.** As for 1797, but with a commit of 2 MiB. Another caller's commit to that group took 28 s. With 70 of 1 MiB, a read got 429.

**Cause.** A commit that stood aside still counted as under way in its group's pacing, and toward its range's queue.

**Fix.** In a gateway, a commit that must wait for its name is not paced. The bytes of those that stand aside count only against another that would.

**Test.** `a_strangers_commits_that_wait_for_their_name_take_no_room_from_other_callers`, and stuck/one-callers-waiting-id-still-holds-up-a-gateways-other-callers.

**Cost.** A range can hold twice its queue's bytes.

**A second reader** found no fault in the accounting, and the script holds. With a full queue for the dead range and another that stands aside, other callers' small commits and reads passed. Their large commits did not, which is bug 1892.
