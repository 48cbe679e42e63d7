# 962. Retired node restarts for ever

Status: open
Found by: the tester of stated limits

**Promise:** P139, P90.

**Trigger:** `cluster retire` under the shipped unit. Plain use.

**Seen:** 3 of 3. The node exits 1, and again at each of five restarts. The unit would repeat that each second, with no limit. The script applies the unit's rule; systemd was not run.

**Control:** a stopped node exits 0.

**Cause:** `check_generation` in crates/server/src/cluster/gossip.rs gives an ordinary error.

**The finder's proposal:** exit with a status of its own, and name it in the unit's `RestartPreventExitStatus`.

**Elsewhere:** an old node of a recreated partition.

Expected to fail: stuck/retired-node-restarts-for-ever
