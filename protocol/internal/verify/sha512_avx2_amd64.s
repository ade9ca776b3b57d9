// The compression function of sha512_amd64.s in four lanes, for processors with only AVX2. The working
// variables are in Y0 to Y7, and the next sixteen words of the schedule on the stack, from BX.

#include "textflag.h"

#define SHIFTED(SHIFT, x, by) SHIFT $(by), x, Y9; VPXOR Y9, Y8, Y8
#define ROTATED(x, by) SHIFTED(VPSRLQ, x, by); SHIFTED(VPSLLQ, x, 64-by)

// These set Y8 to x rotated by r, x rotated by s, and x shifted or rotated by t, combined by XOR.
#define SMALL_SIGMA(x, r, s, t) VPSRLQ $t, x, Y8; ROTATED(x, r); ROTATED(x, s)
#define SIGMA(x, r, s, t) SMALL_SIGMA(x, r, s, t); SHIFTED(VPSLLQ, x, 64-t)

#define WORD_AT(t) (32*((t)&15))(BX)

// ROUND leaves the new e in d and the new a in h, so the names move on by one.
#define ROUND(a, b, c, d, e, f, g, h, t) \
	VPBROADCASTQ (8*(t))(DX), Y10; VPADDQ WORD_AT(t), Y10, Y10; VPADDQ Y10, h, h; \
	VPXOR f, g, Y10; VPAND e, Y10, Y10; VPXOR g, Y10, Y10; VPADDQ Y10, h, h; \
	SIGMA(e, 14, 18, 41); VPADDQ Y8, h, h; \
	VPADDQ h, d, d; \
	VPXOR a, b, Y10; VPXOR b, c, Y11; VPAND Y11, Y10, Y10; VPXOR b, Y10, Y10; VPADDQ Y10, h, h; \
	SIGMA(a, 28, 34, 39); VPADDQ Y8, h, h

#define EIGHT_ROUNDS(t) \
	ROUND(Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y7, t); ROUND(Y7, Y0, Y1, Y2, Y3, Y4, Y5, Y6, t+1); \
	ROUND(Y6, Y7, Y0, Y1, Y2, Y3, Y4, Y5, t+2); ROUND(Y5, Y6, Y7, Y0, Y1, Y2, Y3, Y4, t+3); \
	ROUND(Y4, Y5, Y6, Y7, Y0, Y1, Y2, Y3, t+4); ROUND(Y3, Y4, Y5, Y6, Y7, Y0, Y1, Y2, t+5); \
	ROUND(Y2, Y3, Y4, Y5, Y6, Y7, Y0, Y1, t+6); ROUND(Y1, Y2, Y3, Y4, Y5, Y6, Y7, Y0, t+7)

// SCHEDULE turns word t into word t+16.
#define SCHEDULE(t) \
	VMOVDQA WORD_AT(t+1), Y10; SMALL_SIGMA(Y10, 1, 8, 7); VPADDQ WORD_AT(t), Y8, Y11; VPADDQ WORD_AT(t+9), Y11, Y11; \
	VMOVDQA WORD_AT(t+14), Y10; SMALL_SIGMA(Y10, 19, 61, 6); VPADDQ Y8, Y11, Y11; VMOVDQA Y11, WORD_AT(t)
#define SCHEDULE_FOUR(t) SCHEDULE(t); SCHEDULE(t+1); SCHEDULE(t+2); SCHEDULE(t+3)

// TWO_WORDS reads big-endian words t and t+1 of each block.
#define TWO_WORDS(t) \
	VMOVDQU (8*t)(SI), X0; VINSERTI128 $1, (256+8*t)(SI), Y0, Y0; VMOVDQU (128+8*t)(SI), X1; VINSERTI128 $1, (384+8*t)(SI), Y1, Y1; \
	VPSHUFB Y15, Y0, Y0; VPSHUFB Y15, Y1, Y1; \
	VPUNPCKLQDQ Y1, Y0, Y2; VMOVDQA Y2, WORD_AT(t); VPUNPCKHQDQ Y1, Y0, Y2; VMOVDQA Y2, WORD_AT(t+1)

#define UPDATE(x, at) VPAND Y15, x, x; VPADDQ at(DI), x, x; VMOVDQU x, at(DI)

DATA swap<>+0(SB)/8, $0x0001020304050607
DATA swap<>+8(SB)/8, $0x08090a0b0c0d0e0f
GLOBL swap<>(SB), RODATA|NOPTR, $16

DATA laneBits<>+0(SB)/8, $1
DATA laneBits<>+8(SB)/8, $2
DATA laneBits<>+16(SB)/8, $4
DATA laneBits<>+24(SB)/8, $8
GLOBL laneBits<>(SB), RODATA|NOPTR, $32

// func compressAVX2(state *uint64, blocks *[4][128]byte, constants *[80]uint64, active uint8)
TEXT ·compressAVX2(SB), 0, $544-25
	MOVQ state+0(FP), DI
	MOVQ blocks+8(FP), SI
	MOVQ constants+16(FP), DX
	LEAQ 31(SP), BX
	ANDQ $-32, BX
	VBROADCASTI128 swap<>(SB), Y15
	TWO_WORDS(0); TWO_WORDS(2); TWO_WORDS(4); TWO_WORDS(6); TWO_WORDS(8); TWO_WORDS(10); TWO_WORDS(12); TWO_WORDS(14)
	VMOVDQU 0(DI), Y0; VMOVDQU 64(DI), Y1; VMOVDQU 128(DI), Y2; VMOVDQU 192(DI), Y3
	VMOVDQU 256(DI), Y4; VMOVDQU 320(DI), Y5; VMOVDQU 384(DI), Y6; VMOVDQU 448(DI), Y7
	MOVQ $5, CX
loop:
	EIGHT_ROUNDS(0); EIGHT_ROUNDS(8)
	DECQ CX
	JZ   done
	SCHEDULE_FOUR(0); SCHEDULE_FOUR(4); SCHEDULE_FOUR(8); SCHEDULE_FOUR(12)
	ADDQ $128, DX
	JMP  loop
done:
	MOVBQZX active+24(FP), AX
	VMOVQ   AX, X15
	VPBROADCASTQ X15, Y15
	VPAND    laneBits<>(SB), Y15, Y15
	VPCMPEQQ laneBits<>(SB), Y15, Y15
	UPDATE(Y0, 0); UPDATE(Y1, 64); UPDATE(Y2, 128); UPDATE(Y3, 192)
	UPDATE(Y4, 256); UPDATE(Y5, 320); UPDATE(Y6, 384); UPDATE(Y7, 448)
	VZEROUPPER
	RET
