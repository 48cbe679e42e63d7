#!/bin/sh
# Runs the real engine on a real disk, with data 200 times its memory and the page cache capped:
#   beyond-memory.sh DIR [GB [MINUTES [FLAGS...]]]
# It fills a new store in DIR with so many GB of chat, and then commits, reads and expires at the
# customer's rate for so many minutes. It checks every answer, and prints a line for each minute.
#
# The store turns over once in 1.5 minutes for each GB, and its merges are steady only after that.
# It needs what capped.sh does, a release build of this crate, and pip to fetch the text.
set -eu
[ $# -ge 1 ] || { sed -n '2,8s/^# \?//p' "$0" >&2 && exit 2; }
here=$(dirname "$0") dir=$1 gb=${2:-40} minutes=${3:-90}
shift $(($# < 3 ? $# : 3))
mkdir "$dir"
trap 'rm -r "$dir"' EXIT

pip install --quiet --target "$dir/python" chitchat-dataset==0.9.0
PYTHONPATH=$dir/python python3 -c '
from chitchat_dataset import Dataset
for chat in Dataset().values():
    print(*(message["text"] for turn in chat["messages"] for message in turn), sep="\n")' >"$dir/text"

memory=$((gb * 1000 * 1000 * 1000 / 200 >> 20))
set -- "${STORAGE_BENCH:-$here/../../target/release/shardroot-storage-bench}" --dir "$dir/store" \
    --text "$dir/text" --live "${gb}GB" --memory "${memory}MiB" --shards $((gb * 2 + 2)) \
    --counters --by-pattern "$@"
"$@" write
# The process may take 128 MiB beyond its budget. The page cache gets as much as both.
"$here/capped.sh" $((2 * (memory + 128))) "$@" --warm-up 30s --length "${minutes}min" steady
"$@" --length 20s --warm-up 5s turns
