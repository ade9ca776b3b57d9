#include "textflag.h"

#define EXCHANGE(offset, low, high, least) \
	VMOVUPS offset(DI)(AX*1), low   \
	VMOVUPS offset(DI)(BX*1), high  \
	VPMINSD low, high, least        \
	VPMAXSD low, high, high         \
	VMOVUPS least, offset(DI)(AX*1) \
	VMOVUPS high, offset(DI)(BX*1)

// func exchangeAVX512(rows *[16]int32, network *exchange, count int)
TEXT ·exchangeAVX512(SB), NOSPLIT, $0-24
	MOVQ rows+0(FP), DI
	MOVQ network+8(FP), SI
	MOVQ count+16(FP), CX

next:
	MOVWLZX (SI), AX
	MOVWLZX 2(SI), BX
	EXCHANGE(0, Z0, Z1, Z2)
	ADDQ    $4, SI
	DECQ    CX
	JNZ     next
	VZEROUPPER
	RET

// func exchangeAVX2(rows *[16]int32, network *exchange, count int)
TEXT ·exchangeAVX2(SB), NOSPLIT, $0-24
	MOVQ rows+0(FP), DI
	MOVQ network+8(FP), SI
	MOVQ count+16(FP), CX

next:
	MOVWLZX (SI), AX
	MOVWLZX 2(SI), BX
	EXCHANGE(0, Y0, Y1, Y2)
	EXCHANGE(32, Y0, Y1, Y2)
	ADDQ    $4, SI
	DECQ    CX
	JNZ     next
	VZEROUPPER
	RET
