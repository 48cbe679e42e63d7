# 195. A full table of receipts passes a small memory budget

Status: fixed
Found by: the tester of the core

**How it showed.** A node of one key on `--memory 64MiB` took 327 to 337 MiB, where 192 are promised.

**Cause.** The table was held several times over, and its bounds do not follow the budget.

**Fix.** Three steps, each with the peak in the finder's script after it:

| Step | MiB |
|---|---|
| A node's own observers share the pages of its last checkpoint, and do not read them again | 301 |
| Snapshots share a client's receipts in chunks of 1,024, and a client with one receipt has room for only one | 203 |
| The order stage prunes its own list of clients from 32,768, not 131,072 | 175 |

A later step took `promise/long-names-pass-a-small-budget`, as it then was, from 168 to 143 MiB, and a close after it from 198 to 143. A checkpoint no longer holds the clients' pages as bytes: it
serializes each once for its hash, and again to write it. A close checks their hashes one at a time.

**Test.** `receipt_memory` in the store's tests counts allocations. It failed with each of these taken out: the observers' sharing, the chunks, the checkpoint's two passes, and the close's check.
The step in the order stage has only the script. `promise/receipts-pass-the-memory-budget` holds.

**The rest of the fix.** The last checkpoint's table stays in memory until the next, for observers, so a table that is wholly replaced in between is held twice. Its bounds now follow the budget,
in quarters up to 512 MiB. That took `promise/long-names-pass-a-small-budget` from 240 MiB to 104, of the 144 that it may have. Script in CI: promise/long-names-pass-a-small-budget

**A wrong guess.** Smaller bounds were first ruled out because copies with different budgets would forget different identities. They may: each table is safe by itself, and nothing compares two.

**Cost.** Below 512 MiB, a retry is *unknown* up to four times as soon. With over 32,768 active clients, more commits look their client up under the ledger's lock.
A checkpoint serializes the changed clients twice. Speed was not measured.
