// The machine of arithmetic_amd64.s for processors with only AVX2. It takes the eight lanes as two
// halves of four. The limbs and their bounds are the same, and the accumulator is Y0 to Y4.
//
// The multiplier reads 32 bits, so a tight limb is split as low + 2^26 high, each below 2^26.
// A product is three convolutions of five parts (Karatsuba), in which what wraps round counts 19 times:
//
//   - L of the low parts and H of the high ones. Limb 0 has the most terms, 1 + 4*19, so each limb is
//     below 77 * 2^52. Limb 4 has five.
//   - S of the sums of the parts. Those are below 2^27, so 19 times one still fits the multiplier.
//     M = S - L - H has the mixed terms, so it is not negative, and is below 154 * 2^52.
//
// The product is L + 2^26 M + 2^52 H. So limb i keeps L and the low 25 bits of M, and passes
// U = 2H + M/2^25 up. Limb 0 takes 19 times the last U, which is below 10 * 2^52 + 2^31. It is the
// largest, below (77 + 1 + 190) * 2^52, which is under 2^60.1: loose.

#include "textflag.h"
#include "curve_amd64.h"

#define FOUR(name, a, b, c, d) \
	DATA name+0(SB)/8, $a; DATA name+8(SB)/8, $b; DATA name+16(SB)/8, $c; DATA name+24(SB)/8, $d; \
	GLOBL name(SB), RODATA|NOPTR, $32
#define ALL(name, x) FOUR(name, x, x, x, x)

ALL(firstOf1024p<>, 0x1fffffffffffb400)
ALL(restOf1024p<>, 0x1ffffffffffffc00)
ALL(firstOf2p<>, 0xfffffffffffda)
ALL(restOf2p<>, 0xffffffffffffe)
ALL(low26<>, 0x3ffffff)
ALL(low51<>, 0x7ffffffffffff)
ALL(nineteen<>, 19)
FOUR(toSign<>, 63, 62, 61, 60)

// A product's own temporaries follow those of the formulas. BX is aligned to 64, and each limb has room for two.
#define LOWS 2560(BX)
#define HIGHS 2592(BX)
#define LEFT_SUMS 2880(BX)
#define RIGHT_SUMS 2912(BX)
#define BEGIN TEMPORARIES; CONSTANTS
#define CONSTANTS VMOVDQU low26<>(SB), Y13; VMOVDQU low51<>(SB), Y14; VMOVDQU nineteen<>(SB), Y15

#define APPLY(OP, m) OP m, Y0, Y0; OP 64+m, Y1, Y1; OP 128+m, Y2, Y2; OP 192+m, Y3, Y3; OP 256+m, Y4, Y4
#define GET(m) VMOVDQU m, Y0; VMOVDQU 64+m, Y1; VMOVDQU 128+m, Y2; VMOVDQU 192+m, Y3; VMOVDQU 256+m, Y4
#define PUT(m) VMOVDQU Y0, m; VMOVDQU Y1, 64+m; VMOVDQU Y2, 128+m; VMOVDQU Y3, 192+m; VMOVDQU Y4, 256+m
#define PLUS(m) APPLY(VPADDQ, m)
#define MINUS(m) \
	VMOVDQU restOf1024p<>(SB), Y5; VPADDQ firstOf1024p<>(SB), Y0, Y0; \
	VPADDQ Y5, Y1, Y1; VPADDQ Y5, Y2, Y2; VPADDQ Y5, Y3, Y3; VPADDQ Y5, Y4, Y4; \
	APPLY(VPSUBQ, m)
#define TWICE VPADDQ Y0, Y0, Y0; VPADDQ Y1, Y1, Y1; VPADDQ Y2, Y2, Y2; VPADDQ Y3, Y3, Y3; VPADDQ Y4, Y4, Y4

#define TIMES_19(x) VPMULUDQ Y15, x, x
#define SPLIT(x, carry) VPSRLQ $51, x, carry; VPAND Y14, x, x
#define CARRY \
	SPLIT(Y4, Y9); SPLIT(Y0, Y5); SPLIT(Y1, Y6); SPLIT(Y2, Y7); SPLIT(Y3, Y8); TIMES_19(Y9); \
	VPADDQ Y5, Y1, Y1; VPADDQ Y6, Y2, Y2; VPADDQ Y7, Y3, Y3; VPADDQ Y8, Y4, Y4; VPADDQ Y9, Y0, Y0

