// SHA-256's compression function in sixteen lanes. The working variables are in Z0 to Z7,
// and the next sixteen words of the schedule in Z16 to Z31.

#include "textflag.h"

// Truth tables for VPTERNLOGD.
#define XOR3 $0x96
#define CHOICE $0xca
#define MAJORITY $0xe8

// MIX adds to sum the XOR of x rotated by r, x rotated by s, and x moved by t.
#define MIX(x, r, s, MOVE, t, sum) \
	VPRORD $r, x, Z8; VPRORD $s, x, Z9; MOVE $t, x, Z10; VPTERNLOGD XOR3, Z10, Z9, Z8; VPADDD Z8, sum, sum
#define LOGIC(table, x, y, z, sum) VMOVDQA32 x, Z8; VPTERNLOGD table, z, y, Z8; VPADDD Z8, sum, sum

// ROUND leaves the new e in d and the new a in h, so the names move on by one.
#define ROUND(a, b, c, d, e, f, g, h, w, at) \
	VPADDD.BCST at(DX), w, Z8; VPADDD Z8, h, h; LOGIC(CHOICE, e, f, g, h); MIX(e, 6, 11, VPRORD, 25, h); \
	VPADDD h, d, d; LOGIC(MAJORITY, a, b, c, h); MIX(a, 2, 13, VPRORD, 22, h)

#define ROUNDS(w0, w1, w2, w3, w4, w5, w6, w7) \
	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, w0, 0); \
	ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, w1, 4); \
	ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, w2, 8); \
	ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, w3, 12); \
	ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, w4, 16); \
	ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, w5, 20); \
	ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, w6, 24); \
	ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, w7, 28); \
	ADDQ $32, DX

// NEXT turns word t into word t+16, given words t+1, t+9 and t+14.
#define NEXT(w, w1, w9, w14) MIX(w1, 7, 18, VPSRLD, 3, w); VPADDD w9, w, w; MIX(w14, 17, 19, VPSRLD, 10, w)

// BLOCK reads a lane's big-endian words. The other three are the steps of a transposition.
#define BLOCK(lane, w) MOVQ 8*lane(SI), AX; VMOVDQU32 (AX), w; VPSHUFB Z0, w, w
#define ONES(a, b, low, high) VPUNPCKLDQ b, a, low; VPUNPCKHDQ b, a, high
#define TWOS(a, b, low, high) VPUNPCKLQDQ b, a, low; VPUNPCKHQDQ b, a, high
#define FOURS(a, b, even, odd) VSHUFI32X4 $0x88, b, a, even; VSHUFI32X4 $0xdd, b, a, odd

#define UPDATE(x, at) VPADDD at(DI), x, x; VMOVDQU32 x, at(DI)

DATA swap<>+0(SB)/8, $0x0405060700010203
DATA swap<>+8(SB)/8, $0x0c0d0e0f08090a0b
GLOBL swap<>(SB), RODATA|NOPTR, $16

// func compress(state *[8][16]uint32, blocks *[16]*[64]byte, constants *[64]uint32)
TEXT ·compress(SB), NOSPLIT, $0-24
	MOVQ state+0(FP), DI
	MOVQ blocks+8(FP), SI
	MOVQ constants+16(FP), DX
	VBROADCASTI32X4 swap<>(SB), Z0
	BLOCK(0, Z16); BLOCK(1, Z17); BLOCK(2, Z18); BLOCK(3, Z19); BLOCK(4, Z20); BLOCK(5, Z21); BLOCK(6, Z22); BLOCK(7, Z23)
	BLOCK(8, Z24); BLOCK(9, Z25); BLOCK(10, Z26); BLOCK(11, Z27); BLOCK(12, Z28); BLOCK(13, Z29); BLOCK(14, Z30); BLOCK(15, Z31)
	ONES(Z16, Z17, Z0, Z1); ONES(Z18, Z19, Z2, Z3); ONES(Z20, Z21, Z4, Z5); ONES(Z22, Z23, Z6, Z7)
	ONES(Z24, Z25, Z8, Z9); ONES(Z26, Z27, Z10, Z11); ONES(Z28, Z29, Z12, Z13); ONES(Z30, Z31, Z14, Z15)
	TWOS(Z0, Z2, Z16, Z17); TWOS(Z1, Z3, Z18, Z19); TWOS(Z4, Z6, Z20, Z21); TWOS(Z5, Z7, Z22, Z23)
	TWOS(Z8, Z10, Z24, Z25); TWOS(Z9, Z11, Z26, Z27); TWOS(Z12, Z14, Z28, Z29); TWOS(Z13, Z15, Z30, Z31)
	FOURS(Z16, Z20, Z0, Z4); FOURS(Z17, Z21, Z1, Z5); FOURS(Z18, Z22, Z2, Z6); FOURS(Z19, Z23, Z3, Z7)
	FOURS(Z24, Z28, Z8, Z12); FOURS(Z25, Z29, Z9, Z13); FOURS(Z26, Z30, Z10, Z14); FOURS(Z27, Z31, Z11, Z15)
	FOURS(Z0, Z8, Z16, Z24); FOURS(Z1, Z9, Z17, Z25); FOURS(Z2, Z10, Z18, Z26); FOURS(Z3, Z11, Z19, Z27)
	FOURS(Z4, Z12, Z20, Z28); FOURS(Z5, Z13, Z21, Z29); FOURS(Z6, Z14, Z22, Z30); FOURS(Z7, Z15, Z23, Z31)
	VMOVDQU32 0(DI), Z0; VMOVDQU32 64(DI), Z1; VMOVDQU32 128(DI), Z2; VMOVDQU32 192(DI), Z3
	VMOVDQU32 256(DI), Z4; VMOVDQU32 320(DI), Z5; VMOVDQU32 384(DI), Z6; VMOVDQU32 448(DI), Z7
	MOVQ $4, CX
loop:
	ROUNDS(Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z23)
	ROUNDS(Z24, Z25, Z26, Z27, Z28, Z29, Z30, Z31)
	DECQ CX
	JZ   done
	NEXT(Z16, Z17, Z25, Z30); NEXT(Z17, Z18, Z26, Z31); NEXT(Z18, Z19, Z27, Z16); NEXT(Z19, Z20, Z28, Z17)
	NEXT(Z20, Z21, Z29, Z18); NEXT(Z21, Z22, Z30, Z19); NEXT(Z22, Z23, Z31, Z20); NEXT(Z23, Z24, Z16, Z21)
	NEXT(Z24, Z25, Z17, Z22); NEXT(Z25, Z26, Z18, Z23); NEXT(Z26, Z27, Z19, Z24); NEXT(Z27, Z28, Z20, Z25)
	NEXT(Z28, Z29, Z21, Z26); NEXT(Z29, Z30, Z22, Z27); NEXT(Z30, Z31, Z23, Z28); NEXT(Z31, Z16, Z24, Z29)
	JMP  loop
done:
	UPDATE(Z0, 0); UPDATE(Z1, 64); UPDATE(Z2, 128); UPDATE(Z3, 192)
	UPDATE(Z4, 256); UPDATE(Z5, 320); UPDATE(Z6, 384); UPDATE(Z7, 448)
	VZEROUPPER
	RET
