// Arithmetic modulo p = 2^255-19, and on the curve, in eight lanes of AVX-512 IFMA.
//
// The macros make a machine with one accumulator, Z10 to Z14. Its bounds, for each limb:
//
//   - A value is tight if its limbs are below 2^52. The multiplier reads no more bits, so
//     every factor must be tight. All that these functions take and give is tight.
//   - A product of tight values is loose: below 267 * 2^52, which is under 2^60.1. Column c
//     sums the low halves of the limb products with i+j = c, and twice the high halves of
//     those with i+j = c-1. Each half is below 2^52. Limb c is column c plus 19 times column
//     c+5, and limb 0 has the most halves: 1 + 19 * (4 + 2*5) = 267.
//   - MINUS first adds 1024p, whose limbs lie between 2^61 - 2^15 and 2^61. So it can take
//     away one loose value without a borrow. It never takes away more.
//   - The largest sum is F in double: three loose values and 1024p, under 2^63.
//   - CARRY takes any limbs. It leaves 51 bits, plus at most 19 * 2^13, so tight.

#include "textflag.h"
#include "curve_amd64.h"
#include "transpose_amd64.h"

#define CONSTANTS \
	MOVQ $0x1fffffffffffb400, AX; VPBROADCASTQ AX, Z28; /* limb 0 of 1024p */ \
	MOVQ $0x1ffffffffffffc00, AX; VPBROADCASTQ AX, Z29; /* its other limbs */ \
	MOVQ $0x7ffffffffffff, AX; VPBROADCASTQ AX, Z30; \
	MOVQ $19, AX; VPBROADCASTQ AX, Z31

#define LOAD(OP, m, a, b, c, d, e) OP m, a; OP 64+m, b; OP 128+m, c; OP 192+m, d; OP 256+m, e
#define APPLY(OP, m) OP m, Z10, Z10; OP 64+m, Z11, Z11; OP 128+m, Z12, Z12; OP 192+m, Z13, Z13; OP 256+m, Z14, Z14

#define GET(m) LOAD(VMOVDQU64, m, Z10, Z11, Z12, Z13, Z14)
#define PUT(m) VMOVDQU64 Z10, m; VMOVDQU64 Z11, 64+m; VMOVDQU64 Z12, 128+m; VMOVDQU64 Z13, 192+m; VMOVDQU64 Z14, 256+m
#define PLUS(m) APPLY(VPADDQ, m)
#define MINUS(m) \
	VPADDQ Z28, Z10, Z10; VPADDQ Z29, Z11, Z11; VPADDQ Z29, Z12, Z12; VPADDQ Z29, Z13, Z13; VPADDQ Z29, Z14, Z14; \
	APPLY(VPSUBQ, m)
#define TWICE VPADDQ Z10, Z10, Z10; VPADDQ Z11, Z11, Z11; VPADDQ Z12, Z12, Z12; VPADDQ Z13, Z13, Z13; VPADDQ Z14, Z14, Z14

#define SPLIT(x, carry) VPSRLQ $51, x, carry; VPANDQ Z30, x, x
#define CARRY \
	SPLIT(Z10, Z15); SPLIT(Z11, Z16); SPLIT(Z12, Z17); SPLIT(Z13, Z18); SPLIT(Z14, Z19); \
	VPMADD52LUQ Z31, Z19, Z10; VPADDQ Z15, Z11, Z11; VPADDQ Z16, Z12, Z12; VPADDQ Z17, Z13, Z13; VPADDQ Z18, Z14, Z14

// A product's factors are in Z0 to Z4 and Z5 to Z9, and its columns in Z10 to Z19.
#define LEFT(m) LOAD(VMOVDQU64, m, Z0, Z1, Z2, Z3, Z4)
#define RIGHT(m) LOAD(VMOVDQU64, m, Z5, Z6, Z7, Z8, Z9)
#define CLEAR(a, b, c, d, e) VPXORQ a, a, a; VPXORQ b, b, b; VPXORQ c, c, c; VPXORQ d, d, d; VPXORQ e, e, e
#define CLEAR_COLUMNS CLEAR(Z10, Z11, Z12, Z13, Z14); CLEAR(Z15, Z16, Z17, Z18, Z19)
#define DOUBLE_2_TO_8 \
	VPADDQ Z12, Z12, Z12; VPADDQ Z13, Z13, Z13; VPADDQ Z14, Z14, Z14; VPADDQ Z15, Z15, Z15; \
	VPADDQ Z16, Z16, Z16; VPADDQ Z17, Z17, Z17; VPADDQ Z18, Z18, Z18
#define DOUBLE_COLUMNS VPADDQ Z11, Z11, Z11; DOUBLE_2_TO_8; VPADDQ Z19, Z19, Z19
#define WRAP(high, low) VPMULLQ Z31, high, high; VPADDQ high, low, low
#define FOLD WRAP(Z15, Z10); WRAP(Z16, Z11); WRAP(Z17, Z12); WRAP(Z18, Z13); WRAP(Z19, Z14)

