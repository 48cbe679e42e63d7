# Huge pages, touched ahead

## The problem

A node of 8 GiB paid a page fault for each 4 KiB that its logs and cache grew by, and took 0.8 to 0.9 s to exit after `kill -9`. Its next start must wait for that.

## Options

| Option | Result |
|---|---|
| Ask for huge pages everywhere | Whoever first touches one waits for up to 7 ms, which [stalled the order stage](allocator.md) |
| Collapse what is resident ([huge-pages.patch](../patches/huge-pages.patch)) | It saves no fault, and [gained nothing](../reads/sieves.md) |
| Grow the C library's heap by 32 MiB at a time, and have a thread of its own touch each step | Chosen, for budgets of 2 GiB or more |

On a [forged store](two-terabytes.md) the exit fell from 0.88 and 0.78 s to 0.21 and 0.17, and the longest wait from 4.8 and 4.2 s to 2.8 and 2.4. Commits alone cost the same: 56 and 49 µs against 54 and 50.

It costs up to 32 MiB, which the store counts as overhead and leaves unspent. mimalloc's small blocks stay on small pages. The memory bound was not timed with a full cache of such a budget.
