#!/usr/bin/env bash
# Usage, as root: unshare --mount run.sh BKV BKV_BENCH WRITES_PER_SECOND PUSHER_COUNT
# Runs four storms of small pushes while the first server has a slow ext4 disk. Prints that disk's writes for each push, by kind of
# file, before and during each storm.
set -euo pipefail
bkv=$(realpath "$1") bench=$(realpath "$2") writes_per_second=$3 pusher_count=$4
directory=$(mktemp -d)
go build -C "$(dirname "$0")" -o "$directory/slowdisk" .
cd "$directory"
mkdir fuse first
truncate --size 8G image
mkfs.ext4 -q -E lazy_itable_init=1,lazy_journal_init=1 image
./slowdisk image fuse "$writes_per_second" >writes &
sleep 1
trap 'umount --lazy --quiet first fuse || true; rm -rf "$directory"' EXIT
mount -o loop,noinit_itable fuse/disk first
"$bkv" remote init "$directory/first/remote" "$directory/second" >/dev/null
"$bench" storm --bkv "$bkv" --small --warm --pushers "$pusher_count" --rounds 4 --no-floor --server-roots "$directory/first/remote,$directory/second" |
  while read -r line; do
    if [[ $line =~ ^round.*max=([0-9.]+) ]]; then echo "$EPOCHREALTIME ${BASH_REMATCH[1]}"; fi
  done >rounds
umount first

cut -d ' ' -f 2 writes | sort -un | xargs -n 400 echo icheck | debugfs -f - image 2>/dev/null | grep -P '^\d+\t\d+$' >inodes
cut -f 2 inodes | sort -un | xargs -n 400 echo ncheck | debugfs -f - image 2>/dev/null | grep -P '^\d+\t/' >paths
awk -v pusher_count="$pusher_count" '
  function get_kind(block, path) {
    if (!(block in inodes)) return "metadata"
    if (inodes[block] == 8) return "journal"
    path = paths[inodes[block]]
    if (path ~ /\.data$/) return "data"
    if (path ~ /\.index$/) return "index"
    if (path ~ /heads\/..\//) return "record"
    if (path ~ /feeds\//) return "feeds"
    return path ~ /(heads|packs|locks)(\/...?)?$/ ? "directories" : "other"
  }
  FILENAME == "inodes" { inodes[$1] = $2 }
  FILENAME == "paths" { paths[$1] = $2 }
  FILENAME == "rounds" { ends[FNR] = $1; durations[FNR] = $2 }
  FILENAME == "writes" {
    for (round = 1; round in ends && $1 > ends[round]; round++) {}
    if (round in ends) {
      phase = $1 > ends[round] - durations[round] - 0.3 ? "during (" durations[round] " s)" : "before"
      counts["round " round " " phase " " get_kind($2)]++
    }
  }
  END { for (key in counts) printf "%s %.2f\n", key, counts[key] / pusher_count }
' inodes paths rounds writes | sort
