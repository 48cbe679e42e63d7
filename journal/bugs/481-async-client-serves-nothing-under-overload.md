# 481. Under a lasting overload `AsyncClient` served nothing, and it is slow to recover from an outage

Status: fixed
Found by: the tester of the clients and connectors
Last fix tried by: the tester of the clients' and backups' fixes, who read it and reran its script

**How it showed.** Answers took 2 s, and 360 requests came each second, where 512 turns carry 256. After 15 to 30 s none was answered any more. After an outage of 35 s at 1,000
commits a second, most failed for another 30 s.

**Cause.** The fix of 249. Requests wait for a turn in order, within their timeout. Once the wait neared that, each got its turn with too little time for an answer.

**Fix.** A request gives up its wait while it still has a first try's time, or twice what the last answer took, up to half of its timeout.

**Test.** `test_no_turn_goes_to_a_request_with_less_time_left_than_answers_take` failed without the fix. `stuck/async-client-serves-nothing-under-overload` now has 174 gets or 199 commits a
second, as its control had.

**What failed.** After the outage, commits still failed for 25 and 35 s in two runs on a loaded machine. By reading, some hundreds of `Unknown` commits must be shut out first, with a call each, and
the calls that do so run short of time and leave more. To keep 15%, 25% or 50% of the timeout gave 20, 15 and 10 s, in one run each. That was not kept: it refuses commits in shorter
outages too, which now fail none.

**The rest of the fix.** The client now sends through the Rust one ([python-client](../clients/python-client.md#one-core)), which has no turns, and shuts out any number of commits in one stream. The first fix and its test
are gone with that code. In `stuck/async-client-is-slow-after-an-outage`, 3,999 commits were saved and none failed.
