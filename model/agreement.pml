/*
 * The voting, timeout and rejoin rules of internal/core/consensus, for five operators.
 * Run it with check.sh. README.md says what it covers and what it leaves out.
 *
 * A signature is never unsaid, and anyone may learn of it at any later time, so
 * there are no messages, only a record of who has signed what. The liar has
 * signed everything, so it just lowers the honest signatures that a quorum needs.
 */

#ifndef QUORUM
#define QUORUM 4
#endif
#ifndef VIEWS
#define VIEWS 3
#endif
#ifndef DEPTH
#define DEPTH 1 /* blocks in a view: 1 or 2 */
#endif
#ifndef WIPES
#define WIPES 0 /* how many times an honest operator may lose its disk */
#endif
#ifndef ROLLBACKS
#define ROLLBACKS 0 /* how many times one may start on its first disk, with nobody to expose it */
#endif
#ifndef REACH
#define REACH 2 /* how many views ahead a timeout may name */
#endif

#define HONEST 4
#define NEEDED (QUORUM - 1)

/*
 * A block is a rank and a side. The two sides fork at the genesis block (rank 0),
 * and every other block has its parent's side. If two final blocks conflict, call
 * the side of the lower one 0. So it is enough to show that no block of side 1 is
 * ever certified at or above the rank of a final block of side 0.
 */
#define RANKS (VIEWS * DEPTH + 1)
#define VIEW_OF(rank) (((rank) - 1) / DEPTH)
#define BLOCK(rank, side) (2 * (rank) + (side))
#define RANK(block) ((block) / 2)
#define SIDE(block) ((block) % 2)
#define SIDE_ONE 10922 /* the set of odd blocks */
/* A pledge to leave all views below this one, naming this rank or a lower one. */
#define PLEDGE(view, rank) (((view) - 1) * RANKS + (rank))

typedef Operator {
	short prepares, commits, pledges; /* sets of what it has signed */
	byte view, high, prepared, timedOut, amnesia; /* its disk */
#ifdef ABSTAIN
	byte abstained; /* the last view that it left to the others to open */
#endif
	byte votesFrom; /* its process votes in no earlier view */
	byte voted, spent /* the first view after its votes, and after those of its earlier processes */
}
Operator op[HONEST];
hidden Operator spare;

short certified, opened; /* the blocks and the pledges that have a quorum */
byte final = RANKS;      /* the lowest rank that is final on side 0 */
byte wipes, rollbacks;
hidden byte i, j, claimed;

#define HAS(set, item) (((set) >> (item)) & 1)
#define QUORATE(set, item) (HAS(op[0].set, item) + HAS(op[1].set, item) + HAS(op[2].set, item) + HAS(op[3].set, item) >= NEEDED)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define IN_VIEW(n, block) (RANK(block) > 0 && VIEW_OF(RANK(block)) == op[n].view)

/* The rules. Each alternative under a flag is a rule removed, and must fail. */

#define TRUSTED(n) (op[n].view >= op[n].amnesia)

#if defined(VOTE_AFTER_TIMEOUT)
#define MAY_VOTE(n) TRUSTED(n)
#elif defined(VOTE_AFTER_LATER_TIMEOUT)
#define MAY_VOTE(n) (TRUSTED(n) && op[n].timedOut != op[n].view + 1)
#else
#define MAY_VOTE(n) (TRUSTED(n) && op[n].view >= op[n].timedOut && op[n].view >= op[n].votesFrom)
#endif

#ifdef TIMEOUT_WITH_AMNESIA
#define MAY_TIME_OUT(n) true
#else
#define MAY_TIME_OUT(n) TRUSTED(n)
#endif

#ifdef TIMEOUT_WITHOUT_CERTIFICATE
#define NAMED(n) 0
#else
#define NAMED(n) RANK(op[n].high)
#endif

/* A view's first block extends an earlier certificate that no pledge of an opening outranks. */
#ifdef IGNORE_OPENING
#define ANCHOR(n, rank, side) true
#else
#define ANCHOR(n, rank, side) ((rank) <= op[n].view * DEPTH && HAS(opened, PLEDGE(op[n].view, rank)) && \
	((rank) == 0 || HAS(certified, BLOCK(rank, side))))
#endif
#define ANCHORED(n, side) (op[n].view == 0 || ANCHOR(n, 0, side) || ANCHOR(n, 1, side) || ANCHOR(n, 2, side) || \
	ANCHOR(n, 3, side) || ANCHOR(n, 4, side))

