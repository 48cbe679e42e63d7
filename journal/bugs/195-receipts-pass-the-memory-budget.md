# 195. A full table of receipts passes a small memory budget

Status: partly fixed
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

**What failed.** The last checkpoint's table stays in memory until the next, for observers. So a table that is wholly replaced in between is held twice. The script now does that too, and a node on
`--memory 16MiB` takes 218 MiB of 144, where it took 230. Smaller bounds on a small budget were not tried: copies with different budgets would then forget different identities.

**Cost.** With over 32,768 active clients, more commits look their client up under the ledger's lock. A checkpoint serializes the changed clients twice. Speed was not measured.

Known issue: hundreds of thousands of commits with your own identities and no `settled_below` can take about 180 MiB, so a node on a small budget can pass its memory bound: by some 75 MiB with `--memory 16MiB`. Send `settled_below` and `since`, or let the client make the identities.

Expected to fail: promise/long-names-pass-a-small-budget
