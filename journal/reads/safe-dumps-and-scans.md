# Three defaults that could mislead

## A whole dump had no ages

Its `load` then restarted every key's retention. But two dumps of one root were the same bytes, which audits and many scripts rely on, and a group takes no ages.

| Option | Effect |
|---|---|
| Always give ages, as planned | Every comparison of whole dumps breaks, also where no key ever expires. So does each import of a plain store into a group |
| Have `load` refuse a dump with no ages if its target has rules | The source may be gone by then |
| **Give ages if the store has a rule** | Chosen. Only those programs change whose keys were expiring late. `--no-ages` gives the old dump |

A store that gets its first rule only after a load still counts the loaded keys as new, unless the dump had `--ages`. `load` warns of that. A group's dump stays as it is until `load` can keep ages there.

## A long scan mixed roots

The client read 1 MiB at a time, each at the latest root. One read of 32 MiB would only have moved the limit. A stream from a pinned snapshot for every long scan would bypass the node's caches, and open a connection.

So the client reads pages as before while their root is the same. Once it differs, the scan begins again with `ScanStream`, which pins one. That wastes the pages read so far, which under load are two. A scan of one page is unchanged. A node of 0.5.0 has no such call, and is read as before.

## `erase` of a misspelled group exited with 0

It still does. A rerun finds the group empty too, and so does the recipe that restores a group which was erased by mistake, and both must go on. The first line now has `found`, and the command warns. The node that serves the group answers that with the wait for letters, so it costs no further call.
