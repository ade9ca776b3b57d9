#include "go_asm.h"
#include "textflag.h"

#define LANE_ROWS (32*const_GroupGrades)

// Sets Y14 to the missing code, and Y15 to the last grade.
#define CONSTANTS \
	VPCMPEQD Y15, Y15, Y15 \
	VPSRLD   $1, Y15, Y14  \
	VPSRLD   $27, Y15, Y15

// Replaces eight codes with their grades.
#define GRADE(codes, base, top, shift) \
	VPCMPEQD Y14, codes, Y13     \
	VPMAXSD  base, codes, codes  \
	VPMINSD  top, codes, codes   \
	VPSUBD   base, codes, codes  \
	VPSRLVD  shift, codes, codes \
	VPAND    Y15, Y13, Y13       \
	VPOR     Y13, codes, codes

// Sets all of a vector to the complement of a bit of Y6.
#define DIGIT(place, into) \
	VPSLLD $(31-place), Y6, into \
	VPSRAD $31, into, into

#define PICK(lane, into) \
	MOVL    (4*lane)(BX), AX \
	VMOVDQU (lane*LANE_ROWS)(SI)(AX*1), into

// Adds a and b to digit, and leaves the carry in a.
#define ADD(digit, a, b) \
	VPXOR b, a, Y15         \
	VPAND b, a, a           \
	VPAND Y15, digit, b     \
	VPXOR Y15, digit, digit \
	VPOR  b, a, a

// The stack has each lane's offset in its rows. Y0 to Y4 are the digits of the count, and Y5 is what is left.
// func passAVX2(hits, live, rows *Group, scales *scales, query *int32, lanes, most int) uint16
TEXT ·passAVX2(SB), NOSPLIT, $512-58
	MOVQ scales+24(FP), SI
	MOVQ query+32(FP), DI
	MOVQ lanes+40(FP), DX
	XORL CX, CX
	CONSTANTS

picks:
	VMOVDQU (DI)(CX*4), Y0
	GRADE(Y0, scales_base(SI), scales_top(SI), scales_shift(SI))
	VPSLLD  $5, Y0, Y0
	VMOVDQU Y0, (SP)(CX*4)
	ADDQ    $scales__size, SI
	ADDQ    $8, CX
	CMPQ    CX, DX
	JB      picks

	MOVQ         most+48(FP), AX
	NOTL         AX
	VMOVD        AX, X6
	VPBROADCASTD X6, Y6
	DIGIT(0, Y0)
	DIGIT(1, Y1)
	DIGIT(2, Y2)
	DIGIT(3, Y3)
	DIGIT(4, Y4)
	MOVQ         live+8(FP), AX
	VMOVDQU      (AX), Y5
	MOVQ         rows+16(FP), SI
	LEAQ         (SP), BX
	LEAQ         (BX)(DX*4), DX
	PICK(0, Y6)
	ADDQ         $4, BX
	ADDQ         $LANE_ROWS, SI
	VPAND        Y6, Y0, Y7
	VPXOR        Y6, Y0, Y0
	VPAND        Y7, Y1, Y6
	VPXOR        Y7, Y1, Y1
	JMP          carry

lanes:
	PICK(0, Y6)
	PICK(1, Y7)
	PICK(2, Y8)
	PICK(3, Y9)
	ADDQ $16, BX
	ADDQ $(4*LANE_ROWS), SI
	ADD(Y0, Y6, Y7)
	ADD(Y0, Y8, Y9)
	ADD(Y1, Y6, Y8)

carry:
	VPAND  Y6, Y2, Y7
	VPXOR  Y6, Y2, Y2
	VPAND  Y7, Y3, Y6
	VPXOR  Y7, Y3, Y3
	VPAND  Y6, Y4, Y7
	VPXOR  Y6, Y4, Y4
	VPANDN Y5, Y7, Y5
	CMPQ   BX, DX
	JB     lanes

	MOVQ         hits+0(FP), AX
	VMOVDQU      Y5, (AX)
	VPXOR        Y6, Y6, Y6
	VPCMPEQW     Y5, Y6, Y6
	VEXTRACTI128 $1, Y6, X7
	VPACKSSWB    X7, X6, X6
	VPMOVMSKB    X6, AX
	NOTL         AX
	VZEROUPPER
	MOVW         AX, ret+56(FP)
	RET

