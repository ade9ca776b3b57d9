#!/bin/bash
# This made the folder that it is in, which TestReleasedDataOpensWhole reads:
#
#     make.sh FOLDER_WITH_THE_PROGRAMS_OF_06ef611
#
# Five operators order cycles, relays and forgeries, and are killed under
# load, about a second after a checkpoint. Their keys follow from the workload's seed.
# Never run it with newer programs: give a later release a folder of its own.
set -euo pipefail
bin=$(realpath "$1") scratch=$(mktemp -d) start=$((($(date +%s) + 3) / 2 * 2))
cd "$(dirname "$0")"
rm -rf operator-? receipts.jsonl
run=(workload.json --network-tick 100ms --start "$start" --operators "$(seq -s, -f 127.0.0.1:%g 11500 4 11516)")
for i in 0 1 2 3 4; do
	"$bin/tidelab" operator "${run[@]}" --index $i --data operator-$i --out "$scratch/$i" 2>"$scratch/$i.log" &
done
"$bin/tidelab" load "${run[@]}" --out "$scratch/load" >"$scratch/load.log" 2>&1 &
trap 'kill -9 $(jobs -p); rm -rf "$scratch" operator-?/lock' EXIT

sleep $((start + 1 - $(date +%s)))
curl -sf http://127.0.0.1:11501/v1/genesis >genesis.json
"$bin/tidewater" feed >"$scratch/feed" &
for second in 2 3 4 5; do
	until (($(date +%s) >= start + second)); do sleep 0.02; done
	sleep 0.3
	"$bin/tidewater" receipt "$(tail -n 1 "$scratch/feed" | jq -r .id)" | jq -c . >>receipts.jsonl
done
