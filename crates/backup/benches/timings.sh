#!/bin/bash
# Times backup, check and restore on a store of the standard load.
# Usage: timings.sh SHARDROOT WORK_DIR COMMITS
set -euo pipefail
shardroot=$(realpath "$1") commits=$3
cd "$(mktemp -d -p "$2")"
trap 'rm -rf "$PWD"' EXIT

load() {
    "$shardroot" bench --dir store --create --carry-limit 64KiB --memory 256MiB --history 64GiB \
        --preload "$1" --rate 1000 --duration 100ms > /dev/null
}

timed() {
    local start=$EPOCHREALTIME result
    result=$("${@:2}" | grep -oE '"(seq|bytes_[a-z]+)":[0-9]+' | xargs || true)
    awk "BEGIN { printf \"%-22s %7.3f s  %s\n\", \"$1\", $EPOCHREALTIME - $start, \"$result\" }"
}

restore() {
    "$shardroot" restore --from place --dir copy "$@"
}

copy_and_sync() {
    mkdir copy && cp -r store/tables store/logs copy && sync -f copy
}

load "$commits"
sync -f store
timed "backup, no history" "$shardroot" backup --dir store --to bare --skip-history
timed "cp -r and sync" copy_and_sync
rm -r bare copy
timed "backup" "$shardroot" backup --dir store --to place
first=$("$shardroot" status --dir store | grep -oP '"seq":\K[0-9]+')
timed "backup, no change" "$shardroot" backup --dir store --to place
"$shardroot" put --dir store --shard 7 key value > /dev/null
timed "backup, one put" "$shardroot" backup --dir store --to place
load $((commits / 10))
timed "backup, a tenth more" "$shardroot" backup --dir store --to place
timed "check" "$shardroot" backup check --from place
timed "restore" restore
rm -r copy
# The last root before the first backup's, so that all of its history is replayed.
before=$("$shardroot" restore --from place --dir copy --seq $((first - 1)) 2>&1 |
    grep -oP '(restore seq |"seq":)\K[0-9]+' || true)
rm -rf copy
timed "restore by replay" restore --seq "$before"
