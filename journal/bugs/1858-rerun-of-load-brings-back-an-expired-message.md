# 1858. A rerun of `load` brings back a message that has disappeared

Status: fixed
Found by: the tester of the clients

**How it showed.** A load put a message with a timer of 3 s, and was cut short. The timer deleted it. The load was run again, as its error advises, and the message could be read for another 3 s.

**Cause.** A dump has the time that each timer had left, and `load` counted that from its put. In a rerun, a key that expired looks like one that was never put. Any later load of the same dump did the same.

**Fix.** A group records when it first got a dump, on its own clock, and that dump's timers count from then. [The design](../groups/first-load.md) has the options and the limits.

**What it cost.** One request for each load of a dump with timers, one new call, `Groups.BeginLoad`, and one new kind of key, from level 6 on. A slow load no longer adds its own time to the timers.

**Test.** `no_later_load_of_a_dump_brings_back_a_key_that_has_expired`, and `testing/reproductions/wrong/rerun-of-load-brings-back-an-expired-message.py`.
