# Legal holds

**Problem.** A team that tried the product as a messaging platform could not adopt it: an edit, a delete, a timer or the pool's rule could destroy what a court had ordered kept. [The manual](../../docs/building/holds.md) has what is promised. Range deletes, counters and the pool's rules [have changed since](holds-that-users-cannot-tell.md).

## Who knows that a group is held

| Option | Verdict |
|---|---|
| Each commit reads a marker of its group | Not built. Every commit would pay a lookup |
| The order stage keeps the held groups in memory | Not built. No tenure would end, but that set must follow rollbacks and changes of role, and the store would have to tell a mover's puts from a caller's |
| The deed lists its held positions, as planned | A deed is a record that 0.5.0 decodes, with no room for a field. And two groups can share a position |
| **A record beside the deed for each hold, written with a new tenure** | Chosen. Every survey has them, and `Survey::seat` is the only way to a seat, so no caller can forget them. An unheld commit pays a lookup in an empty set |

The tenure also orders commands: each call names it and ends it, even one that changes no hold. So an abandoned `remove` cannot undo a later `set`.

## Where a value is preserved

The node adds one condition, `Expect::Preserving`, which travels with a letter's commit too. The store then copies old values as its last step. It also refuses range deletes there, and not in the translator, since a retry of one that was saved before the hold must get its receipt.

- The plan's key was `!vHASH-VERSION`. It is `!vENDED-PLACE`: no hash can collide, writes go to the end of one prefix, and a dump's cursor needs no pinned root, since values are only added behind it.
- A value of the largest size and its key pass the limit of a value, and a mover could not put that. So the rest goes in a second key.
- The limit of 32 MiB counts the commit too, or its batch could pass what a peer takes.
- 256 timers could pass that limit and stall their group for ever. To halve a turn after any failure would have split one commit's keys after a mere election, so the timekeeper of a held group reads the sizes first.
- The pool's rules reach a whole copy by one pattern. They go group by group if *any* part of the copy has a held group, also one that has moved away, since a revival may bring that part back.

## Cost

Release builds of the commit that added holds and of its parent, in turn: a lone pooled node on one core of a busy machine, with `bench --groups 1000 --rate 20000` for 10 s, and no hold.

| Build | The node's µs for a commit |
|---|---|
| Before | 40.7, 35.7, 35.2, 30.1 |
| After | 37.5, 35.1, 31.2, 29.1 |

So no cost showed, though the machine's drift would hide some percent. The later mends add one test of a flag, and were not timed.

On a debug build with three copies, one run each: `set` and `remove` took 30 to 40 ms with no backups. 1,000 commits that each replace 200 values of 250 bytes took 5.0 s in a held group, and 0.9 s in another. `dump --preserved` gave those 200,000 in 0.9 s.

## Erasure with no purge

`erase` needs no second command: a test finds no value in any copy's files once history has passed, after a hold and a move, while another group's feed misses nothing. That test has no backups and no letters.

`erase --status` is still not built. A true "gone" needs four facts that nothing records: the `seq` at which each former partition dropped the group, the one at which each sender let go of its letters, whether a reused segment's old records have been covered, and which packs a backup still shares. An estimate from the flags would pass for proof, so the manual only says how long each place takes.

It was weighed once more before 0.6.0, and left out whole. Two smaller forms were considered.

| Form | Why not |
|---|---|
| Report the owner's copies, and say *unknown* of the rest | Former partitions, senders and backups would always be unknown, so it could never say "gone". `erase` prints that much already, as `held_by` |
| Search every file for the group's prefix | Tables and backups are compressed, a letter's values lie under its sender's name, and a name that is used again has live keys |

The way to build it: once no idle copy and no kept letter is left, log a mark in every partition. A copy is then clear when it owes no compaction, its history and pins begin after the mark, and it has no segment that was reused from before. A backup is clear when every object that it names was made from such a copy. That needs a call to each copy and each backup's place, and a field in segments' and packs' names.

## Two leads on timers

- A letter that only set a timer did not count as a delivery, so a partition that takes no caller's commits took it, and no second witness noted it. It counts now.
- A timer in a damaged shard, by reading only: its delete reads nothing, so it is saved unless that shard's log is damaged and has used up its memory, or the group is held. Then the group's timers stall, and its reads are *unavailable* in all lanes until the repair. No answer is wrong.

## What the first version got wrong

A tester found three faults within minutes, none of which the storms had met, and reading the code for one showed a fourth.

- Appended keys were spared their read by prefix. A put whose key has a blank could so replace a held value unpreserved. Writes are now counted.
- The feed of all groups took `expired` from a commit's last operation, which had become a preserved put.
- 400 small deletes of 1 MiB values made one batch, and took each copy to 1.1 GiB. A held commit now begins a new batch behind 1 MiB.
- Feeds took the last hold's removal for a drop, since it orders a compaction, and were not told of its tenure.
