/*
 * The rules of internal/core/consensus/seam.go, for five operators of whom one is a liar.
 * Run it with check.sh. README.md says what it covers and what it leaves out.
 *
 * agreement.pml shows that a view certifies one chain. Here that is one block, which is
 * named by its view, from 1. Block 0 is the genesis block.
 */

#ifndef VIEWS
#define VIEWS 3
#endif
#ifndef WIPES
#define WIPES 0
#endif

#define HONEST 4
#define NEEDED 3 /* honest signatures in a quorum */
#define ONE_MORE(count) count = (count < NEEDED -> count + 1 : count)
#define AT(view, block) ((view) * (VIEWS + 1) + (block))

typedef Block {
	bool certified;
	byte height;
	byte chain;  /* the set of itself and its ancestors */
	byte seam;   /* the seam that it is or echoes, or 0 */
	byte commits /* as what a commit in its view names: itself, or the seam that it echoes */
}
Block block[VIEWS + 1];

typedef Operator {
	byte view, high;
	byte committed;  /* the last block that it committed in this view */
	bool wiped;      /* it signs nothing more for the old committee */
	byte greeted;    /* the height of its certificate when its last exchange ended */
	bool succeeded;  /* it has moved to the new committee */
	bool remembers;  /* its disk has its vote in the new committee's first view */
	bool voted       /* whatever its disk says */
}
Operator op[HONEST];

byte pledged[AT(VIEWS + 1, 0)];   /* how many have left all views below this, naming this block or a lower one */
byte committed[AT(VIEWS + 1, 0)]; /* how many have committed this block in this view */
byte final, handover, wipes;
hidden byte i, j;

inline certify(view, parent, isSeam) {
	block[view].certified = true;
	block[view].height = block[parent].height + 1;
	block[view].chain = block[parent].chain | 1 << (view);
	block[view].seam = (isSeam -> view : 0);
	block[view].commits = view;
#ifndef ORDER_PAST_SEAM
	if
	:: block[parent].seam -> block[view].seam = block[parent].seam; block[view].commits = block[parent].seam
	:: else
	fi
#endif
}

/* The property of the old committee: all that it makes final leads to its one handover. */
inline commit(n, named) {
	j = AT(op[n].view, named);
	op[n].committed = named;
	ONE_MORE(committed[j]);
	if
	:: committed[j] >= NEEDED ->
		final = final | 1 << (named);
		handover = (handover == 0 && block[named].seam == named -> named : handover);
		assert(handover == 0 || (final & ~block[handover].chain) == 0)
	:: else
	fi
}

inline timeOut(n) {
	op[n].view++;
	op[n].committed = 0;
	for (j : op[n].high .. VIEWS) {
		ONE_MORE(pledged[AT(op[n].view, j)])
	}
	skip
}

/* The operator starts on an empty disk. The liar and two honest peers, all but deaf, answer for the old committee. */
inline rejoin(n, deaf) {
	wipes++;
	op[n].wiped = true; op[n].succeeded = false; op[n].remembers = false; op[n].high = 0;
	for (i : 0 .. HONEST - 1) {
		op[n].high = (i != n && i != deaf && op[i].high > op[n].high -> op[i].high : op[n].high)
	}
	op[n].greeted = block[op[n].high].height
}

#define OLD(n) (!op[n].succeeded && !op[n].wiped)
#define OLD_PEERS(n, deaf) (op[0].succeeded + op[1].succeeded + op[2].succeeded + op[3].succeeded == op[n].succeeded + op[deaf].succeeded)

#if defined(NEVER_ASK_AGAIN)
#define ASKS_AGAIN(n) false
#elif defined(ASK_ONLY_PAST_SEAM)
#define ASKS_AGAIN(n) (op[n].greeted > block[handover].height)
#else
#define ASKS_AGAIN(n) (op[n].greeted >= block[handover].height)
#endif

#ifdef COMMIT_WITHOUT_ECHO
#define MAY_COMMIT(n) (op[n].high == op[n].view || block[op[n].high].seam)
#else
#define MAY_COMMIT(n) (op[n].high == op[n].view)
#endif

/* Any leader gets any block certified that an opening allows. */
#define OPENS(view, parent) ((parent) < (view) && (view) <= VIEWS && !block[view].certified && \
	((parent) == 0 || block[parent].certified) && ((view) == 1 || pledged[AT(view, parent)] >= NEEDED))
#define CERTIFY(view, parent) \
	:: d_step { OPENS(view, parent) -> certify(view, parent, false) } \
	:: d_step { OPENS(view, parent) -> certify(view, parent, true) }
#define ADOPT(b) \
	:: d_step { (b) <= VIEWS && OLD(n) && block[b].certified && (b) > op[n].high && (b) <= op[n].view -> op[n].high = b }
#define REJOIN(deaf) \
	:: d_step { wipes < WIPES && (deaf) != n && OLD_PEERS(n, deaf) -> rejoin(n, deaf) }

active [HONEST] proctype operator() {
#define n _pid
	op[n].view = 1;
end:
	do
	ADOPT(1) ADOPT(2) ADOPT(3)
	:: d_step { OLD(n) && op[n].committed != block[op[n].high].commits && MAY_COMMIT(n) -> commit(n, block[op[n].high].commits) }
	:: d_step { OLD(n) && op[n].view < VIEWS -> timeOut(n) }
#if WIPES > 0
	REJOIN(0) REJOIN(1) REJOIN(2) REJOIN(3)
	/* The new committee's answers show what the operator has signed for it. */
	:: d_step { handover && !op[n].succeeded -> op[n].succeeded = true; op[n].remembers = op[n].voted && ASKS_AGAIN(n) }
	/* The property of the new committee: nobody votes twice in its first view. */
	:: d_step { op[n].succeeded && !op[n].remembers -> assert(!op[n].voted); op[n].voted = true; op[n].remembers = true }
#endif
	od
}

active proctype leaders() {
end:
	do
	CERTIFY(1, 0) CERTIFY(2, 0) CERTIFY(2, 1) CERTIFY(3, 0) CERTIFY(3, 1) CERTIFY(3, 2)
	od
}