/* Later blocks extend the last prepare, or a certificate that is at least as high. */
#define ROOT(n) (RANK(op[n].prepared) > RANK(op[n].high) -> op[n].prepared : op[n].high)
#if defined(PREPARE_TWICE)
#define EXTENDS(n, rank, side) ANCHORED(n, side)
#elif defined(PREPARE_ACROSS_CHAINS)
#define EXTENDS(n, rank, side) ((rank) > RANK(ROOT(n)) && ANCHORED(n, side))
#else
#define EXTENDS(n, rank, side) (IN_VIEW(n, ROOT(n)) -> ((rank) > RANK(ROOT(n)) && (side) == SIDE(ROOT(n))) : ANCHORED(n, side))
#endif

/* A process votes once at a rank, so an operator does if no two of its processes vote in one view. */
inline vote(n) {
	assert(op[n].view >= op[n].spent);
	op[n].voted = (rollbacks < ROLLBACKS -> op[n].view + 1 : 0)
}

inline prepare(n, block) {
	vote(n);
	op[n].prepared = block;
	op[n].prepares = op[n].prepares | 1 << (block);
	certified = certified | QUORATE(prepares, op[n].prepared) << (block)
}

/* A commit changes no disk and so prevents nothing. The worst case is to sign every one allowed. */
inline adopt(n, block) {
	op[n].high = block;
	op[n].view = MAX(op[n].view, VIEW_OF(RANK(block)));
	if
	:: MAY_VOTE(n) && IN_VIEW(n, block) && SIDE(block) == 0 && RANK(block) < final ->
		vote(n);
		op[n].commits = op[n].commits | 1 << RANK(block);
		final = (QUORATE(commits, RANK(block)) -> RANK(block) : final)
	:: else
	fi
}

inline timeOut(n, next) {
	op[n].timedOut = next;
	for (i : 1 .. next) {
		for (j : NAMED(n) .. RANKS - 1) {
			op[n].pledges = op[n].pledges | 1 << PLEDGE(i, j);
			opened = opened | QUORATE(pledges, PLEDGE(i, j)) << PLEDGE(i, j)
		}
	}
}

#ifdef ABSTAIN
/* This rule is not in the code: three timeouts open a view if the other two operators are stale and abstain. */
#define PLEDGED(n) HAS(op[n].pledges, PLEDGE(i, j))
#define AGREES(n) (PLEDGED(n) || op[n].abstained >= i)
inline openByAll() {
	for (i : 1 .. VIEWS - 1) {
		for (j : 0 .. RANKS - 1) {
			opened = opened | (AGREES(0) && AGREES(1) && AGREES(2) && AGREES(3) &&
				PLEDGED(0) + PLEDGED(1) + PLEDGED(2) + PLEDGED(3) >= NEEDED - 1) << PLEDGE(i, j)
		}
	}
}
#endif

/* The operator starts with nothing, and hears its peers but one. The liar tells it nothing. */
inline start(n, unheard) {
	op[n].view = 0; op[n].high = 0; op[n].prepared = 0; op[n].timedOut = 0; op[n].amnesia = 0; op[n].votesFrom = 0;
	op[n].spent = MAX(op[n].spent, op[n].voted);
	claimed = 0;
	for (i : 0 .. HONEST - 1) {
		if
		:: i != unheard ->
			op[n].view = MAX(op[n].view, op[i].view);
			op[n].high = (RANK(op[i].high) > RANK(op[n].high) -> op[i].high : op[n].high);
#ifndef IGNORE_PEERS_TIMEOUTS
			claimed = MAX(claimed, op[i].timedOut)
#endif
		:: else
		fi
	}
}

/* It knows that its disk is stale, and hears all four. */
inline rejoin(n) {
	wipes++;
	start(n, n);
#ifndef VOTE_WITH_AMNESIA
	op[n].amnesia = MAX(op[n].view, claimed) + REACH
#endif
}

/* It takes the start for a plain restart, and hears only three. */
inline rollBack(n, unheard) {
	rollbacks++;
	start(n, unheard);
#ifndef VOTE_AT_ONCE
	op[n].votesFrom = MAX(op[n].view, claimed) + 1
#endif
}

/*
 * tidy checks safety. Then it merges states that no rule can tell apart: it forgets
 * who signed what has a quorum, forgets promises about views already left, and
 * sorts the operators.
 */
