#!/bin/sh
# Runs a command with its memory and page cache together capped: capped.sh 512M COMMAND...
# For cgroup v1, as root. With v2, use: systemd-run --scope -p MemoryMax=512M COMMAND...
set -eu
group=/sys/fs/cgroup/memory$(sed -n 's/^[0-9]*:memory://p' /proc/self/cgroup)/capped-$$
mkdir "$group"
trap 'rmdir "$group"' EXIT
echo "$1" >"$group/memory.limit_in_bytes"
shift
sh -c 'echo $$ >"$0/cgroup.procs" && exec "$@"' "$group" "$@"
