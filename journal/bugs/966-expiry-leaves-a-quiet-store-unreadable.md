# 966. Expiry leaves a quiet store unreadable

Status: open
Found by: the tester of stated limits

**Promise:** P13, P43.

**Trigger:** a key expires, and no commit follows for the length of `--history`: an hour by default, 5 s in the script.

**Seen:** 3 of 3. Beside a healthy node, `get --dir` and `backup --allow-stale` both fail. No answer is wrong. 0.3.0 passes.

**Control:** holds with no expiry.

**Cause:** the store ends its pin on the last returned root, and `kept_by` in crates/store/src/observer/pin.rs then refuses.

**The finder's proposal:** keep that pin until a later root is returned, a purge, or a full disk. But expired values then outlive history on a quiet store, which was bug 472, so one of the two must give way. Or let the tools send the node an empty commit, which writes nothing and returns the root to them. That needs a connection.

**Elsewhere:** crashes and hang-ups; pools, once K17 is fixed.

Expected to fail: promise/expiry-leaves-a-quiet-store-unreadable
