# 1146. A group's retention rules have no limit

Status: open
Found by: the tester of the guards

**How it shows.** One group took 6,000 rules with 1.8 MB of patterns, against P213. Each costs its leader about 1 KiB.

**Cause,** by reading. `rules::change` counts nothing, since a group's rules are ordinary keys.

Expected to fail: promise/groups-rules-pass-their-limit
