# 298. An idle client was told of a rollback, ignored it, and later read old data

Status: fixed
Found by: the tester of the clients and connectors

**How it showed.** A lone node was put back from a copy while two clients were idle. After two commits by another, both read the old value with no
error.

**Cause.** Their `Locate`s in the background showed a lower `seq`, which neither compared with what it had seen.

**Fix.** When a leader shows a lower `seq`, both clients send it an empty read. Its barrier tells a new leader that is behind from a rollback.

**Test.** `rollback::an_idle_client_notices_a_rollback` and its Python twin gave up without the fix. `wrong/idle-client-ignores-a-rollback` exits 0.

**Cost.** One read after some elections. A rollback that commits hide between two looks still goes unnoticed, as the manual now says.
