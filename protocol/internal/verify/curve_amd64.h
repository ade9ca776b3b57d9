// The formulas of the curve, for either machine. arithmetic_amd64.s argues their bounds.

#define RETURN VZEROUPPER; RET

// The points p and q, and the temporaries, which have the names that RFC 8032 gives them.
#define PX 0(DI)
#define PY 320(DI)
#define PZ 640(DI)
#define PT 960(DI)
#define QX 0(SI)
#define QY 320(SI)
#define QZ 640(SI)
#define QT 960(SI)
#define A 0(BX)
#define B 320(BX)
#define C 640(BX)
#define D 960(BX)
#define E 1280(BX)
#define F 1600(BX)
#define G 1920(BX)
#define H 2240(BX)
#define TEMPORARIES MOVQ SP, BX; ADDQ $63, BX; ANDQ $~63, BX

// FINISH_SUM takes A, B and C loose, and D up to twice that. It puts the sum at a register, and TIDY is what X, Y and Z
// go through. Here and below, the steps are ordered so that none needs the one just before it, where that can be helped.
#define FINISH_SUM(to, TIDY) \
	GET(D); MINUS(C); CARRY; PUT(F); \
	GET(D); PLUS(C); CARRY; PUT(G); \
	GET(B); MINUS(A); CARRY; PUT(E); \
	GET(B); PLUS(A); CARRY; PUT(H); \
	PRODUCT(F, G); TIDY; PUT(640(to)); \
	PRODUCT(E, F); TIDY; PUT(0(to)); \
	PRODUCT(G, H); TIDY; PUT(320(to)); \
	PRODUCT(E, H); CARRY; PUT(960(to))

// ADD_POINTS finds 2d at DX.
#define ADD_POINTS \
	PRODUCT(QT, 0(DX)); CARRY; PUT(C); \
	GET(PY); MINUS(PX); CARRY; PUT(E); \
	GET(QY); MINUS(QX); CARRY; PUT(F); \
	GET(PY); PLUS(PX); CARRY; PUT(G); \
	GET(QY); PLUS(QX); CARRY; PUT(H); \
	PRODUCT(PZ, QZ); TWICE; PUT(D); \
	PRODUCT(PT, C); PUT(C); \
	PRODUCT(E, F); PUT(A); \
	PRODUCT(G, H); PUT(B); \
	FINISH_SUM(DI, CARRY)

// PLACE points a register at the affine that one lane of the step at R9 names, in the list at R13.
// FETCH_AHEAD has the cache fetch those of the second step after it.
#define PLACE(lane, r) MOVWLZX 2*lane(R9), r; SHRL $1, r; SHLL $7, r; ADDQ R13, r
#define FETCH(lane) PLACE((16+lane), AX); PREFETCHT0 0(AX); PREFETCHT0 64(AX)
#define FETCH_AHEAD FETCH(0); FETCH(1); FETCH(2); FETCH(3); FETCH(4); FETCH(5); FETCH(6); FETCH(7)

// ADD_AFFINE finds the lanes' affines turned into three fields from SI on, and puts the sum at R12.
// X, Y and Z are no factors, so it takes them loose and leaves them so.
#define AS_IT_IS NOP
#define Y_MINUS_X 0(SI)
#define Y_PLUS_X 320(SI)
#define XY2D 640(SI)
#define ADD_AFFINE \
	GET(PY); MINUS(PX); CARRY; PUT(E); \
	GET(PY); PLUS(PX); CARRY; PUT(G); \
	GET(PZ); TWICE; PUT(D); \
	PRODUCT(PT, XY2D); PUT(C); \
	PRODUCT(E, Y_MINUS_X); PUT(A); \
	PRODUCT(G, Y_PLUS_X); PUT(B); \
	FINISH_SUM(R12, AS_IT_IS)

#define DOUBLE \
	SQUARE(PY); PUT(B); \
	SQUARE(PX); PUT(A); \
	GET(PX); PLUS(PY); CARRY; PUT(D); \
	SQUARE(PZ); TWICE; PUT(C); \
	SQUARE(D); PUT(D); \
	GET(A); MINUS(B); CARRY; PUT(G); \
	GET(A); PLUS(B); CARRY; PUT(H); \
	GET(A); MINUS(B); PLUS(C); CARRY; PUT(F); \
	GET(A); PLUS(B); MINUS(D); CARRY; PUT(E); \
	PRODUCT(G, H); CARRY; PUT(PY); \
	PRODUCT(E, F); CARRY; PUT(PX); \
	PRODUCT(F, G); CARRY; PUT(PZ)

// Doubling reads no T, so only the last round needs one.
#define FINISH_DOUBLING PRODUCT(E, H); CARRY; PUT(PT)
