/*
 * One honest peer's leases of a seat that two processes claim, as in
 * internal/core/consensus/lease.go. It must vouch for only one in each view.
 */

#ifndef VIEWS
#define VIEWS 4
#endif

/* A timeout reaches at most this far past its view: n in the code. */
#define REACH 2

#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* These are on its disk. */
byte view, timedOut, amnesia;
/* A restart forgets these. */
byte from = 1, tenant, tenantFrom;
/* The process that it has ever vouched for in each view, or 0. */
byte vouched[VIEWS + 1];

#define REACHED MAX(view, timedOut)

inline claim(process) {
#ifndef VOUCH_IN_REACHED_VIEWS
	tenantFrom = (tenant != 0 && tenant != process -> REACHED + 1 : tenantFrom);
#endif
	tenant = process
}

/* The peers' answers can only raise from. */
inline restart() {
	tenant = 0; tenantFrom = 0;
#if defined(FORGET_OWN_TIMEOUT)
	from = MAX(view, amnesia) + 1
#elif defined(VOUCH_WITH_AMNESIA)
	from = REACHED + 1
#else
	from = MAX(REACHED, amnesia) + 1
#endif
}

active proctype peer() {
	byte v;
	do
	:: d_step { view < VIEWS -> view++ }
	:: d_step { REACHED < VIEWS && REACHED < view + REACH -> timedOut = REACHED + 1 }
	:: d_step { claim(1) }
	:: d_step { claim(2) }
	:: d_step { restart() }
	:: d_step { timedOut = 0; amnesia = view + REACH; restart() } /* It loses its disk, and peers show it the view. */
	:: atomic { tenant != 0 ->
		for (v : MAX(from, tenantFrom) .. REACHED) {
			assert(vouched[v] == 0 || vouched[v] == tenant);
			vouched[v] = tenant
		}
		v = 0
	}
	od
}
