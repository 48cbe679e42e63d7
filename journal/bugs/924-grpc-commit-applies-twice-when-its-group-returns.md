# 924. Grpc commit applies twice when its group returns

Status: open
Found by: the tester of the clients

**Promises:** P188, P21, P118.

**Trigger:** a gRPC client follows "Writing a client" in `docs/reference/api.md`. The network holds its first attempt. The group moves. The retry is told `moved`, and is saved at the new place. The group moves back, and the held attempt arrives. It needs a delay across two moves, which take under a second for a small group.

**Seen (3 of 3):** one commit that adds 100 leaves 200.

**Control:** if the group stays away, 100.

**Cause:** the steps never mention `Group.tenure`, and `common.proto` asks for it only to keep order. With 0, `View::find` in `server/src/pool/deeds.rs` takes any tenure. `moved` spends no number (`Round::judge`), and a receipt with `born` does not travel (`Translator::commit`). So nothing stops the old attempt. The project's own clients send the tenure.

**The finder's proposal:** make a group's commit invalid if it has `born` and no tenure. Add the tenure to the steps.

**Elsewhere:** `CommitStream` takes the same path.

Expected to fail: wrong/grpc-commit-applies-twice-when-its-group-returns
