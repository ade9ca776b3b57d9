#!/usr/bin/env bash
# Checks each model exhaustively, then shows that it fails without each rule.
# Needs spin and a C compiler. "check.sh full" adds the large searches.
set -euo pipefail
models=$(cd "$(dirname "$0")" && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"
cp "$models"/*.pml .

# expect safe|unsafe SETTING...
expect() {
	local want=$1 got=incomplete
	shift
	spin "${@/#/-D}" -a "$model"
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

model=lease.pml
expect safe VIEWS=4
expect unsafe VIEWS=1 VOUCH_IN_REACHED_VIEWS
expect unsafe VIEWS=1 FORGET_OWN_TIMEOUT
expect unsafe VIEWS=1 VOUCH_WITH_AMNESIA

model=relay.pml
expect safe F=2 LIARS=1
expect safe F=3
expect safe F=5
expect unsafe F=3 BELIEVE_F_RELAYS
expect unsafe F=2 LIARS=1 RELAY_ANYONES_WORD

model=seam.pml
expect safe VIEWS=3
expect safe VIEWS=2 WIPES=1
expect unsafe VIEWS=2 ORDER_PAST_SEAM
expect unsafe VIEWS=2 COMMIT_WITHOUT_ECHO
expect unsafe VIEWS=1 WIPES=1 NEVER_ASK_AGAIN
expect unsafe VIEWS=1 WIPES=1 ASK_ONLY_PAST_SEAM

model=agreement.pml
expect safe VIEWS=3
expect safe VIEWS=1 DEPTH=2 WIPES=2
expect safe VIEWS=2 REACH=1 WIPES=3
expect safe VIEWS=2 REACH=1 ROLLBACKS=1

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
expect unsafe VIEWS=1 ROLLBACKS=1 VOTE_AT_ONCE
expect unsafe VIEWS=2 REACH=1 ROLLBACKS=1 IGNORE_PEERS_TIMEOUTS

if [ "${1-}" = full ]; then
	expect safe VIEWS=2 DEPTH=2
	expect safe VIEWS=3 WIPES=1
	expect safe VIEWS=2 REACH=1 WIPES=2 ABSTAIN
fi
