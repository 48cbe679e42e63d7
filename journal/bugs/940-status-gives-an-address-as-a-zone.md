# 940. Status gives an address as a zone

Status: open
Found by: the tester of stated limits

**Promise:** P69, P142.

**Trigger:** the manual's topology. Harmless.

**Seen:** 3 of 3. All three catalogue nodes have their address as their zone.

**Control:** holds if they are listed in zones.

**Cause:** `take_or_add` in crates/cli/src/admin/topology.rs invents the zone.

**The finder's proposal:** list catalogue nodes in zones, which already works, and refuse a topology that does not. Or show no zone.

**Elsewhere:** by reading, three catalogue nodes in one real zone pass the check, and no spare has their zone.

Expected to fail: wrong/status-gives-an-address-as-a-zone
