# Appending after keys that were put

[Numbers](numbers.md) has since replaced the search below. The level mark stays.

## The problem

`append` wrote its prefix and the commit's `seq`. A conversation that is copied from an older partition has higher numbers,
so an append there sorted into its past, and in time replaced one of its messages. Both commits said saved.

## Options

These were reasoned through, and only the last was built.

| Option | Why not |
|---|---|
| A conflict if the key exists | It still sorts before the copied messages, and every append pays a lookup |
| Find the last key under the prefix each time | A quiet conversation's last key is on the disk, so the usual append would wait for a read |
| Refuse a put whose number is above the `seq` | Conversations could not be copied, and released stores already hold such keys |
| **Bound the numbers that are ahead, and look only near them** | Chosen |

A shard's log in memory and each table's entry in the manifest note the highest number that was above its own `seq`.
While all of a shard's bounds are below the commit's `seq`, the order stage marks it *level*, and its appends look at
nothing. Otherwise an append takes one more than the last number. It is logged as a put, so roots and followers are as before.

The price is that a caller cannot always work out the key from its receipt.

## What a second reading found

No fault. The mark is cleared by a rollback, a change of role, and any put or append that is ahead. A restart and a fetch
both open the store again, with no marks. The log's bound is rebuilt as it loads, a flush or merge computes the table's as
it writes, and images carry it. Two appends to one prefix in a commit are invalid.

A table of format 1 has no bound, so its shard is not level until merges have rewritten it. What that costs an upgraded
store has not been measured.
