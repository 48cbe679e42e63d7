# 933. Feed of no lanes gives every lane

Status: open
Found by: the tester of plain use

**P41,** loosely: the manual does not say what an empty list means. This is a trap in the design.

**Trigger:** a gateway calls `follow(cursor, lanes=chats_of(user))` for a user who is in no chat yet.

**Seen:** the feed gives every lane of the workspace, private chats too. Python did so in 2 of 2 runs. TypeScript's `follow({lanes: [], snapshot: true})` did so in 1 of 1.

**Control:** with one other lane in the list, nothing comes.

**Cause:** `follow` in `python/src/shardroot/_blocking.py` and `_asyncio.py` has the default `lanes=()`. So `_feed.of_groups` cannot tell no filter from an empty one. On the wire, no lanes means all.

**The finder's proposal:** default to `None`, and refuse an empty list, in both clients.

**Elsewhere, not tried:** `watch(after, shards, prefixes)`, and Rust's `watch_groups`.

Expected to fail: wrong/feed-of-no-lanes-gives-every-lane
