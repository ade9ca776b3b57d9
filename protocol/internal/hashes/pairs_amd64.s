// SHA-256 of two inputs at once, with the SHA extensions. Each round waits for the one before,
// so a second input costs little. The states are in X1, X2 and X7, X8, and the words after each.

#include "textflag.h"

#define ROUNDS(abef, cdgh, w, at) \
	MOVOU at(DX), X0; PADDL w, X0; SHA256RNDS2 X0, abef, cdgh; PSHUFD $0x0e, X0, X0; SHA256RNDS2 X0, cdgh, abef

// FIRST takes four words from each block, and LATER makes the next four from the last sixteen.
#define FIRST(v, w, at) \
	MOVOU at(SI), v; PSHUFB X14, v; MOVOU at(DI), w; PSHUFB X14, w; ROUNDS(X1, X2, v, at); ROUNDS(X7, X8, w, at)
#define NEXT(w0, w1, w2, w3) SHA256MSG1 w1, w0; MOVO w3, X13; PALIGNR $4, w2, X13; PADDL X13, w0; SHA256MSG2 w3, w0
#define LATER(v0, v1, v2, v3, w0, w1, w2, w3, at) \
	NEXT(v0, v1, v2, v3); NEXT(w0, w1, w2, w3); ROUNDS(X1, X2, v0, at); ROUNDS(X7, X8, w0, at)
#define SIXTEEN(at) \
	LATER(X3, X4, X5, X6, X9, X10, X11, X12, at); \
	LATER(X4, X5, X6, X3, X10, X11, X12, X9, (at+16)); \
	LATER(X5, X6, X3, X4, X11, X12, X9, X10, (at+32)); \
	LATER(X6, X3, X4, X5, X12, X9, X10, X11, (at+48))

#define ADD(at, x) MOVOU at(SP), X0; PADDL X0, x
#define OUTPUT(abef, cdgh, at) \
	MOVO cdgh, X0; PUNPCKHQDQ abef, X0; PSHUFB X14, X0; MOVOU X0, at(AX); \
	PUNPCKLQDQ abef, cdgh; PSHUFB X14, cdgh; MOVOU cdgh, (at+16)(AX)

// The first state as the instructions take it, and shuffles that reverse each word and all sixteen bytes.
DATA table<>+0(SB)/8, $0x510e527f9b05688c
DATA table<>+8(SB)/8, $0x6a09e667bb67ae85
DATA table<>+16(SB)/8, $0x1f83d9ab5be0cd19
DATA table<>+24(SB)/8, $0x3c6ef372a54ff53a
DATA table<>+32(SB)/8, $0x0405060700010203
DATA table<>+40(SB)/8, $0x0c0d0e0f08090a0b
DATA table<>+48(SB)/8, $0x08090a0b0c0d0e0f
DATA table<>+56(SB)/8, $0x0001020304050607
GLOBL table<>(SB), RODATA|NOPTR, $64

// func sumPair(sums *[2][32]byte, a, b *[laneBytes]byte, blocks int, constants *[64]uint32)
TEXT ·sumPair(SB), NOSPLIT, $64-40
	MOVQ  sums+0(FP), AX
	MOVQ  a+8(FP), SI
	MOVQ  b+16(FP), DI
	MOVQ  blocks+24(FP), CX
	MOVQ  constants+32(FP), DX
	MOVOU table<>+0(SB), X1; MOVO X1, X7
	MOVOU table<>+16(SB), X2; MOVO X2, X8
	MOVOU table<>+32(SB), X14
block:
	MOVOU X1, 0(SP); MOVOU X2, 16(SP); MOVOU X7, 32(SP); MOVOU X8, 48(SP)
	FIRST(X3, X9, 0); FIRST(X4, X10, 16); FIRST(X5, X11, 32); FIRST(X6, X12, 48)
	SIXTEEN(64); SIXTEEN(128); SIXTEEN(192)
	ADD(0, X1); ADD(16, X2); ADD(32, X7); ADD(48, X8)
	ADDQ  $64, SI
	ADDQ  $64, DI
	DECQ  CX
	JNZ   block
	MOVOU table<>+48(SB), X14
	OUTPUT(X1, X2, 0); OUTPUT(X7, X8, 32)
	RET

// func extendedFeatures() uint32
TEXT ·extendedFeatures(SB), NOSPLIT, $0-4
	MOVL $7, AX
	XORL CX, CX
	CPUID
	MOVL BX, ret+0(FP)
	RET
