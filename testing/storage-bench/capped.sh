#!/bin/sh
# Runs a command on a machine that has only so many MiB left for it and its page cache together:
#   capped.sh 512 COMMAND...
# It fills the rest of the memory, so it needs root and a machine of its own with no swap.
#
# A control group would be gentler, but it has no reclaim in the background, and version 1 also puts
# any thread that meets a dirty page to sleep for up to 100 ms. A small machine does neither.
set -eu
filler=$(mktemp -d)
mount -t tmpfs -o size=100% filler "$filler"
trap 'umount "$filler" && rmdir "$filler"' EXIT
leave() {
    sync && echo 3 >/proc/sys/vm/drop_caches
    available=$(awk '/^MemAvailable/ { print $2 }' /proc/meminfo)
    fallocate -l "$((available - $1 * 1024))K" "$filler/$1"
}
# The filler's own bookkeeping takes memory, so most of it goes in first.
leave $(($1 + 2048))
leave "$1"
export CAPPED_MEMORY="$1MiB"
shift
"$@"
