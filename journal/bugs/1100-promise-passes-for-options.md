# 1100. TypeScript takes a promise for a commit's options

Status: fixed
Found by: the tester of the record

**How it showed.** In plain JavaScript, `commit(c, client.identity(...))` ran under a new identity each time, so its repeat applied twice.

**Cause.** Unknown fields are refused, and a promise has no fields.

**Fix.** It is a `TypeError`.

**Test.** Among the bad arguments of `typescript/test/client.test.js`.

**Cost.** None.
