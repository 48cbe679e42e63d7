# 1872. Small letters that have waited out an outage take their sender to 2 GiB

Status: fixed
Found by: the tester of the core

**Trigger.** One ordinary fault. A partition is paused for some seconds. Meanwhile a channel elsewhere posts 500 messages, each with a letter of one `add` to 600 members there. Then the partition goes on.

**How it showed.** Every run. All letters arrive, once each. It is the healthy *sender* that swells, when the receiver returns.

| Pool | `--memory`, and bound | Sender's peak, MiB |
|---|---|---|
| Lone nodes (the script), twice | 128, 256 | From 70 to 1,961 and 1,939 |
| Lone nodes | 1,024, 1,152 | From 98 to 2,124 |
| Three copies, the receiver paused, twice | 512, 640 | From 121 to 643 and 640 |
| Three copies, the receiver killed and restarted, twice | 512, 640 | From 121 to 584 and 592, so within the bound only as the cache was empty |
| `control`: no pause, and each post's letters arrive first | 128, 256 | 139 |

Why three copies take less was not traced. It needs no fault if a channel outruns its couriers: 1,200 posts to 1,000 members gave 371 MiB. A container with a limit would be killed, and by reading the next leader meets the same letters. That was not run.

**Cause.** By reading, and the figures fit. `round` in `crates/server/src/pool/post.rs` charges `CARRIED` (24 MiB) only with the letters' stored bytes, some tens each. `hand_over_all` in `crates/groups/src/post/courier.rs` then builds a commit for each of a round's 512 letters at once, and `placed` makes a new `Translator` for each. Its keys pin a fresh arena of 8 KiB (`ARENA_BYTES` in `groups/src/request.rs`). 512 couriers, times 512 letters, times 8 KiB is 2 GiB.

**Fix.** A round has one `Translator`, and each letter counts for 3 KiB beside its bytes. A round that finds no room for all that it has read leaves the rest to the next.

**Test.** `promise/small-letters-after-an-outage-pass-the-memory-bound`. Its sender's peak goes from 81 to 116 MiB.

**Cost.** None was measured.
