#include "textflag.h"

// Leaves in Y0 four lanes' minima of the halves in Y0 to Y3, and stores them.
#define FOUR_MINIMA \
	VPUNPCKLDQ   Y1, Y0, Y4  \
	VPUNPCKHDQ   Y1, Y0, Y0  \
	VPMINSD      Y4, Y0, Y0  \
	VPUNPCKLDQ   Y3, Y2, Y4  \
	VPUNPCKHDQ   Y3, Y2, Y2  \
	VPMINSD      Y4, Y2, Y2  \
	VPUNPCKLQDQ  Y2, Y0, Y4  \
	VPUNPCKHQDQ  Y2, Y0, Y0  \
	VPMINSD      Y4, Y0, Y0  \
	VEXTRACTI128 $1, Y0, X1  \
	VPMINSD      X1, X0, X0  \
	VMOVD        X0, (DI)    \
	VPEXTRD      $1, X0, 64(DI)  \
	VPEXTRD      $2, X0, 128(DI) \
	VPEXTRD      $3, X0, 192(DI)

#define HALF(lane, into) \
	VMOVDQU (64*lane)(SI), into \
	VPMINSD (64*lane+32)(SI), into, into

// It takes one lane, and then four at a time, since there are 4f+1.
// func minimaAVX2(column, tile *int32, lanes int)
TEXT ·minimaAVX2(SB), NOSPLIT, $0-24
	MOVQ column+0(FP), DI
	MOVQ tile+8(FP), SI
	MOVQ lanes+16(FP), CX
	HALF(0, Y0)
	VEXTRACTI128 $1, Y0, X1
	VPMINSD      X1, X0, X0
	VPSHUFD      $0x4e, X0, X1
	VPMINSD      X1, X0, X0
	VPSHUFD      $0xb1, X0, X1
	VPMINSD      X1, X0, X0
	VMOVD        X0, (DI)
	ADDQ         $64, SI
	ADDQ         $64, DI
	SHRQ         $2, CX

four:
	HALF(0, Y0)
	HALF(1, Y1)
	HALF(2, Y2)
	HALF(3, Y3)
	FOUR_MINIMA
	ADDQ $256, SI
	ADDQ $256, DI
	DECQ CX
	JNZ  four
	VZEROUPPER
	RET
