// SHA-512's compression function in eight lanes. The working variables are in Z0 to Z7,
// and the next sixteen words of the schedule in Z16 to Z31.

#include "textflag.h"
#include "transpose_amd64.h"

// Truth tables for VPTERNLOGQ.
#define XOR3 $0x96
#define CHOICE $0xca
#define MAJORITY $0xe8

// SIGMA sets Z8 to x rotated by r, x rotated by s, and x moved by t, combined by XOR.
#define SIGMA(x, r, s, MOVE, t) VPRORQ $r, x, Z8; VPRORQ $s, x, Z9; MOVE $t, x, Z10; VPTERNLOGQ XOR3, Z10, Z9, Z8
#define LOGIC(table, x, y, z) VMOVDQA64 x, Z8; VPTERNLOGQ table, z, y, Z8

// ROUND leaves the new e in d and the new a in h, so the names move on by one.
#define ROUND(a, b, c, d, e, f, g, h, w, at) \
	VPADDQ.BCST at(DX), w, Z8; VPADDQ Z8, h, h; \
	LOGIC(CHOICE, e, f, g); VPADDQ Z8, h, h; \
	SIGMA(e, 14, 18, VPRORQ, 41); VPADDQ Z8, h, h; \
	VPADDQ h, d, d; \
	LOGIC(MAJORITY, a, b, c); VPADDQ Z8, h, h; \
	SIGMA(a, 28, 34, VPRORQ, 39); VPADDQ Z8, h, h

// SCHEDULE turns word t into word t+16, given words t+1, t+9 and t+14.
#define SCHEDULE(w, w1, w9, w14) \
	SIGMA(w1, 1, 8, VPSRLQ, 7); VPADDQ Z8, w, w; VPADDQ w9, w, w; \
	SIGMA(w14, 19, 61, VPSRLQ, 6); VPADDQ Z8, w, w

// WORDS reads eight big-endian words of each block.
#define WORDS(m, a, b, c, d, e, f, g, h) \
	LOAD8(m, 128); TRANSPOSE; VBROADCASTI32X4 swap<>(SB), Z0; \
	VPSHUFB Z0, Z8, a; VPSHUFB Z0, Z9, b; VPSHUFB Z0, Z10, c; VPSHUFB Z0, Z11, d; \
	VPSHUFB Z0, Z12, e; VPSHUFB Z0, Z13, f; VPSHUFB Z0, Z14, g; VPSHUFB Z0, Z15, h

#define UPDATE(x, at) VMOVDQU64 at(DI), Z8; VPADDQ x, Z8, K1, Z8; VMOVDQU64 Z8, at(DI)

DATA swap<>+0(SB)/8, $0x0001020304050607
DATA swap<>+8(SB)/8, $0x08090a0b0c0d0e0f
GLOBL swap<>(SB), RODATA|NOPTR, $16

// func compress(state *[8][8]uint64, blocks *[8][128]byte, constants *[80]uint64, active uint8)
TEXT ·compress(SB), NOSPLIT, $0-25
	MOVQ  state+0(FP), DI
	MOVQ  blocks+8(FP), SI
	MOVQ  constants+16(FP), DX
	KMOVB active+24(FP), K1
	WORDS(0(SI), Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z23)
	WORDS(64(SI), Z24, Z25, Z26, Z27, Z28, Z29, Z30, Z31)
	LOAD8(0(DI), 64)
	MOVQ  $5, CX
loop:
	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z16, 0)
	ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z17, 8)
	ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z18, 16)
	ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z19, 24)
	ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z20, 32)
	ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z21, 40)
	ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z22, 48)
	ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z23, 56)
	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z24, 64)
	ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z25, 72)
	ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z26, 80)
	ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z27, 88)
	ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z28, 96)
	ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z29, 104)
	ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z30, 112)
	ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z31, 120)
	DECQ CX
	JZ   done
	SCHEDULE(Z16, Z17, Z25, Z30); SCHEDULE(Z17, Z18, Z26, Z31); SCHEDULE(Z18, Z19, Z27, Z16); SCHEDULE(Z19, Z20, Z28, Z17)
	SCHEDULE(Z20, Z21, Z29, Z18); SCHEDULE(Z21, Z22, Z30, Z19); SCHEDULE(Z22, Z23, Z31, Z20); SCHEDULE(Z23, Z24, Z16, Z21)
	SCHEDULE(Z24, Z25, Z17, Z22); SCHEDULE(Z25, Z26, Z18, Z23); SCHEDULE(Z26, Z27, Z19, Z24); SCHEDULE(Z27, Z28, Z20, Z25)
	SCHEDULE(Z28, Z29, Z21, Z26); SCHEDULE(Z29, Z30, Z22, Z27); SCHEDULE(Z30, Z31, Z23, Z28); SCHEDULE(Z31, Z16, Z24, Z29)
	ADDQ $128, DX
	JMP  loop
done:
	UPDATE(Z0, 0); UPDATE(Z1, 64); UPDATE(Z2, 128); UPDATE(Z3, 192)
	UPDATE(Z4, 256); UPDATE(Z5, 320); UPDATE(Z6, 384); UPDATE(Z7, 448)
	VZEROUPPER
	RET