// The high halves weigh 2^52, so they are summed first, one column up, and doubled.
#define ROW(OP, x, a, b, c, d, e) OP Z5, x, a; OP Z6, x, b; OP Z7, x, c; OP Z8, x, d; OP Z9, x, e
#define MULTIPLY \
	CLEAR_COLUMNS; \
	ROW(VPMADD52HUQ, Z0, Z11, Z12, Z13, Z14, Z15); \
	ROW(VPMADD52HUQ, Z1, Z12, Z13, Z14, Z15, Z16); \
	ROW(VPMADD52HUQ, Z2, Z13, Z14, Z15, Z16, Z17); \
	ROW(VPMADD52HUQ, Z3, Z14, Z15, Z16, Z17, Z18); \
	ROW(VPMADD52HUQ, Z4, Z15, Z16, Z17, Z18, Z19); \
	DOUBLE_COLUMNS; \
	ROW(VPMADD52LUQ, Z0, Z10, Z11, Z12, Z13, Z14); \
	ROW(VPMADD52LUQ, Z1, Z11, Z12, Z13, Z14, Z15); \
	ROW(VPMADD52LUQ, Z2, Z12, Z13, Z14, Z15, Z16); \
	ROW(VPMADD52LUQ, Z3, Z13, Z14, Z15, Z16, Z17); \
	ROW(VPMADD52LUQ, Z4, Z14, Z15, Z16, Z17, Z18); \
	FOLD
#define PRODUCT(a, b) LEFT(a); RIGHT(b); MULTIPLY

// SQUARE gives the same limbs as PRODUCT(m, m), taking each cross term once and doubling it.
#define SAME(OP, a, b, c, d, e) OP Z0, Z0, a; OP Z1, Z1, b; OP Z2, Z2, c; OP Z3, Z3, d; OP Z4, Z4, e
#define CROSS(OP, a, b, c, d, e, f, g) \
	OP Z0, Z1, a; OP Z0, Z2, b; OP Z0, Z3, c; OP Z0, Z4, d; OP Z1, Z4, e; \
	OP Z2, Z4, f; OP Z3, Z4, g; OP Z1, Z2, c; OP Z1, Z3, d; OP Z2, Z3, e
#define SQUARE(m) \
	LEFT(m); \
	CLEAR_COLUMNS; \
	CROSS(VPMADD52HUQ, Z12, Z13, Z14, Z15, Z16, Z17, Z18); \
	DOUBLE_2_TO_8; \
	CROSS(VPMADD52LUQ, Z11, Z12, Z13, Z14, Z15, Z16, Z17); \
	SAME(VPMADD52HUQ, Z11, Z13, Z15, Z17, Z19); \
	DOUBLE_COLUMNS; \
	SAME(VPMADD52LUQ, Z10, Z12, Z14, Z16, Z18); \
	FOLD

#define NEXT(loop) ADDQ $320, DI; ADDQ $320, SI; ADDQ $320, DX; DECQ CX; JNZ loop

// func mulIFMA(out, a, b []field8)
TEXT ·mulIFMA(SB), NOSPLIT, $0-72
	MOVQ out_base+0(FP), DI
	MOVQ out_len+8(FP), CX
	MOVQ a_base+24(FP), SI
	MOVQ b_base+48(FP), DX
	CONSTANTS
loop:
	PRODUCT(0(SI), 0(DX)); CARRY; PUT(0(DI))
	NEXT(loop)
	RETURN

// func addIFMA(out, a, b []field8)
TEXT ·addIFMA(SB), NOSPLIT, $0-72
	MOVQ out_base+0(FP), DI
	MOVQ out_len+8(FP), CX
	MOVQ a_base+24(FP), SI
	MOVQ b_base+48(FP), DX
	CONSTANTS
loop:
	GET(0(SI)); PLUS(0(DX)); CARRY; PUT(0(DI))
	NEXT(loop)
	RETURN

// func subIFMA(out, a, b []field8)
TEXT ·subIFMA(SB), NOSPLIT, $0-72
	MOVQ out_base+0(FP), DI
	MOVQ out_len+8(FP), CX
	MOVQ a_base+24(FP), SI
	MOVQ b_base+48(FP), DX
	CONSTANTS
loop:
	GET(0(SI)); MINUS(0(DX)); CARRY; PUT(0(DI))
	NEXT(loop)
	RETURN

// func squareIFMA(out, a []field8, times int)
TEXT ·squareIFMA(SB), NOSPLIT, $0-56
	MOVQ a_base+24(FP), SI
	MOVQ times+48(FP), BX
	CONSTANTS
again:
	MOVQ out_base+0(FP), DI
	MOVQ out_len+8(FP), CX
loop:
	SQUARE(0(SI)); CARRY; PUT(0(DI))
	NEXT(loop)
	MOVQ out_base+0(FP), SI
	DECQ BX
	JNZ  again
	RETURN

