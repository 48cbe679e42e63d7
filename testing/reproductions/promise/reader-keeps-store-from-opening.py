"""No lock that a process with only read access takes should keep a store from opening.

Another user holds a shared lock on `watermark`, so the writer makes a new one under the name
`draft`. Three more of that user's processes lock each `draft` as it appears. Needs root, a C
compiler, four free cores, and TMPDIR on ext4: on tmpfs the writer wins the race.
"""

import os
import subprocess
import time

from rig import TMP, call, cleanup, kill, need, serve, stop, system, verdict

need(os.geteuid() == 0, "this needs root")
(TMP / "reader.c").write_text("""
#define _GNU_SOURCE
#include <fcntl.h>
#include <unistd.h>
int main(int count, char **words) {
    if (setgid(65534) || setuid(65534)) return 1;
    alarm(30);
    int dir = open(words[1], O_RDONLY | O_DIRECTORY), held[64] = {[0 ... 63] = -1}, at = 0;
    struct flock lock = {.l_type = F_RDLCK, .l_start = (3LL << 60) - 1, .l_len = 1};
    for (;;) {
        int file = openat(dir, words[2], O_RDONLY);
        if (file < 0) continue;
        if (fcntl(file, F_OFD_SETLK, &lock)) { close(file); continue; }
        close(held[at]);
        held[at] = file, at = (at + 1) % 64;
    }
}
""")
system("cc", "-O2", "-o", TMP / "reader", TMP / "reader.c")
store = TMP / "store"
stop(serve(store, "--shards", 8)[0])
readers = [
    subprocess.Popen([TMP / "reader", store, name])
    for name in ["watermark", "draft", "draft", "draft"]
]
for reader in readers:
    cleanup.callback(kill, reader)
time.sleep(0.2)
opens, until = [], time.monotonic() + 20
while time.monotonic() < until:
    opens.append(call("put", "--dir", store, "--shard", 1, "k", "v"))
need(all(reader.poll() is None for reader in readers), "a reader ended")
failed = [it.stderr for it in opens if it.returncode]
verdict(not failed, f"{len(failed)} of {len(opens)} opens failed {failed[:1]}")
