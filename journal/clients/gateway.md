# The gateway

**Problem.** In a model-written trial of 0.5.0, a Go service took 182 lines for single commits and gets, with no feed or TLS, and had to redo routing, fences and identities.

| Option | Why not, or why |
|---|---|
| A client in each language | The hardest logic would be written five times |
| Bindings to the Rust client | They need cgo or JNI, and a build for each platform |
| HTTP on each node | A node would have to forward to other partitions, and to retry through its own death |
| **A stateless process on the Rust client** | It costs a hop. Chosen |

## Choices

- **hyper, and HTTP/1.1 only.** The node already depends on it, and six paths need no router. With one request on each connection, a bound on connections bounds requests.
- **Memory is counted and never awaited.** A body takes room as its bytes come, so a promised length holds none. Its objects are counted before it is parsed, since `{},` becomes some hundreds of bytes.
- **One timer for each connection,** which looks at its state each second. hyper's own timeout for a head also closes idle connections, and a caller that posts just then gets no answer.
- **A limited certificate may give no `id`.** The node sees the gateway's certificate, and would count that number in all groups.
- **A wrong guess:** that the gateway's own refusals could be `refused`. See [bug 1470](../bugs/1470-gateway-refuses-a-saved-commits-retry.md).

## What it costs

**These are from a machine at a load of 70 to 110 on 32 cores, and neither target is shown:** 20,000 commits/s on one core, and at most 0.5 ms more at the median.
`cargo bench -p shardroot --bench gateway` measures both on a quiet one.

A release build had one core, and a lone pooled node shared another with `wrk` and its 512 connections. Each commit had an append of 250 bytes, a put and an add, in one of 1,000 groups. There were three runs of 8 s each, and no failure.

| Commit | Commits/s | Gateway's CPU for each | Node's |
|---|---|---|---|
| With no key | 16,700, 16,100, 16,400 | 50, 51, 51 µs | 28, 28, 28 µs |
| With a key | 11,800, 11,500, 12,100 | 62, 63, 64 µs | 48, 53, 50 µs |

A fourth run with no key, under `perf`, had 18,100 and 47 µs. The profile is flat: the kernel has 29%, `memmove` 6%, allocation 5%, and the scan of a body before its parse 4%.
A key's two more puts and its read cost the node about 22 µs. The runs ended before any record expired, so that cost is not in them.

At 1,000 commits/s, with three copies and the generator on one core, the medians were 11.5, 8.5 and 12.4 ms straight, and 10.2, 7.4 and 14.2 through the gateway. That measures the machine.

## Memory

With `--memory 256MiB`, its peak was 211 MiB through 150 uploads of 7 MiB at once, 150 requests of 40,000 operations, and 100 scans of 16 MiB.
Then 150 unread feeds of 4 MiB commits took it to 330 MiB. Counting the commits behind a slow feed's lines too did not lower that: 329 MiB. The likely cause is that all of them receive a batch before it can be counted, which was [bug 1520](../bugs/1520-feeds-pass-the-gateways-memory.md).

## On a quiet machine

`cargo bench -p shardroot --bench gateway -- straight,gateway,keyed --seconds 10` ran once at 20,000 commits/s. Straight had a median of 4.6 ms. The gateway took 50 µs a commit, and 52 with a key, which is all of its one core.
So it fell behind, with medians of 854 and 665 ms, though nothing failed. **Both targets are missed:** 20,000 is just its ceiling, and what it adds at a lower rate was not measured.

## Where a commit's time goes

This is one profile of `be9440ec`, sorted by the names of its symbols. `h2load --h1` posted the commit above to one group over 256 connections. The µs are these shares of 44, the mean of the runs below.

| | Share | µs | What would cut it |
|---|---|---|---|
| The kernel: one read and one write, with loopback's delivery | 32% | 14 | Nothing in HTTP/1.1. `strace` shows 2.08 calls a request, so this is the floor |
| Allocating, freeing and copying | 19% | 8 | Parsing in place. Each field is a `String`, and each operation some hundreds of bytes |
| hyper | 14% | 6 | A parser of our own for the usual request |
| Tokio | 13% | 6 | One thread with no work stealing, and no channel for each answer |
| JSON, both ways | 8% | 4 | |
| The client | 7% | 3 | |
| The gateway's own code, and the rest | 7% | 3 | |

Three changes went in together, and were not timed apart: feeds and probes are boxed out of each request's future, a request's head is dropped before its wait, and the scan of a body skips strings with `memchr`.
In turn with `4c06cdf3`, 100,000 commits each, on a shared machine:

| | µs a commit | Commits/s on its core |
|---|---|---|
| Before | 53, 55, 52 | 17,400, 16,200, 17,700 |
| After | 48, 45, 39 | 19,100, 20,700, 23,500 |

Two earlier pairs, at a load of over 120, showed no gain: 57 and 66 before, 62 and 59 after.
**So 20,000 is still about its ceiling, and the 0.5 ms is not shown.** That needs about 35 µs, which takes the second to fourth rows. The library was kept, since a second parser of HTTP is a risk of its own. The quiet machine was not free.
