// Arithmetic modulo p = 2^255-19, and on the curve, in eight lanes of AVX-512 IFMA.
//
// The macros make a machine with one accumulator, Z10 to Z14. Its bounds, for each limb:
//
//   - A value is tight if its limbs are below 2^52. The multiplier reads no more bits, so
//     every factor must be tight. All that these functions take and give is tight, but for a trail.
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

// A chain of squarings is most of a decoding, and has limbs of its own, which weigh 2^(52i). Then the high halves need
// no doubling, and a carry needs no mask, since the multiplier ignores what is past 52 bits. Limb 4 is below 2^47 + 2^12.
//
//   - Column c+5 counts 608 times in column c. In units of 2^52, column 5 is below 6.07 and the higher ones are less.
//     So no limb reaches 3700 * 2^52 before the carry, and 64 bits hold 4096 * 2^52.
//   - Column 9 is below 2^42 + 2^9, so the multiplier holds 608 times that. It leaves column 4 below 9 * 2^52.
//
// The factor is in Z0 to Z4, and twice its limb 4 in Z5. Columns 5 to 9 are in Z10 to Z13 and Z19, and the first four turn
// into columns 0 to 3. Those that hold cross terms are doubled, so they start at half their weight.
#define LOW VPMADD52LUQ
#define HIGH VPMADD52HUQ
#define LONG_SQUARE(m) \
	LEFT(m); VPADDQ Z4, Z4, Z5; \
	CLEAR(Z10, Z11, Z12, Z13, Z14); VPXORQ Z19, Z19, Z19; \
	HIGH Z1, Z3, Z10; HIGH Z2, Z3, Z11; LOW Z3, Z5, Z12; LOW Z4, Z4, Z13; LOW Z2, Z3, Z10; HIGH Z0, Z3, Z14; \
	VPADDQ Z11, Z11, Z11; HIGH Z3, Z3, Z12; HIGH Z3, Z5, Z13; HIGH Z4, Z4, Z19; VPADDQ Z10, Z10, Z10; HIGH Z1, Z2, Z14; \
	LOW Z3, Z3, Z11; HIGH Z2, Z5, Z12; HIGH Z2, Z2, Z10; VPMULLQ Z26, Z13, Z13; LOW Z1, Z3, Z14; \
	HIGH Z1, Z5, Z11; HIGH Z0, Z5, Z10; VPMULLQ Z26, Z12, Z12; HIGH Z0, Z2, Z13; VPADDQ Z14, Z14, Z14; \
	LOW Z2, Z5, Z11; LOW Z1, Z5, Z10; LOW Z0, Z5, Z14; HIGH Z0, Z1, Z12; LOW Z0, Z3, Z13; \
	VPMULLQ Z26, Z11, Z11; VPMULLQ Z27, Z10, Z10; LOW Z2, Z2, Z14; LOW Z0, Z2, Z12; LOW Z1, Z2, Z13; \
	LOW Z0, Z1, Z11; LOW Z0, Z0, Z10; LOW Z27, Z19, Z14; VPADDQ Z12, Z12, Z12; VPADDQ Z13, Z13, Z13; \
	VPADDQ Z11, Z11, Z11; LOW Z1, Z1, Z12; HIGH Z1, Z1, Z13; HIGH Z0, Z0, Z11

// LONG_CARRY stores what was SET_ASIDE. Each of its steps waits for the last, so it runs beside the next square.
#define SET_ASIDE VMOVDQA64 Z10, Z20; VMOVDQA64 Z11, Z21; VMOVDQA64 Z12, Z22; VMOVDQA64 Z13, Z23; VMOVDQA64 Z14, Z24
#define LONG_STEP(x, next) VPSRLQ $52, x, Z15; VPADDQ Z15, next, next
#define LONG_CARRY(m) \
	VPSRLQ $47, Z24, Z15; VPANDQ Z25, Z24, Z24; LOW Z31, Z15, Z20; \
	LONG_STEP(Z20, Z21); LONG_STEP(Z21, Z22); LONG_STEP(Z22, Z23); LONG_STEP(Z23, Z24); \
	VMOVDQU64 Z20, m; VMOVDQU64 Z21, 64+m; VMOVDQU64 Z22, 128+m; VMOVDQU64 Z23, 192+m; VMOVDQU64 Z24, 256+m

// LENGTHEN hands the low i bits of limb i down. SHORTEN leaves the limb loose.
#define LENGTHEN(i, below, x) VPSLLQ $(64-i), x, Z15; VPSRLQ $12, Z15, Z15; VPADDQ Z15, below, below; VPSRLQ $i, x, x
#define SHORTEN(i, x) VPSLLQ $12, x, x; VPSRLQ $(12-i), x, x

