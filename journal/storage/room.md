# Room before bytes

A node promises to stay within `--memory` plus 128 MiB. Testers passed that by a dozen ways (bugs 1819 to 1825 and others), each with requests that were within the limits.
The account in `governor/memory.rs` was sound, but most paths charged it only once their bytes were in memory.

## The rule

Room is taken first. The uses are listed in one order, and a holder waits only for a later one. Work that finds its room too small drops everything and starts again, so nothing waits with an answer in hand.

| Use | Taken before | Its holders wait for |
|---|---|---|
| `Batches` | a slow reader's message leaves the room that it was received in. Nobody waits for it | their callers |
| `Readers` | an answer of over a few MiB is built | their callers |
| `Queries`, `WidestQueries` | a query of over 1,024 parts is decoded | the node |
| `Arrivals` | a stream's commit of over 2 MiB is read from its socket | its sender for at most 250 ms, and its turn |
| `Work` | a read or a commit's errand meets a large block | the disk |

Every caller's message passes `Meter::gather_framed`, every large answer `with_room`, and every errand that leaves its ring `run_alone`. Small commits and reads take none of this room.

## The options

Only the chosen one was built. The others fell on paper.

| Option | Why not |
|---|---|
| One share for all that is large | A caller that stops reading would then stop commits with conditions |
| A charge that grows with its answer | Two that grow wait for each other, unless one starts again. Then growing gains nothing over asking for eight times as much |
| Room for each block, in the tree | A value outlives the read of its block, and a simulation cannot block a thread |
| Charging a whole message of reads as it comes | It would hold that room across the barrier, and while its caller is slow to read its first answers |
| A small limit on the bytes of other calls | It would refuse feeds of many lanes that work today |
| Less room for messages that are being received | One slow sender would then hold up all other large commits. The manual also states that room |

## Cost

The builds before and after had the same profile, with no LTO, and ran in turn on a crowded machine. The figures are the node's CPU.

| Load | Before | After |
|---|---|---|
| `customer` at 15,000 commits/s for 6 s, in s | 8.7, 8.8, 7.0 | 8.6, 8.6, 7.3 |
| A read of 2,000 keys, in ms | 6.5 | 5.8 |
| A read of one value of 8 MiB | 7.8 | 4.0 |
| A read of seven | 72 | 65 |
| A read of 100,000 keys of 200 bytes | 210 | 717 at first |

That last one was decoded three times, and read from the cache and again from the disk at each size. Now it is tried twice, and took 547 ms in a barely optimized build, where the read of 2,000 keys took 11.

## Wrong guesses

Bug 1821 looked like a want of room for arriving commits, but with that room its leader still took 209 MiB. A trace of the heap showed that most of the messages had been answered long before, and were kept by one slice each.
A charge that is tied to a message's bytes was therefore dropped: one such slice would have stopped all large commits.

Two holders still waited at a caller's pace, and so stalled others (bugs 2014 and 2016). A sender counted as prompt at 4 MiB a second, but a rate bounds no wait: the largest message then takes 10 s. A time does.
And a message of reads kept the room that it came in, the very design that the table above turns down. Again only the chosen cures were built.

| Option | Why not |
|---|---|
| Count an arrival's time from when it asked | One slow sender would let the whole line in at once |
| Charge a trickling message what has come | Two half-sent messages would fill the share again |
| Let a message of reads go uncounted, as 0.6.0 did | Each slow stream would hold 40 MiB |
| Keep reads to a part of the room for receiving | Slow readers would stop other readers |
| Only end slow readers' streams when others wait | It would end some on a node with memory to spare, so they move to a share first |
