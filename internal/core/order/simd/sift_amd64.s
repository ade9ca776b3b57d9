#include "go_asm.h"
#include "textflag.h"

// Both sifts keep: R12 passed, DI live, CX the words done and DX all of them, R11 the words with a
// column left, R8 picks and R9 their end, BX the next pick and SI the rows of its lane.
// Vectors 0 to 4 are the digits of the count, 10 to 14 those that it starts from, and 5 what is left.
#define SIFT_START \
	MOVQ passed+0(FP), R12 \
	MOVQ rows+8(FP), SI    \
	MOVQ picks+16(FP), R8  \
	MOVQ lanes+24(FP), R9  \
	ADDQ R8, R9            \
	MOVQ live+32(FP), DI   \
	MOVQ sheets+40(FP), DX \
	SHLQ $3, DX            \
	MOVQ most+48(FP), BX   \
	NOTL BX                \
	XORL CX, CX            \
	XORL R11, R11

#define DIGIT(place, into) \
	BTL          $place, BX \
	SBBL         AX, AX     \
	VMOVQ        AX, X6     \
	VPBROADCASTD X6, into

#define LANE_ROWS (64*const_Grades)

#define PICK(move, lane, into) \
	MOVBLZX lane(BX), AX \
	SHLL    $6, AX       \
	move    (lane*LANE_ROWS)(SI)(AX*1), into

#define PICKED(lanes) \
	ADDQ $lanes, BX \
	ADDQ $(lanes*LANE_ROWS), SI

// Adds a and b to digit, and leaves the carry in a.
#define ADD512(digit, a, b) \
	VPTERNLOGD $0x96, b, a, digit \
	VPTERNLOGD $0xb2, b, digit, a

// func siftAVX512(passed *[8]Bits, rows *Bits, picks *uint8, lanes int, live *Bits, sheets, most int) uint64
TEXT ·siftAVX512(SB), NOSPLIT, $0-64
	SIFT_START
	DIGIT(0, Z10)
	DIGIT(1, Z11)
	DIGIT(2, Z12)
	DIGIT(3, Z13)
	DIGIT(4, Z14)

sheet:
	MOVQ      R8, BX
	VMOVDQU64 (DI)(CX*8), Z5
	PICK(VMOVDQU64, 0, Z6)
	PICKED(1)
	VPANDD    Z6, Z10, Z7
	VPXORD    Z6, Z10, Z0
	VPANDD    Z7, Z11, Z6
	VPXORD    Z7, Z11, Z1
	VMOVDQA64 Z12, Z2
	VMOVDQA64 Z13, Z3
	VMOVDQA64 Z14, Z4
	JMP       carry

lanes:
	PICK(VMOVDQU64, 0, Z6)
	PICK(VMOVDQU64, 1, Z7)
	PICK(VMOVDQU64, 2, Z8)
	PICK(VMOVDQU64, 3, Z9)
	PICKED(4)
	ADD512(Z0, Z6, Z7)
	ADD512(Z0, Z8, Z9)
	ADD512(Z1, Z6, Z8)

carry:
	VPANDD     Z6, Z2, Z7
	VPXORD     Z6, Z2, Z2
	VPANDD     Z7, Z3, Z6
	VPXORD     Z7, Z3, Z3
	VPTERNLOGD $0x70, Z6, Z4, Z5 // Z5 &^= Z4 & Z6
	VPXORD     Z6, Z4, Z4
	CMPQ       BX, R9
	JB         lanes

	VMOVDQU64 Z5, (R12)(CX*8)
	VPTESTMQ  Z5, Z5, K1
	KMOVW     K1, AX
	SHLQ      CX, AX
	ORQ       AX, R11
	ADDQ      $8, CX
	CMPQ      CX, DX
	JB        sheet

	VZEROUPPER
	MOVQ R11, ret+56(FP)
	RET

#define ADD256(digit, a, b) \
	VPXOR b, a, Y15         \
	VPAND b, a, a           \
	VPAND Y15, digit, b     \
	VPXOR Y15, digit, digit \
	VPOR  b, a, a

// func siftAVX2(passed *[8]Bits, rows *Bits, picks *uint8, lanes int, live *Bits, sheets, most int) uint64
TEXT ·siftAVX2(SB), NOSPLIT, $0-64
	SIFT_START
	DIGIT(0, Y10)
	DIGIT(1, Y11)
	DIGIT(2, Y12)
	DIGIT(3, Y13)
	DIGIT(4, Y14)

sheet:
	LEAQ 32(SI), R10

half:
	MOVQ    R8, BX
	VMOVDQU (DI)(CX*8), Y5
	PICK(VMOVDQU, 0, Y6)
	PICKED(1)
	VPAND   Y6, Y10, Y7
	VPXOR   Y6, Y10, Y0
	VPAND   Y7, Y11, Y6
	VPXOR   Y7, Y11, Y1
	VMOVDQA Y12, Y2
	VMOVDQA Y13, Y3
	VMOVDQA Y14, Y4
	JMP     carry

lanes:
	PICK(VMOVDQU, 0, Y6)
	PICK(VMOVDQU, 1, Y7)
	PICK(VMOVDQU, 2, Y8)
	PICK(VMOVDQU, 3, Y9)
	PICKED(4)
	ADD256(Y0, Y6, Y7)
	ADD256(Y0, Y8, Y9)
	ADD256(Y1, Y6, Y8)

carry:
	VPAND  Y6, Y2, Y7
	VPXOR  Y6, Y2, Y2
	VPAND  Y7, Y3, Y6
	VPXOR  Y7, Y3, Y3
	VPAND  Y6, Y4, Y7
	VPXOR  Y6, Y4, Y4
	VPANDN Y5, Y7, Y5
	CMPQ   BX, R9
	JB     lanes

	VMOVDQU   Y5, (R12)(CX*8)
	VPXOR     Y6, Y6, Y6
	VPCMPEQQ  Y5, Y6, Y6
	VMOVMSKPD Y6, AX
	XORL      $15, AX
	SHLQ      CX, AX
	ORQ       AX, R11
	ADDQ      $4, CX
	XCHGQ     R10, SI
	TESTQ     $4, CX
	JNZ       half

	// The first half left SI at the next sheet, and two exchanges have brought that back.
	CMPQ CX, DX
	JB   sheet

	VZEROUPPER
	MOVQ R11, ret+56(FP)
	RET
