#include "go_asm.h"
#include "textflag.h"

// Both sifts keep: BX the next code of the query and R9 their end, SI the strip of its lane.
// Vectors 0 to 5 are the digits of the count, and 10 the columns that are left.
#define SIFT_START \
	MOVQ passed+0(FP), R12 \
	MOVQ query+16(FP), R8  \
	MOVQ lanes+24(FP), R9  \
	LEAQ (R8)(R9*4), R9    \
	MOVQ among+32(FP), DI  \
	MOVQ most+40(FP), DX   \
	NOTL DX

// Fills into with one bit of the count to start from, which is in each element of from.
#define DIGIT(place, from, into) \
	VPSLLD $(31-place), from, into \
	VPSRAD $31, into, into

#define PICKED(lanes) \
	ADDQ $(4*lanes), BX \
	ADDQ $(lanes*Strip__size), SI

#define PICK512(lane, into) \
	VPBROADCASTD (4*lane)(BX), into \
	VPCMPD       $5, (lane*Strip__size+Strip_Bounds)(SI), into, K1 \
	KMOVW        K1, AX \
	POPCNTL      AX, AX \
	SHLL         $6, AX \
	VMOVDQU64    (lane*Strip__size+Strip_Later)(SI)(AX*1), into

// Adds a and b to digit, and leaves the carry in a.
#define ADD512(digit, a, b) \
	VPTERNLOGD $0x96, b, a, digit \
	VPTERNLOGD $0xb2, b, digit, a

// Adds a to digit, and leaves the carry in a.
#define CARRY512(digit, a) \
	VPXORD  a, digit, digit \
	VPANDND a, digit, a

// func siftAVX512(passed *Bits, strips *Strip, query *int32, lanes int, among *Bits, most int) uint8
TEXT ·siftAVX512(SB), NOSPLIT, $0-49
	SIFT_START
	MOVQ         strips+8(FP), SI
	MOVQ         R8, BX
	VPBROADCASTD DX, Z6
	DIGIT(0, Z6, Z0)
	DIGIT(1, Z6, Z1)
	DIGIT(2, Z6, Z2)
	DIGIT(3, Z6, Z3)
	DIGIT(4, Z6, Z4)
	DIGIT(5, Z6, Z5)
	VMOVDQU64    (DI), Z10
	PICK512(0, Z6)
	PICKED(1)
	CARRY512(Z0, Z6)
	CARRY512(Z1, Z6)
	JMP          carry

lanes:
	PICK512(0, Z6)
	PICK512(1, Z7)
	PICK512(2, Z8)
	PICK512(3, Z9)
	PICKED(4)
	ADD512(Z0, Z6, Z7)
	ADD512(Z0, Z8, Z9)
	ADD512(Z1, Z6, Z8)

carry:
	CARRY512(Z2, Z6)
	CARRY512(Z3, Z6)
	CARRY512(Z4, Z6)
	CARRY512(Z5, Z6)
	VPANDND Z10, Z6, Z10
	CMPQ    BX, R9
	JB      lanes

	VMOVDQU64 Z10, (R12)
	VPTESTMQ  Z10, Z10, K1
	KMOVW     K1, AX
	VZEROUPPER
	MOVB      AX, ret+48(FP)
	RET

// CX is the offset of this half of a row, from the end of Later. The bounds above the code count back from there.
#define PICK256(lane, into) \
	VPBROADCASTD (4*lane)(BX), into \
	VMOVDQU      (lane*Strip__size+Strip_Bounds)(SI), Y12 \
	VMOVDQU      (lane*Strip__size+Strip_Bounds+32)(SI), Y13 \
	VPCMPGTD     into, Y12, Y12 \
	VPCMPGTD     into, Y13, Y13 \
	VPACKSSDW    Y13, Y12, Y12 \
	VPMOVMSKB    Y12, AX \
	POPCNTL      AX, AX \
	IMULQ        $-32, AX \
	ADDQ         CX, AX \
	VMOVDQU      (lane*Strip__size+Strip_Later+64*const_Grades)(SI)(AX*1), into

#define ADD256(digit, a, b) \
	VPXOR b, a, Y12         \
	VPAND b, a, a           \
	VPAND Y12, digit, b     \
	VPXOR Y12, digit, digit \
	VPOR  b, a, a

#define CARRY256(digit, a) \
	VPXOR  a, digit, digit \
	VPANDN a, digit, a

// func siftAVX2(passed *Bits, strips *Strip, query *int32, lanes int, among *Bits, most int) uint8
TEXT ·siftAVX2(SB), NOSPLIT, $0-49
	SIFT_START
	VMOVQ        DX, X11
	VPBROADCASTD X11, Y11
	XORL         CX, CX
	XORL         R11, R11

half:
	MOVQ    strips+8(FP), SI
	MOVQ    R8, BX
	DIGIT(0, Y11, Y0)
	DIGIT(1, Y11, Y1)
	DIGIT(2, Y11, Y2)
	DIGIT(3, Y11, Y3)
	DIGIT(4, Y11, Y4)
	DIGIT(5, Y11, Y5)
	VMOVDQU (DI)(CX*1), Y10
	PICK256(0, Y6)
	PICKED(1)
	CARRY256(Y0, Y6)
	CARRY256(Y1, Y6)
	JMP     carry

lanes:
	PICK256(0, Y6)
	PICK256(1, Y7)
	PICK256(2, Y8)
	PICK256(3, Y9)
	PICKED(4)
	ADD256(Y0, Y6, Y7)
	ADD256(Y0, Y8, Y9)
	ADD256(Y1, Y6, Y8)

carry:
	CARRY256(Y2, Y6)
	CARRY256(Y3, Y6)
	CARRY256(Y4, Y6)
	CARRY256(Y5, Y6)
	VPANDN Y10, Y6, Y10
	CMPQ   BX, R9
	JB     lanes

	// R11 gathers the empty words.
	VMOVDQU   Y10, (R12)(CX*1)
	VPXOR     Y6, Y6, Y6
	VPCMPEQQ  Y10, Y6, Y6
	VMOVMSKPD Y6, AX
	SHLL      $4, AX
	SHRL      $4, R11
	ORL       AX, R11
	XORL      $32, CX
	JNZ       half

	VZEROUPPER
	NOTL R11
	MOVB R11, ret+48(FP)
	RET
