# 950. Audit log misses a second move

Status: open
Found by: the tester of retention

**P294.**

**Trigger:** an operator's own gRPC program keeps one connection, and makes the same admin call twice in a row, with other arguments.

**Seen:** three different ranges moved, 1.5 s apart, and only one move had an audit entry, in 2 of 2 runs. The nodes ran without TLS.

**Control:** a connection for each move. All three were logged.

**Cause, from reading:** `Who::calls` in crates/server/src/net/who.rs. `is_new` compares only the call's path with that connection's last, with no limit of time. So a new request passes for a poll. The entry also names neither the range nor its target.

**The finder's proposal:** log in each handler, with the arguments, as `Retain` and `Compact` do. Leave out only true polls, such as a `Move` with an `id`.

**Elsewhere:** every admin call that `Who::calls` logs. `Who::is_denied` also drops repeats, without summing them up in the log.

Expected to fail: secure/audit-log-misses-a-second-move
