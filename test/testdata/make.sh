#!/bin/bash
# This made the folders of 87afc58 and later, which TestReleasedDataOpensWhole reads:
#
#     make.sh FOLDER_WITH_THE_PROGRAMS_OF_COMMIT COMMIT stopped|killed
#
# Five operators order cycles, relays and forgeries. Under that load, a second or so
# after a checkpoint and just after the last receipt, all get SIGTERM or SIGKILL at once.
# Their keys follow from the workload's seed.
set -euo pipefail
declare -A signals=([stopped]=TERM [killed]=KILL)
bin=$(realpath "$1") signal=${signals[$3]} scratch=$(mktemp -d) start=$((($(date +%s) + 3) / 2 * 2))
cd "$(dirname "$0")"
mkdir -p "$2" && mkdir "$2/$3" && cd "$2/$3"
run=(../../workload.json --network-tick 100ms --start "$start" --operators "$(seq -s, -f 127.0.0.1:%g 11500 4 11516)")
operators=()
for i in 0 1 2 3 4; do
	"$bin/tidelab" operator "${run[@]}" --index $i --data operator-$i --out "$scratch/$i" 2>"$scratch/$i.log" &
	operators+=($!)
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
kill -"$signal" "${operators[@]}"
wait "${operators[@]}" || [ "$signal" = KILL ]
