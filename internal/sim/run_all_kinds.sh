#!/usr/bin/env bash
# Usage: run_all_kinds.sh SIMULATOR OFFSET SCHEDULE_COUNT [FLAG...]
# Runs about SCHEDULE_COUNT schedules of all kinds, from each kind's first seed plus OFFSET, and prints those that fail.
# SIMULATOR is the program that `make simulate` builds, and gets each FLAG, such as -workers 8.
set -uo pipefail
simulator=$1 offset=$2 schedule_count=$3
shift 3
exit_code=0
# Each pair is the first seed of a kind in billions, and its share of the schedules in percent.
for kind in 0:15 6000:7 7000:23 8000:13 8500:2 9000:13 9500:5 9700:10 9800:5 9900:7; do
  first_seed=$((${kind%:*} * 1000000000 + offset))
  end_seed=$((first_seed + (schedule_count * ${kind#*:} + 99) / 100))
  "$simulator" -test.run '^TestSchedules$' -test.v -test.timeout 0 -seeds "$first_seed:$end_seed" "$@" 2>&1 |
    grep --line-buffered -E 'seed [0-9]+:|schedules, |no schedule reached' || exit_code=1
done
exit "$exit_code"
