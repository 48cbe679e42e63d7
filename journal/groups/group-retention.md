# Retention, erasure and observers by group

## The problem

A store's rules hold in all of its shards, and go by its own ages. A moved key's version is no `seq` of its new store, so such a rule would expire it at once.
A tenant's rules must also follow it, and no expiry may follow a rule's removal.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Who searches for due keys | The store's own passes, over a range of shards and with the copy's ages | An expiry at every tick, with no search: an idle pool would write for ever |
| How an expiry depends on a group's rule | On one key for the copy, which each change of a rule writes | On the rule's own key: the leader would still have to poll every group for new rules |
| Where the pool's rules lie | In each partition, with an edition. A new or recovered one takes the highest | In the catalogue: one recovered from an old disk would bring a removed rule back everywhere |
| How a mover replays an expiry | In every shard of its copy. So a pass commits once, when it has seen all shards | Shard by shard: the two copies have different shard counts |
| How `erase` is sent | As a commit, with an identity | As a call of its own: a late duplicate would erase the load that followed it |
| Whom a group's purge visits | Every pooled partition | Only those that held it: nothing records them, and cancelled moves leave copies too |
| How one group is read from a backup | Its shards go into a scratch store, and history is replayed as a mover would | A disk that fetches chunks on demand: history would still need a store that can be written |

An observer shows only deeds, since a sealed copy stays for minutes and looks current. A tool that reads all directories during a move would then miss
the range between its seal and its take, so `--sealed` adds those copies, with their tenures.

A group takes no `backdate`, so loaded keys count as new. They expire late, and never early.

## Figures

A lone node and the command share four pinned cores and a memory file system. One run each, in seconds.

| | A group of one key | Of a million values of 240 bytes |
|---|---|---|
| `dump --addr` | | 1.7 |
| `dump --dir`; for one key, `get --dir` | 0.01 | 2.2 |
| `dump --from`, encrypted | 0.07 | 2.5 |
| `erase` | 0.13 | 1.0 |
| `load` | | 9.5 |

`load` is the worst: it reads and then commits 1,024 keys at a time, with nothing else in flight. The rules of 10,000 idle groups take 1% of a core.
The storms catch the three bugs of `testing/planted/group-rules.toml` in 5, 9 and 10 of 16 seeds.
