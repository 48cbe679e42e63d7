# 1482. TCP's limit ended a link for entries that was only slow (413 by another way)

Status: fixed
Found by: CI

**How it showed.** At 128 kbit/s, a commit of 400 kB had not reached a follower after 800 kB. It happened once in CI, and in 2 of 150 runs on crowded cores.

**Cause.** `ss` showed the socket vanish in mid-transfer, 20 s after its first losses, though its acknowledged bytes rose all the time. That is the `TCP_USER_TIMEOUT` of [all connections between nodes](../network/connections.md), which counts from the start of a recovery.

**Fix.** A link for entries has no such limit. The leader's own rule already dials again when nothing arrives.

**Test.** Script in CI: stuck/entries-are-sent-again-under-256-kbit-a-second

**Cost.** None was seen.
