# 1016. Routes stay old while the catalogue is down

Status: open
Found by: the tester of the record

**Promise:** P105. Minor: routes are only hints.

**Trigger:** a move ends, and the catalogue goes down. **Seen (3 of 3):** 25 s later `Routes` on the move's own source still gives the old owner. **Control:** up to date.

**Cause:** `Service::hints` (server/src/pool/queries.rs) keeps old routes when a fetch fails.

Expected to fail: promise/routes-stay-old-while-the-catalogue-is-down
