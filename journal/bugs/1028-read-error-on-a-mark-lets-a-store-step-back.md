# 1028. A read error on a mark lets a lone store step back

Status: fixed
Found by: the tester of the fix of bug 909

**How it showed.** After a crash the commit log had its old contents, and the mark gave EIO during one open. Seq 21 opened as 1.

**Cause.** A mark that could not be read counted as one that says nothing, though a read error may pass.

**Fix.** A lone store's open refuses on it. To refuse only when some shard's log runs past the last record would miss a power loss, which may take those bytes.

**Test.** `marks::a_mark_that_cannot_be_read_keeps_the_store_closed_until_it_can`, and `lose/read-error-on-a-mark-lets-a-store-step-back`.

**Cost.** After a crash, a mark with a bad sector keeps the store closed until that file is removed, as the error says. Readers go on.
