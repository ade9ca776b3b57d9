#include "textflag.h"

DATA columnBits<>+0(SB)/8, $0x8040201008040201
GLOBL columnBits<>(SB), RODATA|NOPTR, $8

// Takes a tile of CX rows at SI, and the live columns in AX. Least is the lowest value, twice over for 16 bits.
// Y2 and Y3 hold that in a live column, and the highest value in any other.
#define MINIMA(least, MIN, MAX) \
	VMOVD        AX, X2                \
	VPBROADCASTD X2, Y2                \
	VPSRLD       $8, Y2, Y3            \
	VPMOVZXBD    columnBits<>(SB), Y4  \
	VPANDN       Y4, Y2, Y2            \
	VPANDN       Y4, Y3, Y3            \
	VPCMPEQD     Y4, Y2, Y2            \
	VPCMPEQD     Y4, Y3, Y3            \
	MOVL         $least, AX            \
	VMOVD        AX, X4                \
	VPBROADCASTD X4, Y4                \
	VPXOR        Y4, Y2, Y2            \
	VPXOR        Y4, Y3, Y3            \
row:                                       \
	MAX          (SI), Y2, Y0          \
	MAX          32(SI), Y3, Y1        \
	MIN          Y1, Y0, Y0            \
	VEXTRACTI128 $1, Y0, X1            \
	MIN          X1, X0, X0            \
	VPSHUFD      $0x4e, X0, X1         \
	MIN          X1, X0, X0            \
	VPSHUFD      $0xb1, X0, X1         \
	MIN          X1, X0, X0            \
	VMOVD        X0, (DI)              \
	ADDQ         $64, SI               \
	ADDQ         $4, DI                \
	DECQ         CX                    \
	JNZ          row                   \
	VZEROUPPER

// func minimaAVX2(minima, tile *int32, rows int, live uint16)
TEXT ·minimaAVX2(SB), NOSPLIT, $0-26
	MOVQ    minima+0(FP), DI
	MOVQ    tile+8(FP), SI
	MOVQ    rows+16(FP), CX
	MOVWLZX live+24(FP), AX
	MINIMA(0x80000000, VPMINSD, VPMAXSD)
	RET

// func leafMinimaAVX2(minima, leaf *int16, rows int, live uint16)
TEXT ·leafMinimaAVX2(SB), NOSPLIT, $0-26
	MOVQ    minima+0(FP), DI
	MOVQ    leaf+8(FP), SI
	MOVQ    rows+16(FP), CX
	MOVWLZX live+24(FP), AX
	MINIMA(0x80008000, VPMINSW, VPMAXSW)
	RET