#define SIGNED(n) (op[n].prepares << 16 | op[n].pledges)
#define KEPT(n) (op[n].commits << 16 | op[n].high << 12 | op[n].prepared << 8 | op[n].amnesia << 4 | op[n].timedOut << 2 | op[n].view)
inline copy(to, from) {
	to.prepares = from.prepares; to.commits = from.commits; to.pledges = from.pledges; to.view = from.view;
	to.high = from.high; to.prepared = from.prepared; to.timedOut = from.timedOut; to.amnesia = from.amnesia;
#ifdef ABSTAIN
	to.abstained = from.abstained;
#endif
	to.votesFrom = from.votesFrom; to.voted = from.voted; to.spent = from.spent
}
inline tidy() {
	assert((certified & SIDE_ONE) >> BLOCK(final, 0) == 0);
#ifdef ABSTAIN
	openByAll();
#endif
	for (i : 0 .. HONEST - 1) {
		op[i].prepares = op[i].prepares & ~certified;
		op[i].pledges = op[i].pledges & ~opened;
		op[i].commits = op[i].commits & ((1 << final) - 1);
		op[i].prepared = (IN_VIEW(i, op[i].prepared) && RANK(op[i].prepared) > RANK(op[i].high) -> op[i].prepared : 0);
		op[i].timedOut = (op[i].timedOut > op[i].view -> op[i].timedOut : 0);
		op[i].amnesia = (op[i].amnesia > op[i].view -> op[i].amnesia : 0);
		op[i].votesFrom = (op[i].votesFrom > op[i].view -> op[i].votesFrom : 0);
		op[i].spent = (op[i].spent > op[i].view -> op[i].spent : 0);
		op[i].voted = (rollbacks < ROLLBACKS -> op[i].voted : 0);
		j = i;
		do
		:: j > 0 && (SIGNED(j) < SIGNED(j - 1) || SIGNED(j) == SIGNED(j - 1) && KEPT(j) < KEPT(j - 1)) ->
			copy(spare, op[j]); copy(op[j], op[j - 1]); copy(op[j - 1], spare);
			j--
		:: else -> break
		od
	}
	skip
}

#define PREPARE(step, side) \
	:: d_step { (step) <= DEPTH && MAY_VOTE(n) && EXTENDS(n, op[n].view * DEPTH + (step), side) -> \
		prepare(n, BLOCK(op[n].view * DEPTH + (step), side)); tidy() }
#define ADOPT(block) \
	:: d_step { HAS(certified, block) && RANK(block) > RANK(op[n].high) -> adopt(n, block); tidy() }
/* An opening carries a certificate, which is adopted first. */
#define ENTER(next) \
	:: d_step { (next) < VIEWS && (next) > op[n].view && HAS(opened, PLEDGE(next, RANK(op[n].high))) -> \
		op[n].view = next; tidy() }
#define TIMEOUT(next) \
	:: d_step { (next) < VIEWS && (next) > op[n].view && (next) <= op[n].view + REACH && (next) >= op[n].timedOut && \
		MAY_TIME_OUT(n) -> timeOut(n, next); tidy() }
#define ROLL_BACK(unheard) \
	:: d_step { rollbacks < ROLLBACKS -> rollBack(n, unheard); tidy() }

/* Whenever they like, and whatever the leaders propose. */
active [HONEST] proctype operator() {
#define n _pid
end:
	do
	PREPARE(1, 0) PREPARE(1, 1) PREPARE(2, 0) PREPARE(2, 1)
	ADOPT(2) ADOPT(3) ADOPT(4) ADOPT(5) ADOPT(6) ADOPT(7) ADOPT(8) ADOPT(9) ADOPT(10) ADOPT(11) ADOPT(12) ADOPT(13)
	ENTER(1) ENTER(2)
	TIMEOUT(1) TIMEOUT(2)
#ifdef ABSTAIN
	:: d_step { !TRUSTED(n) && op[n].view + 1 < VIEWS -> op[n].abstained = MAX(op[n].abstained, op[n].view + 1); tidy() }
#endif
#if ROLLBACKS
	ROLL_BACK(0) ROLL_BACK(1) ROLL_BACK(2) ROLL_BACK(3)
#endif
	:: d_step { wipes < WIPES -> rejoin(n); tidy() }
	od
}
