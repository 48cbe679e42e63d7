# 1977. Behind an HTTP/2 proxy, a client with `max_stale` stays with a paused copy

Status: fixed
Found by: the tester of the core, with haproxy before each node and one node paused

**How it showed.** The reads of that copy's clients failed at their timeout, beside two sound copies. With the proxy in TCP mode none failed. 0.6.0 has it too.

**Cause.** `Route::is_mute` and the complaints took any byte on the connection for a sign of the node. The proxy sends its own, such as the credit for that very question.

**Fix.** Behind a proxy, `Line::received` counts only the bytes of gRPC's messages, and not its frames of control or its error pages: see [the design](../network/behind-a-proxy.md).

**Cost.** Behind a proxy with TLS, bytes count only when their record is whole.

**Test.** `proxied::a_proxys_own_bytes_are_no_sign_of_its_node` in `crates/server/tests/node`, and `only_the_messages_that_a_proxy_passes_on_count` in `crates/wire/src/dial/signs.rs`.
