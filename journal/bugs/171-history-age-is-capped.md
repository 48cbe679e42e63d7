# 171. `--history 24h` was still capped at 2% of the disk, and nothing said so

Status: fixed
Found by: a tester who followed other testers' leads

**How it showed.** A feed got `too_old` for commits of 10 s ago, on a disk that was 91% free.

**Cause.** The cap is meant: without it, a duration would let history fill the disk. The manual and `--help` gave it only as part
of the default.

**Fix.** Both now say so, and the node warns the first time that the size cuts a stated age short.

**Test.** Script in CI: promise/history-age-is-capped-in-silence

**Cost.** None.
