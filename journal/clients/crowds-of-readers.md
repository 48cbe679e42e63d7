# Choosing a follower, for a thousand clients at once

## The problem

[Hedges and the choice of a replica](../reads/reads-beside-commits.md) were tuned for a few clients with deep queues. Three of their signs fail for a client that has one read under way:

- *An idle replica is well.* A lone reader's other lanes are nearly always idle, so every late read was copied, and after 50 ms to the leader.
- *A backlog brings the leader in.* It takes 150 reads, which such a client has only after seconds. So the leader got copies, which relieve nobody, and no share.
- *One read in 289 probes a slow follower.* That is one in several seconds, and each takes a quarter off the estimate. All clients see the same hiccup, so all stay on the other follower.

These came from reading. `spread/crowd_tests.rs` then showed them in a model: 200 clients make 25,000 reads a second, and three nodes answer in turn.

## The rules now

1. An idle replica is tried with one late read. The others follow once it has answered a read that is younger than they are.
2. The leader gets no copy of a read that is only waiting its turn: its follower must have passed it, or have been silent for 50 ms and for its own usual wait. An absent follower's lane counts as the leader's, since it leads there.
3. While the followers are slow, or one is away, a new read goes to the leader if its follower has one unanswered and the leader has none, and the leader is within 10 ms of twice the best wait seen. A follower that says that reads swamp it still keeps the leader out.
4. Behind fewer than about 20 reads, each is timed. A slow follower gets one read when it has been idle for four times its wait, or 500 ms, and a quick answer replaces the estimate.

| In the model, after the first second | Before | Now |
|---|---|---|
| One follower stops for 100 ms: its share one, two and three seconds on | 17%, 20%, 21% | 47%, 50%, 50% |
| The followers lack a fifth: copies | 22–38% | 1.3% |
| … the leader's longest queue; a follower's | 104–379 ms; 400–900 and growing | 6; 65 |
| Too much for all three: copies; the leader's longest queue | 30–51%; 2,288 ms and growing | 0–1%; 27 |
| All stall for 400 ms: copies of the 10,000 that wait | 8,781 | 1,151 |
| One follower is away, and the other lacks a fifth: its longest queue | Not kept | 3 ms |

**What failed.** Rules 2 to 4 alone, with a fixed 50 ms of silence, left 9 to 41% of copies when all three were full. Gaps of 50 ms are common between a lone reader's answers, and one such gap sent all its late reads to an idle leader. Rule 1 and the follower's own wait ended that.
With the leader helping only beyond 50 ms, an only follower's queue sat at 70 ms. Helping as soon as one is away made that 3.

A budget of hedges, such as one for twenty reads, was not built. A client with a thousand reads at a paused follower needs all of them copied.

**The cost.** The second and later reads at a stopped follower wait one more round trip and tick, unless the other follower has reads of its own. While a follower stays slow, up to one in sixty of a lone client's reads is a probe, and waits about 13 ms for its hedge.

## A leader's death

What waited is sent again in one batch on each lane, and that is no storm. With 100 clients and 15,000 requests a second, the 250 ms after the kill had 12,791 TCP segments against 11,200 to 11,900 before it, and three dials for each client. The next had fewer than before, and the next second's p99s were 7 and 5 ms.

What followed at full size was the trouble: two nodes must carry all reads. These are single runs of `testing/production 4:customer:25000 --fault leader-killed` on a shared machine that was full, against the same nodes, before rule 3 covered an absent follower.

| The client | Failed | Commits' median, in the seconds after the kill | Reads' worst p99 |
|---|---|---|---|
| `eedb0c75` | 8,447 | 320, 401, 545, 387, 485, 684 ms | 1,417 ms |
| `6e465011`, which also has direct calls | None | 189, 30, 16, 15, 20, 25 ms | 938 ms |

Neither held there, before the kill or after it.

On the quiet machine, with all of the rules, nothing failed and the longest wait was 174 ms, against 0.6.0's 950. But **it does not hold again** while the node stays dead: two copies are 84% busy, with p99s of 11 to 19 ms for commits and 11 to 17 for reads. We think that takes cheaper reads or more cores. No other share for the leader was tried there. See [thousand-clients](../commits/thousand-clients.md).
