# A manual for one set-up, and layers for three more crates

## The manual

### The problem

A model that tried 0.5.0 as a customer would found most pages to read "like compressed bug fixes": a rule, then every exception, with no example or reason.
It could not tell when its own identity was safe, or what `dump --within` wanted, and had to guess what to do about `moved`. Each fix had added a clause to the page that it touched.

### Options

| Option | Verdict |
|---|---|
| Cut the exceptions | Most are limits of a promise. Without them the manual would be shorter and false |
| Keep the pages, and spell each exception out in place | The recommended path would be buried deeper still |
| Main pages for one set-up, with the exceptions in reference pages by subject | Chosen. The manual grew from 39,000 words to 49,000, counting its new pages |

Retries were the hardest page. The old one began with the caller's own identity and its `born`. But a chat service's duplicates come from a phone that sends again, perhaps to another server, and no identity in a process helps with that.
So the page now recommends a condition on an id that the phone chooses, and own identities are in the reference.

`api.md` was not wrong about `moved`, but left out the rule that joins its two halves: a commit changes its partition only once the old one has answered `moved` for it.

### What was checked

The recipes and the retries' examples run in `python/tests/test_manual.py`. The steps for a group's restore, a purge and prune, a forced recovery, a recreation, a lost catalogue, a drill and a whole restore were run once by script, on two partitions of three.
The other pages' facts were carried over from the old ones, and were not all checked again.

A first draft told Rust callers that `attempt` gives the identity of any unknown commit. The code gives it only for a caller's own.

### The peer in the README

The earlier figures of PostgreSQL were from other machines and builds, and put its limit on two cores at 7,500 commits a second. Beside Shardroot's 25,000 that would have claimed 3.3 times.
[Run in turn](../../docs/performance.md#beside-postgresql), it held 10,000, came near at 15,000, and used less CPU for a commit at its limit than Shardroot did. Its reads all go to the primary, which is where it runs out.

## The layers

Sixteen files of `backup` imported each other in one circle. Nearly all of that came from small things that lived too high: the names of a place's folders, three helpers for damage, the encoding of values, and the types `Made` and `Owner`.
The one real knot was `key.rs`, which held the cipher, a place's use of it, and the preparing and changing of keys, which needs records and forks. It is three files now, and no function's body changed but for its paths.

The client and the server have circles that are not of that kind: `Route`, `Client` and `Service` are each reached from many files. Undoing those means splitting the types, which changes the commit's path and must be timed.
Their `lib.rs` therefore calls those paragraphs knots. The test keeps a knot from using anything above it, and no more. The server's has 11 of its 17 modules, and the client's three have 13, 4 and 6 of 29.

Of the homonyms, two `Place`s, two `Verdict`s and one `Shared` have their own names now. `Catalog`, the `Seat`s and the other `Place`s are left, since they are public or reach into many files.
