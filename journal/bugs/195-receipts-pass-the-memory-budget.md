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

**Test.** `catalog::receipts::tests` checks the new list against a plain one, its stored bytes, and the sharing. It cannot run on the old code.
`promise/receipts-pass-the-memory-budget` held in three runs of three.

**What failed.** The one copy that is left, with a checkpoint's buffer for it, can still pass the allowance. With names of 128 bytes and `--memory 16MiB`, a node took 163 MiB
of 144. Smaller bounds on a small budget were not tried: copies with different budgets would then forget different identities.

**Cost.** With over 32,768 active clients, more commits look their client up under the ledger's lock. Speed was not measured.

Known issue: hundreds of thousands of commits with your own identities and no `settled_below` take about 125 MiB, so a node with a budget under 64 MiB can pass its memory bound by some 20 MiB. Send `settled_below` and `since`, or let the client make the identities.

Expected to fail: promise/long-names-pass-a-small-budget
