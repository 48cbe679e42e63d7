# 943. Erase keeps waiting letters through a purge

Status: open
Found by: the tester of stated limits

**Promise:** P79, P216; P115 states the limit.

**Trigger:** a group is erased and purged while a backlog of letters waits for it. No fault is needed.

**Seen:** 3 of 3. Both commands exit 0. About 1,990 of 2,000 messages that were sent before them then appear in the erased group.

**Control:** holds if they arrive first.

**Cause:** `run` in crates/cli/src/commands/erase.rs, and `group` in compact.rs, look at no outbox.

**The finder's proposal:** `erase` first waits until no earlier letter to or from the group is left, or fails and names them. A purge reports them in `held_by`. It then needs every partition to answer.

**Elsewhere:** the erased group's own outbox keeps its values while a receiver is down.

Expected to fail: secure/erase-keeps-waiting-letters-through-a-purge