// func squareIFMA(out, a []field8, times int)
TEXT ·squareIFMA(SB), NOSPLIT, $0-56
	MOVQ   a_base+24(FP), SI
	MOVQ   times+48(FP), BX
	CONSTANTS
	VPSRLQ $4, Z30, Z25
	VPSLLQ $4, Z31, Z26 // 304
	VPSLLQ $5, Z31, Z27 // 608
	MOVQ   out_base+0(FP), DI
	MOVQ   out_len+8(FP), CX
lengthen:
	GET(0(SI)); LENGTHEN(1, Z10, Z11); LENGTHEN(2, Z11, Z12); LENGTHEN(3, Z12, Z13); LENGTHEN(4, Z13, Z14)
	SET_ASIDE; LONG_CARRY(0(DI))
	NEXT(lengthen)
again:
	MOVQ   out_base+0(FP), DI
	MOVQ   out_len+8(FP), CX
	LONG_SQUARE(0(DI))
	JMP    next
loop:
	LONG_SQUARE(0(DI)); LONG_CARRY(-320(DI))
next:
	SET_ASIDE
	ADDQ   $320, DI
	DECQ   CX
	JNZ    loop
	LONG_CARRY(-320(DI))
	DECQ   BX
	JNZ    again
	MOVQ   out_base+0(FP), DI
	MOVQ   out_len+8(FP), CX
shorten:
	GET(0(DI)); SHORTEN(0, Z10); SHORTEN(1, Z11); SHORTEN(2, Z12); SHORTEN(3, Z13); SHORTEN(4, Z14)
	CARRY; PUT(0(DI))
	NEXT(shorten)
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

#define LINES(at) \
	VMOVDQU64 at(AX), Z0; VMOVDQU64 at(BX), Z1; VMOVDQU64 at(CX), Z2; VMOVDQU64 at(DX), Z3; \
	VMOVDQU64 at(R8), Z4; VMOVDQU64 at(R10), Z5; VMOVDQU64 at(R11), Z6; VMOVDQU64 at(SI), Z7; \
	TRANSPOSE

// These make a limb of the negative, in the lanes of K1.
#define SWAP(a, b, at) VPBLENDMQ b, a, K1, Z0; VPBLENDMQ a, b, K1, Z1; VMOVDQU64 Z0, at(SI); VMOVDQU64 Z1, 320+at(SI)
#define NEGATE(x, twoP, at) VPSUBQ x, twoP, K1, x; VMOVDQU64 x, 640+at(SI)

// func addAffinesIFMA(from, trail *point8, list *affine, steps []step)
TEXT ·addAffinesIFMA(SB), 0, $3584-48
	MOVQ   from+0(FP), DI
	MOVQ   trail+8(FP), R12
	MOVQ   list+16(FP), R13
	MOVQ   steps_base+24(FP), R9
	MOVQ   steps_len+32(FP), R14
	CONSTANTS
	VPSRLQ $9, Z28, Z26 // 2p
	VPSRLQ $9, Z29, Z27
loop:
	FETCH_AHEAD
	VPMOVZXWQ (R9), Z0
	VPSLLQ    $63, Z0, Z0
	VPMOVQ2M  Z0, K1
	PLACE(0, AX); PLACE(1, BX); PLACE(2, CX); PLACE(3, DX); PLACE(4, R8); PLACE(5, R10); PLACE(6, R11); PLACE(7, SI)
	LINES(0)
	VMOVDQA64 Z8, Z16; VMOVDQA64 Z9, Z17; VMOVDQA64 Z10, Z18; VMOVDQA64 Z11, Z19
	VMOVDQA64 Z12, Z20; VMOVDQA64 Z13, Z21; VMOVDQA64 Z14, Z22; VMOVDQA64 Z15, Z23
	LINES(64)
	TEMPORARIES
	LEAQ 2560(BX), SI
	SWAP(Z16, Z21, 0); SWAP(Z17, Z22, 64); SWAP(Z18, Z23, 128); SWAP(Z19, Z8, 192); SWAP(Z20, Z9, 256)
	NEGATE(Z10, Z26, 0); NEGATE(Z11, Z27, 64); NEGATE(Z12, Z27, 128); NEGATE(Z13, Z27, 192); NEGATE(Z14, Z27, 256)
	ADD_AFFINE
	MOVQ R12, DI
	ADDQ $1536, R12
	ADDQ $16, R9
	DECQ R14
	JNZ  loop
	RETURN
