# Room before bytes

A node promises to stay within `--memory` plus 128 MiB. Testers passed that by a dozen ways (bugs 1819 to 1825 and others), each with requests that were within the limits.
The account in `governor/memory.rs` was sound, but most paths charged it only once their bytes were in memory.

## The rule

Room is taken first. The uses are listed in one order, and a holder waits only for a later one. Work that finds its room too small drops everything and starts again, so nothing waits with an answer in hand.

| Use | Taken before | Its holders wait for |
|---|---|---|
| `Readers` | an answer of over a few MiB is built | their callers |
| `Queries`, `WidestQueries` | a query of over 1,024 parts is decoded | the node |
| `Arrivals` | a stream's commit of over 2 MiB is read from its socket | its sender, unless that is slow, and its turn |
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