// Leaves in the first of X what op makes of all eight of Y.
#define FOLD(op, Y, X) \
	VEXTRACTI128 $1, Y, X2    \
	op           X2, X, X     \
	VPSHUFD      $0x4e, X, X2 \
	op           X2, X, X     \
	VPSHUFD      $0xb1, X, X2 \
	op           X2, X, X

// func boundsAVX2(cells *int32, stride int) (low, high int32)
TEXT ·boundsAVX2(SB), NOSPLIT, $0-24
	MOVQ     cells+0(FP), SI
	MOVQ     stride+8(FP), DX
	MOVL     $const_Columns, CX
	VPCMPEQD Y4, Y4, Y4
	VPSRLD   $1, Y4, Y0
	VPSLLD   $31, Y4, Y1
	VPSUBD   Y4, Y1, Y1

tile:
	VMOVDQU (SI), Y2
	VMOVDQU 32(SI), Y3
	VPMINSD Y2, Y0, Y0
	VPMINSD Y3, Y0, Y0
	VPSUBD  Y4, Y2, Y2
	VPSUBD  Y4, Y3, Y3
	VPMAXSD Y3, Y2, Y2
	VPMAXSD Y2, Y1, Y1
	LEAQ    (SI)(DX*4), SI
	DECL    CX
	JNZ     tile

	VPADDD Y4, Y1, Y1
	FOLD(VPMINSD, Y0, X0)
	FOLD(VPMAXSD, Y1, X1)
	VMOVD  X0, AX
	VMOVD  X1, BX
	VZEROUPPER
	MOVL   AX, low+16(FP)
	MOVL   BX, high+20(FP)
	RET

// Leaves in a the grades of the next tile, in 16 bits each.
#define TILE(a, b) \
	VMOVDQU   (SI), a         \
	VMOVDQU   32(SI), b       \
	LEAQ      (SI)(DX*4), SI  \
	GRADE(a, Y10, Y11, Y12)   \
	GRADE(b, Y10, Y11, Y12)   \
	VPACKSSDW b, a, a

// Stores the top bit of each byte of Y0 among the digits of one place, and brings up the next.
#define PLANE(place) \
	VPMOVMSKB Y0, AX                   \
	MOVL      AX, (32*place)(SP)(CX*4) \
	VPADDB    Y0, Y0, Y0

// The stack has a Group for each binary digit of the grades. Each digit doubles the rows made from the lower ones.
// func gradeAVX2(rows *[32]Group, cells *int32, stride int, base *int32)
TEXT ·gradeAVX2(SB), NOSPLIT, $160-32
	MOVQ         rows+0(FP), DI
	MOVQ         cells+8(FP), SI
	MOVQ         stride+16(FP), DX
	MOVQ         base+24(FP), AX
	VPBROADCASTD scales_base(AX), Y10
	VPBROADCASTD scales_top(AX), Y11
	VPBROADCASTD scales_shift(AX), Y12
	MOVQ         $0x0703060205010400, AX // undoes how packing deals out its halves
	VMOVQ        AX, X9
	VPMOVZXBD    X9, Y9
	CONSTANTS
	XORL         CX, CX

pair:
	TILE(Y0, Y1)
	TILE(Y2, Y3)
	VPACKSSWB Y2, Y0, Y0
	VPERMD    Y0, Y9, Y0
	VPSLLW    $3, Y0, Y0
	PLANE(4)
	PLANE(3)
	PLANE(2)
	PLANE(1)
	PLANE(0)
	INCL      CX
	CMPL      CX, $(const_Columns/2)
	JB        pair

	VPXOR   Y0, Y0, Y0
	VMOVDQU Y0, (DI)
	LEAQ    (SP), SI
	MOVL    $32, DX

digit:
	VMOVDQU (SI), Y0
	MOVQ    DI, AX
	LEAQ    (DI)(DX*1), BX

row:
	VPAND   (AX), Y0, Y1
	VPOR    (AX), Y0, Y2
	VMOVDQU Y1, (AX)(DX*1)
	VMOVDQU Y2, (AX)
	ADDQ    $32, AX
	CMPQ    AX, BX
	JB      row

	ADDQ $32, SI
	ADDL DX, DX
	CMPL DX, $LANE_ROWS
	JB   digit

	VZEROUPPER
	RET
