# The allocator

## The problem

A node must stay within its memory budget plus 128 MiB. With mimalloc, a node with a budget of 128 MiB
reached 900 to 1,100 MiB when the customer load overran it, and 250 to 270 MiB on a budget of 64 MiB when
it did not. The store's own accounts were within the budget. The rest was pages that mimalloc keeps for each
thread, and a node that reads from disk has about a hundred.

## Options

4-core VMs, 1 ms added to each sync. Each of six machines ran all three, in rotating order. The node had
`--memory 64MiB` and the customer load at 8,000 commits/s for 25 s. The peak is the library's, on the standard
load for 15 s, on six other machines.

| Allocator | Peak resident MiB | Node CPU µs a commit | Peak commits/s |
|---|---|---|---|
| mimalloc, no huge pages | 252–270 | 180–206 | 152,000–232,000 |
| glibc, 4 arenas | 123–129 | 191–219 | 117,000–183,000 |
| mimalloc up to 512 bytes, glibc with 4 arenas above | 143–155 | 178–203 | 152,000–203,000 |

The last meets the limit of 192 MiB, at close to mimalloc's speed: on each machine its peak was 0.86 to 1.07
of mimalloc's, where glibc's was 0.72 to 1.05. The binary draws the line at 1,024 bytes, so that an encoded
commit of the standard load is on the fast side. The first design is commit `b57a91a`.

## What did not work

- Making mimalloc purge at once. Under overload that gave 520 to 580 MiB, and cost CPU in page faults.
- Huge pages, which mimalloc asks for by default. The first touch of one stalled the order stage for 7 ms.

We had assumed that a fast allocator was a free gain, and measured only speed until the memory benchmark ran.
A program that embeds the library chooses its own allocator, and meets the same trade.
