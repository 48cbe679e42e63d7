# 1801. A feed of 7,000 lanes said `too_old`, and its mirror spun for ever

Status: fixed
Found by: the tester of the clients

**How it showed.** `follow` raised `TooOld`. `mirror` gave nothing in 20 s, and took half a core.

**Cause.** gRPC gives a request that is too large the status that a node gives a cursor that is too old. A mirror started again at once.

**Fix.** That status is `TooOld` only with that cause, and otherwise invalid. A mirror's fresh starts back off until it has caught up. The manual has the limit, which stays.

**Test.** `a_request_that_is_too_large_is_not_too_old`, `test_a_mirror_of_too_many_lanes_is_invalid`, and stuck/mirror-of-many-lanes-spins-for-ever.

**Cost.** None.
