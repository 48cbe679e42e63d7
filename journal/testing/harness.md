# One harness for the Python rigs

## The problem

Each rig had grown its own way to start and end processes, to wait, to find ports and to read a node's memory. Each reproduction brought its own fault:
there were 26 TCP proxies, five S3 mocks, twelve shifted clocks and about 30 ways to mount an image. A fix to one reached no other. The Python client's tests still took
ephemeral ports, which another process can take while a node restarts.

## What is shared now

| Part | Where | Used by |
|---|---|---|
| Processes, addresses, topologies, waiting, memory | `harness/launch.py`, `usage.py` | The promises, the reproductions, the Python client's tests and the pool's trials |
| The TCP proxy | `harness/proxy.py` | The first three. 25 scripts give it only their fault |
| Images, and ext4's sudden death | `harness/disks.py`, and `volume` in `reproductions/rig.py` | The promises and the reproductions |
| A wrong clock | `harness/clock.py` | The first three |
| The lowest `seq` that an answer may have | `harness/floor.py` | The judges that have every request |
| S3 | `reproductions/bucket.py` | Eight scripts. No other rig has a mock |

That removed about 1,650 lines and added 1,000. Pairs of similar passages among the reproductions fell from 259 to 202.

A proxy's fault is a generator from the chunks that arrive to those that go on. Options such as `drop`, `rate` and `delay` would have covered half of the scripts: the others
sleep after a send, reframe HTTP/2 or hold one connection of several. The copies differed in who is told when a direction ends, in their reads' size and in `TCP_NODELAY`.
Those change timing, so each script kept its own, as arguments.

## What stays apart

| Part | Why |
|---|---|
| The two judges | `promises/judge.py` has every request of one store, and replays them all on a model. `rig/check.py` has a few witnesses among millions of commits that nobody records, so it can replay nothing, and relies on the shape of their ledgers. Only the rule for an observer's lag is common, in six lines. Two judges written apart also do not share a mistake |
| `testing/rig`'s launcher | It is asyncio, with one node on each machine, and the fleet's figures come from that code |
| `python/tests/meddler.py` | It works on gRPC calls, and needs `grpcio` |
| Topologies of one to three lines in scripts | They are the user's input, in the user's format |
| Three images | Two are given memory between `mkfs` and `mount`, and one sets its size by hand |

What is left of the copies is mostly certificates, strace's flags and name servers.

## Do the ports still catch their bugs?

A script that holds proves nothing about its port. So 25 of the 29 scripts with a new proxy or bucket ran in both forms on code that should have their bug: the Python client from
just before its fix, or else the binary of 0.2.0. 22 showed their fault in both forms, with like figures: 468 MiB sent for 90 in both, 24 of 24 clients in both.
Three held in both, so that code lacked their bug: `unchanged-commit-frees-an-unknown-one`, `rust-large-commit-blocks-all` and `stray-object-blocks-cluster-restore`.
Not tried: `interrupted-commit-passes-a-later-one`, `client-behind-a-balancer-stays-with-a-follower`, `check-sees-later-commit` and `watch-next-skips-a-bad-batch`.

Two ports were wrong at first, and said that they could not tell. One had lost its image's name, and one read a port where an address was printed.
A third was weaker and still held: `clock-that-was-ahead-drops-an-intermediate` had lost its pause after each shift. A second reader found that, put it back, and judged the rest as strict.

## Two scripts that never reached their trigger

| Script | Why | Port | Shows its fault on |
|---|---|---|---|
| `bad-sector-leaves-two-copies-for-ten-seconds` | It waited 15 s for a repair to begin. That takes 15.3 s, also in 0.3.0: 10 s for the error to pass, and 5 s more on an idle partition with a new leader. The first guess was io_uring, and was wrong | It waits 30 s. The kill still comes 3 s after | `303df8fc`, where its control holds. Not on the parent of 380's fix: since `63897b41` commits stop for only 7 s, and the script allows 30. The simulator's test covers that |
| `client-keeps-a-connection-to-the-wrong-node` | It drained leaders until node 0 led. An heir's ties go by id, so two nodes can pass the lead to and fro | It pauses the leader for 1.5 s. A restart would close the connection under test | 0.2.0, where its control holds |

## The client's order, on a model again

`crates/client/src/commits/tests` has the two plans and the 2,000 runs of 0.3.0's `test_order.py`, with elections and stale answers. It drops one exception, which `born` has made needless.
The client is unchanged for it: it dials a model partition over loopback, on Tokio's paused clock. So the seed fixes the plan and the odds, but not every interleaving. All runs take 50 s of CPU.

| Fault put into the client | First seed that fails |
|---|---|
| A commit with its caller's identity that was never sent is called refused | 4 |
| *Unknown* gives an identity without `born` | 5 |
| Every attempt counts as fenced off | 7 |
| An attempt at a deposed leader replaces a later one's fence | 75 |
| A deposed leader's fence counts as news | 261 |
| A commit does not wait for those whose callers have left | 997, so the runs cannot be fewer |
| It does not wait for overdue ones | None. The wait for callers who have left seems to cover it |