// These put a part of limb m in x. They must come in this order, since the first two make the sum.
#define LOW(m, sum, x) VPAND m, Y13, x; VMOVDQU x, sum
#define HIGH(m, sum, x) VMOVDQU m, x; VPSRLQ $26, x, x; VPADDQ sum, x, Y11; VMOVDQU Y11, sum
#define BOTH(m, sum, x) VMOVDQU sum, x
#define RIGHT(PART, m) \
	PART(m, RIGHT_SUMS, Y5); PART(64+m, 64+RIGHT_SUMS, Y6); PART(128+m, 128+RIGHT_SUMS, Y7); \
	PART(192+m, 192+RIGHT_SUMS, Y8); PART(256+m, 256+RIGHT_SUMS, Y9)

// A row multiplies Y10 by five parts.
#define TERM(x, y, limb) VPMULUDQ x, y, Y11; VPADDQ Y11, limb, limb
#define FIRST_ROW(x) VPMULUDQ Y5, x, Y0; VPMULUDQ Y6, Y10, Y1; VPMULUDQ Y7, Y10, Y2; VPMULUDQ Y8, Y10, Y3; VPMULUDQ Y9, Y10, Y4
#define ROW(wraps, b, c, d, e) TIMES_19(wraps); TERM(b, Y10, Y1); TERM(c, Y10, Y2); TERM(d, Y10, Y3); TERM(e, Y10, Y4); TERM(wraps, Y10, Y0)
#define CONVOLVE(PART, a, b) \
	RIGHT(PART, b); \
	PART(a, LEFT_SUMS, Y10); FIRST_ROW(Y10); \
	PART(64+a, 64+LEFT_SUMS, Y10); ROW(Y9, Y5, Y6, Y7, Y8); \
	PART(128+a, 128+LEFT_SUMS, Y10); ROW(Y8, Y9, Y5, Y6, Y7); \
	PART(192+a, 192+LEFT_SUMS, Y10); ROW(Y7, Y8, Y9, Y5, Y6); \
	PART(256+a, 256+LEFT_SUMS, Y10); ROW(Y6, Y7, Y8, Y9, Y5)

// CONVOLVE_SELF gives the same limbs as CONVOLVE(PART, m, m). Y10 is twice a part.
#define CONVOLVE_SELF(PART, m) \
	RIGHT(PART, m); VPMULUDQ Y15, Y9, Y12; \
	VPADDQ Y5, Y5, Y10; FIRST_ROW(Y5); VPMULUDQ Y15, Y8, Y5; \
	VPADDQ Y6, Y6, Y10; TERM(Y6, Y6, Y2); TERM(Y10, Y7, Y3); TERM(Y10, Y8, Y4); TERM(Y10, Y12, Y0); \
	VPADDQ Y7, Y7, Y10; TERM(Y7, Y7, Y4); TERM(Y10, Y5, Y0); TERM(Y10, Y12, Y1); \
	VPADDQ Y8, Y8, Y10; TERM(Y8, Y5, Y1); TERM(Y10, Y12, Y2); \
	TERM(Y9, Y12, Y3)

// COMBINE takes S in the accumulator. The last U is too long for the multiplier.
#define PASS(x, high, up) VPSRLQ $25, x, up; VPADDQ high, up, up; VPADDQ high, up, up; VPSLLQ $26, x, x; VPAND Y14, x, x
#define COMBINE \
	APPLY(VPSUBQ, LOWS); APPLY(VPSUBQ, HIGHS); \
	PASS(Y4, 256+HIGHS, Y9); PASS(Y0, HIGHS, Y5); PASS(Y1, 64+HIGHS, Y6); PASS(Y2, 128+HIGHS, Y7); PASS(Y3, 192+HIGHS, Y8); \
	PLUS(LOWS); \
	VPADDQ Y5, Y1, Y1; VPADDQ Y6, Y2, Y2; VPADDQ Y7, Y3, Y3; VPADDQ Y8, Y4, Y4; \
	VPADDQ Y9, Y0, Y0; VPSLLQ $4, Y9, Y10; VPADDQ Y9, Y9, Y9; VPADDQ Y10, Y9, Y9; VPADDQ Y9, Y0, Y0
#define PRODUCT(a, b) CONVOLVE(LOW, a, b); PUT(LOWS); CONVOLVE(HIGH, a, b); PUT(HIGHS); CONVOLVE(BOTH, a, b); COMBINE
#define SQUARE(m) CONVOLVE_SELF(LOW, m); PUT(LOWS); CONVOLVE_SELF(HIGH, m); PUT(HIGHS); CONVOLVE_SELF(BOTH, m); COMBINE

