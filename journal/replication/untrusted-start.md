# A start that trusts nothing

## The problem

Raft assumes that a node remembers its term, its vote and every entry that it acknowledged. A disk restored from a
snapshot, or replaced by an empty one, remembers less and cannot tell. With plain Raft the model needs seven steps
and one old disk to get two leaders in one term.

So every start is untrusted. The rules were modelled (`testing/model`) before any of them was built.

## What the model is

An explicit set of messages in flight would have made the state space too large to finish. Instead each bid for a
term stays in the state for ever, and anything that it ever sent can be read from it at any later time, any number
of times. Replies land at once, but acting on them is a separate step that can come late. That covers delay, loss,
repeats and reordering with no message in the state. A leader never forgets an old acknowledgement there, which is
worse than what the code does.

## Two rules that the model threw out

**A vote in an election that began before the voter started.** The first draft said only: when too few voters are
trusted, a candidate needs every vote. The model broke it in ten steps, with 94,864 states. Node 0 bids for term 2
and gets node 1's vote. Node 1 then wins term 3 with node 2 and commits. Node 2 loses its disk, the old request
reaches it, and node 0 has "every vote" for term 2 with an incomplete log. The votes were unanimous, but not at one
time. Now a request is addressed to the incarnation that was known when the bid began, and a bid ends when a voter
restarts. I had thought of incarnations only as a way to drop a dead node's messages. They matter as much for
messages *to* it.

**Learners that may lead.** Suppose C has the entry that ends its own demotion, B has only the entry that begins it,
and A has lost its disk. B needs C's vote, C refuses because its log is longer, and C may not stand. Nobody can ever
win. My first fix let a learner stand if every voter agreed. That passed with three nodes until both a second
restart and a second bid were allowed (1.1 million states), and failed at once with a fourth node: a leader
vouches for a node after asking the *voters*, so a vote that the node gave a learner before its restart is seen by
nobody. It is the same hole that rules out five voters. The rule now is that a demoted node asks of a candidate only
the entry that demoted it. Anything later was saved without it.

Both mistakes remain in the model as weakenings, with nine others. Each must fail.

## Choices

| Question | Chosen | Why not the other |
|---|---|---|
| When a membership takes effect | When it is appended, through a joint step | The library applies it on commit. Then who votes depends on a commit index, which an old disk has forgotten, and "every configuration from the last committed to the newest" has to be reconstructed. With a joint entry the last entry of the log says it all |
| A replacement | Demote the old voter, then promote the new one | Swapping both in one joint step needs four nodes' word. This way there are never more than three |
| The all-voters rule | An ordinary Raft election whose votes are held back until all are in | A separate report-and-choose protocol would be a second election algorithm. Raft's log comparison already picks the most complete log |
| Entries for a node that nobody has vouched for | None are sent | Sending them and discounting the acknowledgements stalls the library's flow control, which uses one number for both. It also lets a leader make two empty disks look merely old |
| The vote on disk | Not kept | A start treats its vote in the remembered term as spent. Only the term is written, in place, with one sync |
| Ordering incarnations | A challenge and its answer | A counter repeats on an old disk, and a clock may jump |

## Demoting a dead voter

Both choices are in the model (`demoting_*` in its tests). Node C has been away for long:

| Then | C demoted | C kept |
|---|---|---|
| The follower restarts | heals | waits for C |
| The leader restarts | heals | waits for C |
| Both lose power | heals | waits for C |
| The follower is lost for good, and C returns after a restart | waits | waits |
| The follower is lost for good, and C returns having only been cut off or paused | waits | heals |

I expected an even trade. It is not: keeping C pays only if C never restarted, since a C that did is untrusted
anyway. So a voter is demoted after 5 s. What remains is the first 5 s: if a second node restarts then, the
partition waits for the first to return.
