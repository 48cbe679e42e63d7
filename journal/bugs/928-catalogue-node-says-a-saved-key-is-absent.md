# 928. Catalogue node says a saved key is absent

Status: open
Found by: the tester of stress

**Promise:** P30, P32.

**Trigger:** a gRPC `Read` whose header has only a version reaches a catalogue node, in a cluster of one plain partition. No fault is needed. Such a caller skips step 2 of "Writing a client", which asks for the partition and store id. But nodes take the request.

**Seen:** the call succeeds, and the key has no value, in 3 of 3 runs.

**Control:** the partition's own node gives the value for the same request, 1 of 1.

**Cause, by reading:** `Service::admit` (`server/src/service/admit.rs`) refuses on a catalogue node only calls that need the leader. Reads run on the catalogue's own store.

**The finder's proposal:** have a catalogue node refuse any caller's read that does not name the catalogue.

**Elsewhere:** other calls that pass `serving` or `for_reads`, which were not tried.

Expected to fail: wrong/catalogue-node-says-a-saved-key-is-absent
