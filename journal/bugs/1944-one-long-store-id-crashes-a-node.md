# 1944. A read with a store id of 6 MiB crashed a node

Status: fixed
Found by: the tester of the network path, in unreleased code

**How it showed.** A tenant that may read one group sent that header on a direct call. The node panicked, and so aborted.

**Cause.** The refusal quoted the whole id. Escaped, that made 18 MiB of trailers, and a frame's length has 24 bits. Any status that quotes its request could do the same, and shorter ones passed all windows.

**Fix.** No frame but data has over 16 KiB, in either direction. A longer status loses the middle of its message where the frame is made, and a call whose trailers still do not fit is reset. That refusal also quotes only 64 characters.

**Test.** `a_status_of_any_length_keeps_its_code_and_its_connection` in `shardroot-wire`, and the script `stuck/one-long-store-id-crashes-a-node`.
