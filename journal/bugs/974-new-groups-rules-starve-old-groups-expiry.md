# 974. New groups rules starve old groups expiry

Status: open
Found by: the tester of retention

**P78, P208, P209.** Plain use, with no fault.

**Trigger:** a partition has 40,000 groups with rules of their own. Two new groups a second each set one.

**Seen:** 50 s into a rule of 2 s, 46, 48 and 60 of 100 old groups kept their key, in 3 of 3 runs.

**Control:** the new groups set no rule. All keys went in 16 and 17 s, which is itself more than "a few seconds".

**Cause, from reading:** `Work::read_own` in crates/groups/src/expiry.rs. Any group's change moves the copy's one `rules::mark`. That drops every sweep of the copy, and starts the search again at its first group. `Expirer::find` reads 512 groups in each slice of 200 ms, for all copies together, so later groups are not reached.

**The finder's proposal:** read only the changed group's rules again, and keep the cursor and the sweeps. Make each expiry depend on its own rule's version.

**Elsewhere:** `Work::new`, after any change of a copy's parts.

Expected to fail: promise/new-groups-rules-starve-old-groups-expiry
