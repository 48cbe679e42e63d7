# Every reproduction, on 0.4.0

CI runs only some of the scripts, and many have been ported since they were written. So all ran on a release build of `993a28c4`, with its Python client and the binaries of 0.1.0 and 0.2.0.
So did 249 in the form in which testers first wrote them, unchanged. Each set ran once, on a shared 32-core machine with a load of 55 to 160. Neither showed a new fault.

| Set | Cases | Hold | Known issues | Could not tell |
|---|---|---|---|---|
| `pytest --every-script testing/reproductions`, as of `6cd107db` | 520 | 509 | 10 | 1 |
| The first forms | 249 | 239 | 1 | 9 |

## The present scripts

The known issues are 195, 198, 201, 275, 413, 493, 732, 733 and 820. One of 413's two scripts missed its race.

`promise/history-outlives-its-age-after-a-crash` could not tell: it read a segment that the node had just removed, as it should. That also happens on `181bacc5`.
It now lists them again, and then held in six runs of six.

## The first forms that did not exit 0

Each has a port of the same name in `testing/reproductions`. All those held in the run above, but for the known issue.

| Script | Kind | Why |
|---|---|---|
| `promise/memory-after-crashes` | Known issue 820 | 333 MiB, where 256 are promised |
| `lose/chat-drops-message-with-same-id`, `lose/moved-chat-expires-early`, `lose/relay-drops-mail-after-forced-recovery`, `stuck/one-message-blocks-the-relay` | Outdated | They import the example's old `Event`. It now uses letters, and the ports set the same scenes on a pool |
| `lose/rolled-back-store-joins-backups` | Outdated | The place is now forked, so a restore must choose. The port names a backup, and also requires that the wrong copy's backup fails |
| `wrong/restore-at-gives-a-root-saved-later` | Outdated | The restore refuses, and asks for `--in-flight`. The port requires that, and checks both answers |
| `one-silent-s3-request-holds-a-backup`, now in `stuck/` | Outdated | The backup ends after 31 s. But this mock ignores `If-None-Match`, which is now refused, in its control too |
| `promise/history-age-is-capped-in-silence` | Outdated | It reads `docs/cli.md`, which has moved. It holds unchanged in a folder that has the page there |
| `promise/sole-voter-drops-answers-on-sigterm` | Outdated, and a race of its own | A node whose growth was abandoned now waits for `cluster confirm`, as in eight more runs of eight. This run ended earlier, since the growth did not begin. In 400 tries of that step, 23 ended so, each because a new node did not listen yet. The port and its two siblings now wait for that |

An earlier run on `181bacc5` had one more: in `stuck/second-recovery-seats-a-diverged-node`, a follower is killed half a second after a commit, and must have recorded it as saved by then.
That missed once more in 16 runs, and never in 16 on 0.3.0. The manual states that limit, and the port waits for the record.

On `181bacc5`, `stuck/leader-on-a-dead-file-system-fails-reads` also could not tell four times in a row, in both its forms, at loads of 45 to 75. Its `compact`, straight after 48 MB of puts, failed with
"too far behind its leader to answer in time". The client does not try that again. It held in the run above.

## On 43c5d80d

Both sets ran at once, beside other checks, at a load of over 100.

**The present scripts:** 843 cases passed, 18 failed as expected, and 14 failed. One of those was a wrong path in `bugs.toml`. Twelve were run again on a quieter machine, where nine held and 1145's showed its known fault.
`second-recovery-ignores-one-copy no-catalogue` and `memory-after-a-crash-on-a-full-disk` again could not set their scenes. `crowd-never-recovers-from-a-pause` needs quiet cores, and was not run again.
**Not traced:** under load, `bad-sector-leaves-two-copies-for-ten-seconds` had no leader for 30 s.

**The 80 first forms:** 67 held, 11 could not tell, and two gave a fault. Most of the 11 stop at a refusal or a wait that came later, and one ran out of time. The faults are of `append-ignores-its-own-commits-deletes` and `expiry-leaves-a-quiet-store-unreadable`.
