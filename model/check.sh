#!/usr/bin/env bash
# Checks agreement.pml exhaustively, then shows that it fails without each rule.
# Needs spin and a C compiler. "check.sh full" adds the large searches.
set -euo pipefail
model=$(cd "$(dirname "$0")" && pwd)/agreement.pml
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"
cp "$model" .

# expect safe|unsafe SETTING...
expect() {
	local want=$1 got=incomplete
	shift
	spin "${@/#/-D}" -a agreement.pml
	cc -O1 -w -DSAFETY -DNOREDUCE -DCOLLAPSE -DMEMLIM=16000 -o pan pan.c
	./pan -w26 >report || true
	if grep -q '^pan:1: assertion violated' report; then
		got=unsafe
	elif grep -q 'errors: 0' report && ! grep -qiE 'not completed|too small|out of memory|MEMLIM' report; then
		got=safe
	fi
	printf '%-10s %12s states  %s\n' "$got" "$(awk '/states, stored/ { print $1 }' report)" "$*"
	if [ "$got" != "$want" ]; then
		cat report >&2
		echo "expected $want" >&2
		exit 1
	fi
}

expect safe VIEWS=3
expect safe VIEWS=1 DEPTH=2 WIPES=2
expect safe VIEWS=2 REACH=1 WIPES=3
expect safe VIEWS=3 REACH=1 WIPES=2 FOCUS=0

expect unsafe VIEWS=2 QUORUM=3
expect unsafe VIEWS=1 PREPARE_TWICE
expect unsafe VIEWS=1 DEPTH=2 PREPARE_ACROSS_CHAINS
expect unsafe VIEWS=2 IGNORE_OPENING
expect unsafe VIEWS=2 TIMEOUT_WITHOUT_CERTIFICATE
expect unsafe VIEWS=2 VOTE_AFTER_TIMEOUT
expect unsafe VIEWS=3 VOTE_AFTER_LATER_TIMEOUT
expect unsafe VIEWS=2 REACH=1 WIPES=2 VOTE_WITH_AMNESIA
expect unsafe VIEWS=2 REACH=1 WIPES=2 TIMEOUT_WITH_AMNESIA
expect unsafe VIEWS=2 REACH=1 WIPES=2 IGNORE_PEERS_TIMEOUTS
expect unsafe VIEWS=2 FAST=4
expect unsafe VIEWS=2 IGNORE_TRAILS
expect unsafe VIEWS=2 EARLY_AFTER_TIMEOUT
expect unsafe VIEWS=3 REACH=1 FOCUS=1 EARLY_WITHOUT_CERTIFICATE
expect unsafe VIEWS=3 REACH=1 WIPES=1 FOCUS=0 KEEP_OWN_TRAIL

if [ "${1-}" = full ]; then
	expect safe VIEWS=2 DEPTH=2 FOCUS=0
	expect safe VIEWS=3 WIPES=1 FOCUS=0
fi
