# 1040. Running node trusts a root that has expired

Status: open
Found by: the tester of the fixes of leases

**Promise.** 1010; security.md: a connection ends once "its authority has expired".
**Trigger.** The only root in a node's `ca.pem` expires while it runs. The caller has a longer-lived certificate of that root's key.
**Seen.** 20 s later a new connection commits, and the log says nothing of an expiry. 3 of 3. After a restart (the control) the put fails.
**Cause (read).** `Loaded::current` takes the new set only `if let Ok(set) = Set::parse(..)`. With no root left, `parse` fails, so the old set with the expired anchor stays. The fix's test keeps a second, valid root.

Expected to fail: secure/running-node-trusts-a-root-that-has-expired
