# 1133. Refused after an outage runs after a restart

Status: open
Found by: the tester of the fixes of record

Promise: a commit that was refused never runs (1115).
Trigger: in a pool, a bare identity's `add` fails. The caller asks under `Unknown.identity` while the node is down, and again under the new one. After a second restart it replays the bare identity.
Seen: `Refused` (superseded), and then saved over a later value. After the fix 3 of 3; the control holds, and so does a plain store. Before, the first attempt was a conflict, so the script cannot tell.
Cause: for a commit that the router never sent, `Prepared::identity` replaces `FINDS_OUT` with `born` 0, which the store takes for proof. router.rs:81 and groups/mod.rs:134 do the same (read, not run).

Expected to fail: lose/refused-after-an-outage-runs-after-a-restart
