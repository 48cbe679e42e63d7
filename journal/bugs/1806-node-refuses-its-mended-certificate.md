# 1806. A node that started on a wrong certificate refuses the right one

Status: open
Found by: a trial as a new user

**Trigger.** Renew with `shardroot certs --dir certs`. It exits 0, and replaces the hosts with those of localhost. Restart one node. Then renew with the right `--hosts`.

**How it showed.** 2 of 2, and once by hand. The node starts on a certificate that lacks its name, and no peer can dial it. It refuses the mended file as "not valid for name "::1"", and is still down after 30 s. Its `/readyz` blames its two healthy peers, and suggests `force-recover`. Control: it is back.

**Cause.** `Set::may_replace` in `crates/wire/src/tls/set.rs` compares with the old certificate's names, and not with the node's address. `--hosts` in `crates/cli/src/commands/certs.rs` has a default even when `peer.pem` exists.

**Fix** (not tried). Check the node's own host, at the start too. With no `--hosts`, keep the names of the present `peer.pem`.

**Elsewhere.** That renewal also leaves `gateway.pem` and the tenants' certificates to expire, with no word.

**Test.** `stuck/node-refuses-its-mended-certificate`, which is expected to fail.
