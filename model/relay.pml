/*
 * How two processes of one seat count their leases of one view, as in internal/core/consensus/lease.go
 * and relay.go. Each honest peer vouches for one of them: see lease.pml. They must not both have enough.
 */

#ifndef F
#define F 3
#endif
#ifndef LIARS
#define LIARS F
#endif

#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define NEEDED MIN(5 * F / 2 + 1, 3 * F - 1)
#define HONEST (4 * F - LIARS)

#ifdef BELIEVE_F_RELAYS
#define ENOUGH F
#else
#define ENOUGH (F + 1)
#endif

/* Every liar vouches for both. */
byte vouchers[2] = LIARS;

/* These are of the honest voucher whose turn it is, for each process. */
byte tenant;
byte honestRelays[2], lyingRelays[2];
bool passedOn[2], counted[2];

inline hear(p) {
	if
	:: tenant == p -> counted[p] = true /* on its own link */
	:: tenant == p -> passedOn[p] = true /* Honest relays hear the voucher. */
#ifdef RELAY_ANYONES_WORD
	:: passedOn[p] = true /* They hear a liar. */
#endif
	:: passedOn[p] && honestRelays[p] < HONEST - 1 -> honestRelays[p]++
	:: lyingRelays[p] < LIARS -> lyingRelays[p]++
	:: honestRelays[p] + lyingRelays[p] >= ENOUGH -> counted[p] = true
	fi
}

inline count(p) {
	vouchers[p] = vouchers[p] + counted[p];
	honestRelays[p] = 0; lyingRelays[p] = 0; passedOn[p] = false; counted[p] = false
}

active proctype seat() {
	byte voucher;
	for (voucher : 1 .. HONEST) {
		select (tenant : 0 .. 1);
		do
		:: atomic { hear(0) }
		:: atomic { hear(1) }
		:: break
		od;
		atomic { count(0); count(1); tenant = 0 }
		assert(vouchers[0] < NEEDED || vouchers[1] < NEEDED)
	}
}