// CHOOSE takes other's lanes by the low four bits of AX, which it first moves to the sign bits of Y12.
#define EITHER(m, other) VMOVDQU m, Y5; VBLENDVPD Y12, other, Y5, Y5; VMOVDQU Y5, m
#define CHOOSE(m, other) \
	VMOVQ AX, X12; VPBROADCASTQ X12, Y12; VPSLLVQ toSign<>(SB), Y12, Y12; \
	EITHER(m, other); EITHER(64+m, 64+other); EITHER(128+m, 128+other); EITHER(192+m, 192+other); EITHER(256+m, 256+other)

// HALVES and NEXT make a loop over the halves of CX values. R8 is the step, which is 32 and 288 in turn.
#define HALVES ADDQ CX, CX; MOVQ $32, R8
#define NEXT(loop) ADDQ R8, DI; ADDQ R8, SI; ADDQ R8, DX; XORQ $256, R8; DECQ CX; JNZ loop

// func mulAVX2(out, a, b []field8)
TEXT ·mulAVX2(SB), 0, $3584-72
	MOVQ out_base+0(FP), DI
	MOVQ out_len+8(FP), CX
	MOVQ a_base+24(FP), SI
	MOVQ b_base+48(FP), DX
	BEGIN; HALVES
loop:
	PRODUCT(0(SI), 0(DX)); CARRY; PUT(0(DI))
	NEXT(loop)
	RETURN

// func addAVX2(out, a, b []field8)
TEXT ·addAVX2(SB), NOSPLIT, $0-72
	MOVQ out_base+0(FP), DI
	MOVQ out_len+8(FP), CX
	MOVQ a_base+24(FP), SI
	MOVQ b_base+48(FP), DX
	CONSTANTS; HALVES
loop:
	GET(0(SI)); PLUS(0(DX)); CARRY; PUT(0(DI))
	NEXT(loop)
	RETURN

// func subAVX2(out, a, b []field8)
TEXT ·subAVX2(SB), NOSPLIT, $0-72
	MOVQ out_base+0(FP), DI
	MOVQ out_len+8(FP), CX
	MOVQ a_base+24(FP), SI
	MOVQ b_base+48(FP), DX
	CONSTANTS; HALVES
loop:
	GET(0(SI)); MINUS(0(DX)); CARRY; PUT(0(DI))
	NEXT(loop)
	RETURN

// func squareAVX2(out, a []field8, times int)
TEXT ·squareAVX2(SB), 0, $3584-56
	MOVQ a_base+24(FP), SI
	MOVQ times+48(FP), R9
	BEGIN
again:
	MOVQ out_base+0(FP), DI
	MOVQ out_len+8(FP), CX
	HALVES
loop:
	SQUARE(0(SI)); CARRY; PUT(0(DI))
	NEXT(loop)
	MOVQ out_base+0(FP), SI
	DECQ R9
	JNZ  again
	RETURN

#define PROBE(x) VPADDQ x, Y5, Y5; VPSRLQ $51, Y5, Y5
#define RIPPLE(x, next) SPLIT(x, Y5); VPADDQ Y5, next, next

// func normalizeAVX2(out, a []field8)
TEXT ·normalizeAVX2(SB), NOSPLIT, $0-48
	MOVQ out_base+0(FP), DI
	MOVQ out_len+8(FP), CX
	MOVQ a_base+24(FP), SI
	CONSTANTS; HALVES
loop:
	GET(0(SI)); CARRY
	VMOVDQA Y15, Y5
	PROBE(Y0); PROBE(Y1); PROBE(Y2); PROBE(Y3); PROBE(Y4)
	TERM(Y15, Y5, Y0)
	RIPPLE(Y0, Y1); RIPPLE(Y1, Y2); RIPPLE(Y2, Y3); RIPPLE(Y3, Y4)
	VPAND   Y14, Y4, Y4
	PUT(0(DI))
	NEXT(loop)
	RETURN

// func chooseAVX2(f, other *field8, which uint8)
TEXT ·chooseAVX2(SB), NOSPLIT, $0-17
	MOVQ    f+0(FP), DI
	MOVQ    other+8(FP), SI
	MOVBQZX which+16(FP), AX
	CHOOSE(0(DI), 0(SI))
	SHRQ    $4, AX
	CHOOSE(32(DI), 32(SI))
	RETURN

// func addPointsAVX2(p, q *point8, twoD *field8)
TEXT ·addPointsAVX2(SB), 0, $3584-24
	MOVQ p+0(FP), DI
	MOVQ q+8(FP), SI
	MOVQ twoD+16(FP), DX
	MOVQ $1, CX
	BEGIN; HALVES
loop:
	ADD_POINTS
	NEXT(loop)
	RETURN

// func doubleAVX2(p *point8, times int)
TEXT ·doubleAVX2(SB), 0, $3584-16
	MOVQ p+0(FP), DI
	MOVQ $1, CX
	BEGIN; HALVES
