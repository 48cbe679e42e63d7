# Changing the format after a release

## The problem

Digests of commits, ages, and a bound on the numbers in a table's keys all had to be stored. Postcard has no field names,
so one more field makes a type unable to read what release 0.1.0 wrote. And that release takes a record that it cannot
decode for a torn tail, and drops it.

## Options

These were reasoned through, and only the last was built.

| Option | Why not |
|---|---|
| A self-describing encoding | It is itself a new format, and makes every record larger |
| Rewrite the whole store when it opens | Hours for 2 TB, and twice the space |
| **Keep the released shapes, convert on reading, and publish one new manifest** | Chosen |

The manifest comes before the first new record, so the old release refuses the directory by name. Records cannot be
converted, since recovery writes one again in its place under the checksum that it had. A client's listing therefore has
four tags, the first two being the old `bool`, and a listing without digests keeps its bytes.

The test opens three killed copies and two backups that the released binary wrote. Bytes made by today's code would
share its mistakes.

## What a second reading found

The old tables have no bound on their numbers, and nothing tested an append over one. The test now appends under a prefix
where that release stored the number 900,000, and gets 900,001.

Batches had changed, but peers still said version 1. The manual's restart of one node at a time would have sent old
followers entries that they cannot decode. Peers now have a version of their own, apart from that of clients and gossip. In a
trial with the released binary, the first upgraded node was refused by name, `drain` refused the second, and the partition
went on once all three were upgraded, beside one that was not.
