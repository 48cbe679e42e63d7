# Letting the store's modules depend one way

## The problem

A review found 32 of the store's 37 modules in one import cycle. Splitting off `types`, `disk` and `tree` left 22 of 27 in one.
The count follows each `crate::` path in product code, also through the names that `lib.rs` exports.

| | `181bacc5` | `db436044` |
|---|---|---|
| Modules | 27 | 27 |
| In a cycle | 22 | 0 |
| Pairs that import each other | 16 | 0 |

| Cause | Cure |
|---|---|
| Parts added their own methods to `Store`, and so could reach every other part | All of its methods are in `store/`. Compaction on request and purges, which cross five parts, are one file there |
| The disk's judge and the rechecks of damage were methods of `Core` | They needed only `Shared`. `Health` is now a part like the others |
| A plain value lived with its last user: `Event`, `DiskHealth`, `Garbage`, `Recovery` | Each lies below its first |
| The pipeline's own state lay in `replica/` and `retention/` | `Recent` and `Notices` are in `pipeline/` |
| The log asked `image`, `observer` and `layout` for one function each | Two moved down, and one became an argument |

An observer already held no `Core`, only a trait of four methods.

The order of the declarations in `lib.rs` is the rule, and a test in `layers.rs` reads it. More crates would have let the compiler check it, but they would make hundreds
of private items public, so that was not tried. The test's first run failed on a unit test that opens a store, so it leaves those out.

No stage of a commit changed but for its imports. A read under a deed passes a closure in place of `Core`. Neither path was timed.
The first 1,000 seeds of `storm` give the same 30 counts before and after.

## Errors that are told by their text

The store has none left: damage has `Flaw`, and a disk has [`DiskHealth`](disk-health.md). A rollback crosses the wire in a trailer. The Rust client has four.

| Error | Told by |
|---|---|
| A group has moved | The first word of the message, as `common.proto` says. `Error::is_moved` alone reads it, and a test ties that to the node's status |
| A retired partition, a stopped runtime, a group that sends too fast | Equality with the one constant that makes each |

Variants would be cleaner. But `Error` and `Cause` are public and exhaustive, so each would break callers' matches, for cases that the client handles itself.

## Libraries' private parts

| Library | What is relied on | Now |
|---|---|---|
| h2, and hyper, which the review missed | How a reply's bytes are buffered. Promise 3 rests on it | Exact versions in the manifest, since a lock file does not bind a crate's users |
| prost | `prost::encoding`, in seven files | An exact version. It binds users of the Rust client too |
| raft | The hidden `campaign`, and deferring reads without asking `can_async` | An exact version |
| rustls | Nothing private, but we linked a listed intermediate to its issuer by name, and it does so by signature | The signature decides |

That last one was a fault. An issuer that was renewed under a new key kept trusted what its expired key had signed. The test
`a_renewal_prolongs_only_what_its_own_key_has_signed` fails without the change. Going by signatures alone would have opened another hole:
an intermediate whose own issuer had left the file would count as an authority, and never expire. So the name still decides where no listed key has signed.

## A test that failed once

`helper::a_sync_by_the_node_covers_what_its_helper_copied` failed once on a loaded machine, and its output was lost. **The cause is not known.**

Reading found no race in the product. A batch waits for the helper's answer before its record, and a helper that is given up is dead before its parts are written again.
In the test, every commit is answered before the power is cut.

| Try | Result |
|---|---|
| 300 runs, twelve at a time on two cores | All passed |
| With the other fault tests, five suites at a time on one core | It passed each time that it ran to its end, at least 20 |
| Another mount namespace is made while its file system is mounted, and lives for 100 s | It fails: "gave up waiting until its loop device is free" |

The last can happen to any test that cuts the power, if it runs beside other rigs and outside a namespace of its own. CI gives it one.
The machine also ran out of process ids that day, which fails any of these tests.

Two other tests failed among those starved suites, of which 20 ended.

- `a_node_answers_while_its_helper_waits_for_a_frozen_disk` failed in three, and in three more that were cut short. `status` got no answer in its 2 s. That was a real hang: see bug 1097.
- `a_full_disk_refuses_commits_and_all_else_goes_on` failed in three: the delete was refused. The node gives up its reserve as the disk nears its end, and a filler that
  is still running takes that too. With a filler that was slowed on purpose, the delete was refused in 286 of the 290 runs in which it got the reserve, and in none of the other 700.
  The test was made to pause the node while it filled the disk, until bug 1077 was fixed.

## The checks at `993a28c4`

**Planted bugs.** Of the 41 that name the store's tests, 40 were caught. `rename-not-synced` was missed: it changed `Files::publish`, which manifests no longer use.
It now changes their own function, and the same test catches it. So no planted bug covers that sync in `Files::publish`. One was tried against the sweep of an install, and missed,
since an install syncs that folder again.

**Storms.** `storm` runs three kinds for each seed. Seeds 71210 and 89746 failed, as they do at `181bacc5`. Both were [bug 860](../bugs/860-record-comes-back-as-garbled.md), and pass since its fix.
The other 99,998 of the first 100,000 passed at `993a28c4`, before that fix.