half:
	MOVQ times+8(FP), R9
loop:
	DOUBLE
	DECQ R9
	JNZ  loop
	FINISH_DOUBLING
	NEXT(half)
	RETURN

// These move two words of the four rows in AX, BX, CX and DX.
#define GATHER_TO(at, to) \
	VMOVDQU at(AX), X0; VINSERTI128 $1, at(CX), Y0, Y0; VMOVDQU at(BX), X1; VINSERTI128 $1, at(DX), Y1, Y1; \
	VPUNPCKLQDQ Y1, Y0, Y2; VPUNPCKHQDQ Y1, Y0, Y3; VMOVDQU Y2, 8*at(to); VMOVDQU Y3, 64+8*at(to)
#define GATHER(at) GATHER_TO(at, DI)
#define SCATTER(at) \
	VMOVDQU 8*at(DI), Y0; VMOVDQU 64+8*at(DI), Y1; VPUNPCKLQDQ Y1, Y0, Y2; VPUNPCKHQDQ Y1, Y0, Y3; \
	VMOVDQU X2, at(AX); VMOVDQU X3, at(BX); VEXTRACTI128 $1, Y2, at(CX); VEXTRACTI128 $1, Y3, at(DX)
#define HALF(MOVE) \
	MOVQ 0(SI), AX; MOVQ 8(SI), BX; MOVQ 16(SI), CX; MOVQ 24(SI), DX; \
	MOVE(0); MOVE(16); MOVE(32); MOVE(48); MOVE(64); MOVE(80); MOVE(96); MOVE(112); MOVE(128); MOVE(144); \
	ADDQ $32, DI; ADDQ $32, SI

// func gatherAVX2(p *point8, rows *[8]*row)
TEXT ·gatherAVX2(SB), NOSPLIT, $0-16
	MOVQ p+0(FP), DI
	MOVQ rows+8(FP), SI
	HALF(GATHER); HALF(GATHER)
	RETURN

// func scatterAVX2(p *point8, rows *[8]*row)
TEXT ·scatterAVX2(SB), NOSPLIT, $0-16
	MOVQ p+0(FP), DI
	MOVQ rows+8(FP), SI
	HALF(SCATTER); HALF(SCATTER)
	RETURN

// These make a limb of the negative, in the lanes of Y12 whose sign bits are set.
#define SWAP(at) \
	VMOVDQU at(SI), Y0; VMOVDQU 320+at(SI), Y1; VBLENDVPD Y12, Y1, Y0, Y2; VBLENDVPD Y12, Y0, Y1, Y3; \
	VMOVDQU Y2, at(SI); VMOVDQU Y3, 320+at(SI)
#define NEGATE(twoP, at) VMOVDQU 640+at(SI), Y0; VPSUBQ Y0, twoP, Y1; VBLENDVPD Y12, Y1, Y0, Y0; VMOVDQU Y0, 640+at(SI)

// func addAffinesAVX2(from, trail *point8, list *affine, steps []step)
TEXT ·addAffinesAVX2(SB), 0, $4288-48
	MOVQ from+0(FP), DI
	MOVQ trail+8(FP), R12
	MOVQ list+16(FP), R13
	MOVQ steps_base+24(FP), R9
	MOVQ steps_len+32(FP), R14
	CONSTANTS
loop:
	FETCH_AHEAD
	MOVQ $2, R8
half:
	LEAQ      3200+63(SP), SI // past the temporaries
	ANDQ      $~63, SI
	PLACE(0, AX); PLACE(1, BX); PLACE(2, CX); PLACE(3, DX)
	GATHER_TO(0, SI); GATHER_TO(16, SI); GATHER_TO(32, SI); GATHER_TO(48, SI)
	GATHER_TO(64, SI); GATHER_TO(80, SI); GATHER_TO(96, SI); GATHER_TO(112, SI)
	VPMOVZXWQ (R9), Y12
	VPSLLQ    $63, Y12, Y12
	VMOVDQU   firstOf2p<>(SB), Y4
	VMOVDQU   restOf2p<>(SB), Y5
	SWAP(0); SWAP(64); SWAP(128); SWAP(192); SWAP(256)
	NEGATE(Y4, 0); NEGATE(Y5, 64); NEGATE(Y5, 128); NEGATE(Y5, 192); NEGATE(Y5, 256)
	TEMPORARIES
	ADD_AFFINE
	ADDQ      $32, DI
	ADDQ      $32, R12
	ADDQ      $8, R9
	DECQ      R8
	JNZ       half
	LEAQ      -64(R12), DI
	ADDQ      $(1536-64), R12
	DECQ      R14
	JNZ       loop
	RETURN
