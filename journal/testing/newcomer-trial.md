# Can a newcomer run it from the manual?

The manual's tests run its start page, but nothing had followed it through a deployment, an application and a disaster.
**This trial was done by a model that had read only the manual:** the README, `docs/` without `internals/`, the unit, two examples and `--help`. It is not a study of users.
The first run below, and the writing of the Python service, came before it saw any source. The clients took long to build, so before the second run it had read `internals/`,
the balancer and the code of some messages, but none of the clients'.

## What was done

Everything ran on loopback at 0.4.0, with the clients of `628e51df`. Each node was a `serve --config` process with TLS and encrypted backups to a folder, in three zones, with a catalogue and three spares.
Times were shortened: backups every 10 s, two minutes of history, and a replacement after 10 or 15 s. It did not try systemd, S3 or separate machines.

| Step | Result |
|---|---|
| First run, with `apply`: kill a leader, let a spare replace it, add a partition, retire one | 1,339 commits, and no error |
| Restore one group, then the whole cluster on new nodes | The same 1,339 values each time |
| Install both clients from a git URL, and run the Rust, library, Python, TypeScript, identity and feed snippets, and the `certs` commands | All worked, with other addresses and paths, but for the trips below |
| Second run, with a Python chat service on 24 groups: the same changes, a `cluster replace`, and two feed consumers killed and resumed | 12,352 messages with their letters: none missing or repeated, every unread count right, and short-lived keys expired. The Python consumer had every group's history in order, and the TypeScript one its one group's |
| Erase a group, and restore it with `--at` | The same |
| Kill every node under load, delete their disks, and restore | 14,700 messages, none repeated, and every count right. The 1,080 that were gone had all been confirmed in the last 7.7 s, which is within one period of backups |

## What it tripped on

| Trip | What changed |
|---|---|
| `backup list`, `check`, `prune` and `restore` said that the nodes' `--backup-to` had no backups, though `dump`, `rekey` and `cluster restore` take just that | The messages, `--help` and the manual say to add `partition-N` |
| A new partition took all 22 groups of a pool of 80 KB, where the manual promised 10% of the mean | The manual states the limit. Empty positions count for 250 MB a partition, and load is not yet trusted, so ranges nearly tie and the fullest go first. The balancer is unchanged |
| A retired partition's nodes exit with 1, which the unit's `Restart=on-failure` would repeat each second | The manual says to disable them. The status is unchanged |
| During `cluster init`, nodes logged a warning to run `cluster add-catalogue` | It now excepts a cluster that is being created |
| A certificate without the admin role gave "check --addr" before the real reason | It points to the reason |
| `cluster restore` wanted three partitions after one of three had been emptied | The message and the manual say that a retiring one counts |
| After `cluster restore`, `seq`s leapt from about a thousand to 173 billion | The page on restoring links to the reason |
| `pip install git+URL` found no project | The manual gives `#subdirectory=python` |
| No page said what a feed's event is in Python or TypeScript, or what `set_retention` takes | The snippets show them |
| The two `watch` examples read as a pair, but one's cursor is refused by the other | They are now a pair |
| The deployment page left backups to the end, though their flags need a restart, and the restore commands lacked `--backup-key` | Both are said in place |
| "Tenure", and "a catalogue, of voters and of groups" | The glossary has the first, and `--help` drops the second |

These remain:

- Every command needs three TLS flags, with no variable or file to hold them.
- `cluster status` gives each catalogue node's address as its zone.
- `dump --from` of a group that does not exist prints an empty dump and succeeds.
- `put` on a pool with no `--group` asks for `--shard`.
- A revoked certificate's error names the alert, and then advises checking the address and the authority.

## The cuts

`docs/` had 26,237 words, and ends under 25,000. Most of what went was said on another page, in `--help`, in a crate's description, or by the refusal itself.
About 160 words only moved: the list of each promise's tests to `testing/sim/tests/store/main.rs`, and the use of the reproductions to `test_reproductions.py`.
