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
