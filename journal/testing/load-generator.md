# Checking every answer in bounded memory

## The problem

A half-hour run at 250,000 commits a second writes 1.6 billion keys. A benchmark that does not read them
back rewards a store that loses them, and a map of them would need more memory than the store has. The
generator also shares the machine with what it measures, so its cost shows in every CPU figure.

## Options

| Option | Why it lost, or won |
|---|---|
| A shadow map of everything | Grows without bound |
| A shadow map of recent keys | Never checks old data, which is where compaction bugs live. Kept for traces, whose keys we do not choose |
| Values that hash their own key | Finds corruption, but not a lost write, a stale version or a delete that came back |
| Commit n as a pure function of n | Checks any key, but one refusal in the middle needs a growing list of exceptions, and counters depend on which commits were saved |
| **Conversations: state as a pure function of a count** | Chosen |

The first four were ruled out on paper; only the last was built.

A conversation has at most one commit in flight, and a refused step is simply tried again. So its contents,
with edits, deletes, expiry and its counter, follow from its seed and how many steps were saved: a few words.
A read must match the script at some count between what was saved when the read left and what had been sent
when it was judged. After an *unknown* the conversation is dropped and another takes its place.

The price: two commits in flight never touch the same key, so the generator does not test contention on one
key. The store's model tests do. And at most one commit per conversation can be outstanding, so a store that
falls more than 65,536 commits behind makes the generator wait. Those waits still count from when each commit
was due.

The tests plant nine kinds of fault in a model store (a lost, torn or doubled commit, a refusal that applied,
a delete that did not, and so on) and require each to be reported.

## Cost

Against a target that answers at once, on an idle 32-core EPYC VM, 3 s runs:

| Load | CPU µs a commit | p99 that the generator adds |
|---|---|---|
| 25,000/s | 5.2 | 0.36 ms |
| 1,000,000/s, 11 threads | 1.7 | 0.36 ms |
| Closed loop, one thread: 1,760,000/s | 0.6 | |

I expected making requests to be the cost. It is sleeping: a wake-up takes 10 to 30 µs of CPU on these VMs.
On a busy machine, a shortest nap of 100 µs cost 6.2 µs a commit at 25,000/s and one of 250 µs cost 3.6. The
longer nap won; the delay that it adds counts against the target. Replies go into a mailbox that the lane
polls, so the target never pays to wake the generator.

## A mistake

The test of the load's shape found the hottest shard in 35.1% of commits, where Zipf(0.99) gives 33%. A
conversation's home shard and its first step's other shards were drawn from the same seed, so the draws were
correlated. The test's bound looked too tight, and was right.

## Traffic that mixes traits

Workloads that tried one trait at a time hid what real chat traffic does to small nodes. A workload is now a set of traits,
and five of them mix several with reads. Two traits did not fit a pure function of a count as it stood:

- **One room with many writers.** The store decides the order, so a page has no one right answer. Each post begins with the
  seed and step that made it, so any lane can check its bytes; and a page must be no older than the lane's last saved post,
  and hold each of that lane's posts within its span.
- **Ids that do not rise.** With hashed ids, checking a page would sort the whole conversation. An id is the step's bits
  reversed, so a page's steps can be counted off in order from any point.

Release 0.1.0, 4 cores a copy, 25,000/s, follower reads, four clients, on a quiet 32-core VM; one run of 20 s each. The last
column is that release on recorded traffic of the same kind, which these workloads were not adjusted to match.

| Workload | Commit p99 / read p99, ms | Leader, followers: µs a commit | Generator late, p99 ms | Recorded traffic |
|---|---|---|---|---|
| `customer` | 9.0 / 3.8 | 99, 72 | 0.63 | 9–13 / 5–8 |
| `customer`, 32 clients | 12.5 / 9.2 | 112, 80 | 0.62 | |
| `history` | 11.6 / 8.4 | 100, 76 | 0.63 | 9–14 / 4–5 |
| `crowd` | 127 / 65 | 91, 52 | 2.7 | 73–86 / 274–308 |
| `crowd`, ten clients and threads, 15 s | 142 / 102 | 95, 45 | 1.01 | |
| `fanout` | 20.0 / 5.0 | 97, 71 | 0.66 | 23–43 / 11–15 |
| `edits-scattered` | 9.2 / 3.6 | 97, 70 | 0.59 | |

`crowd` asks for 600,000 requests a second in a burst, and is at the edge of what 20 cores send on time. Lateness ends when
a request is handed to the client, so a client that is short of CPU shows in the waits but not there.

With `customer`, in 9 s runs, a killed leader made commits wait up to 770 ms, and a paused follower made reads wait up to 383.

## A trace that measured its replay

The first 100,000 requests were parsed before the start, but the parser stood still while they were sent, and was then only
4,096 ahead: a fraction of one burst. One lane also sent and judged everything. Now the parser stays 512 MiB ahead, reads have
lanes of their own, and a lane judges at most 64 answers before it sends again. This was found by reading, and not timed.
