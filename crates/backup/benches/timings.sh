#!/bin/bash
# Times the commands that read a whole store of the standard load, beside cat and cp.
# Usage: timings.sh SHARDROOT WORK_DIR COMMITS [SHARDS]
set -euo pipefail
shardroot=$(realpath "$1") commits=$3 shards=${4:-4096}
cd "$(mktemp -d -p "$2")"
trap 'rm -rf "$PWD"' EXIT

load() {
    "$shardroot" bench --dir store --create --shards "$shards" --history 64GiB \
        --preload "$1" --rate 1000 --duration 100ms > /dev/null
}

timed() {
    local start=$EPOCHREALTIME result
    result=$("${@:2}")
    result=$(grep -oE '"(seq|bytes_[a-z]+)":[0-9]+' <<< "$result" | xargs || true)
    awk "BEGIN { printf \"%-22s %7.3f s  %s\n\", \"$1\", $EPOCHREALTIME - $start, \"$result\" }"
}

quiet() {
    "$shardroot" "$@" --dir store > /dev/null
}

read_all() {
    find store -type f -print0 | xargs -0 -P 8 -n 200 cat > /dev/null
}

restore() {
    "$shardroot" restore --from place --dir copy "$@"
}

copy_and_sync() {
    mkdir copy && cp -r store/tables store/logs copy && sync -f copy
}

load "$commits"
sync -f store
du -sm store/{tables,logs,commits} | xargs
read_all
timed "cat, 8 at once" read_all
timed "observe" quiet observe
timed "get" quiet get --shard 7 key
timed "prove" quiet prove --shard 7
timed "verify" quiet verify
timed "dump" quiet dump
timed "watch" quiet watch --from 0 --no-follow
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
timed "prune" "$shardroot" backup prune --from place --keep 1