// After CARRY the value is below 2p. It is p or more just if adding 19 reaches 2^255,
// and then adding 19 and dropping that bit takes p away.
#define PROBE(x) VPADDQ x, Z15, Z15; VPSRLQ $51, Z15, Z15
#define RIPPLE(x, next) SPLIT(x, Z15); VPADDQ Z15, next, next

// func normalizeIFMA(out, a []field8)
TEXT ·normalizeIFMA(SB), NOSPLIT, $0-48
	MOVQ out_base+0(FP), DI
	MOVQ out_len+8(FP), CX
	MOVQ a_base+24(FP), SI
	CONSTANTS
loop:
	GET(0(SI)); CARRY
	VMOVDQA64   Z31, Z15
	PROBE(Z10); PROBE(Z11); PROBE(Z12); PROBE(Z13); PROBE(Z14)
	VPMADD52LUQ Z31, Z15, Z10
	RIPPLE(Z10, Z11); RIPPLE(Z11, Z12); RIPPLE(Z12, Z13); RIPPLE(Z13, Z14)
	VPANDQ      Z30, Z14, Z14
	PUT(0(DI))
	NEXT(loop)
	RETURN

#define MASKED(OP, m, a, b, c, d, e) OP m, K1, a; OP 64+m, K1, b; OP 128+m, K1, c; OP 192+m, K1, d; OP 256+m, K1, e

// func chooseIFMA(f, other *field8, which uint8)
TEXT ·chooseIFMA(SB), NOSPLIT, $0-17
	MOVQ  f+0(FP), DI
	MOVQ  other+8(FP), SI
	KMOVB which+16(FP), K1
	GET(0(DI)); MASKED(VMOVDQU64, 0(SI), Z10, Z11, Z12, Z13, Z14); PUT(0(DI))
	RETURN

// func addPointsIFMA(p, q *point8, twoD *field8)
TEXT ·addPointsIFMA(SB), 0, $2624-24
	MOVQ p+0(FP), DI
	MOVQ q+8(FP), SI
	MOVQ twoD+16(FP), DX
	CONSTANTS
	TEMPORARIES
	ADD_POINTS
	RETURN

// func doubleIFMA(p *point8, times int)
TEXT ·doubleIFMA(SB), 0, $2624-16
	MOVQ p+0(FP), DI
	MOVQ times+8(FP), CX
	CONSTANTS
	TEMPORARIES
loop:
	DOUBLE
	DECQ CX
	JNZ  loop
	FINISH_DOUBLING
	RETURN

#define ROWS \
	MOVQ 0(SI), AX; MOVQ 8(SI), BX; MOVQ 16(SI), CX; MOVQ 24(SI), DX; \
	MOVQ 32(SI), R8; MOVQ 40(SI), R9; MOVQ 48(SI), R10; MOVQ 56(SI), R11
#define GATHER(at, to) \
	VMOVDQU64 at(AX), Z0; VMOVDQU64 at(BX), Z1; VMOVDQU64 at(CX), Z2; VMOVDQU64 at(DX), Z3; \
	VMOVDQU64 at(R8), Z4; VMOVDQU64 at(R9), Z5; VMOVDQU64 at(R10), Z6; VMOVDQU64 at(R11), Z7; \
	TRANSPOSE; STORE8(8*at(to), 64)
#define SCATTER(at) \
	LOAD8(8*at(DI), 64); TRANSPOSE; \
	VMOVDQU64 Z8, at(AX); VMOVDQU64 Z9, at(BX); VMOVDQU64 Z10, at(CX); VMOVDQU64 Z11, at(DX); \
	VMOVDQU64 Z12, at(R8); VMOVDQU64 Z13, at(R9); VMOVDQU64 Z14, at(R10); VMOVDQU64 Z15, at(R11)

// func gatherIFMA(p *point8, rows *[8]*row)
TEXT ·gatherIFMA(SB), NOSPLIT, $0-16
	MOVQ p+0(FP), DI
	MOVQ rows+8(FP), SI
	ROWS
	GATHER(0, DI); GATHER(64, DI); GATHER(128, DI)
	RETURN

// func scatterIFMA(p *point8, rows *[8]*row)
TEXT ·scatterIFMA(SB), NOSPLIT, $0-16
	MOVQ p+0(FP), DI
	MOVQ rows+8(FP), SI
	ROWS
	SCATTER(0); SCATTER(64); SCATTER(128)
	RETURN

// func addAffineIFMA(p *point8, list *affine, steps *[2]step)
TEXT ·addAffineIFMA(SB), 0, $3648-24
	MOVQ p+0(FP), DI
	MOVQ list+8(FP), SI
	MOVQ steps+16(FP), R9
	FETCH_NEXT
	PLACE(0, AX); PLACE(1, BX); PLACE(2, CX); PLACE(3, DX); PLACE(4, R8); PLACE(6, R10); PLACE(7, R11); PLACE(5, R9)
	LEAQ 2560+63(SP), SI // past the temporaries
	ANDQ $~63, SI
	GATHER(0, SI); GATHER(64, SI)
	CONSTANTS
	TEMPORARIES
	ADD_AFFINE
	RETURN
