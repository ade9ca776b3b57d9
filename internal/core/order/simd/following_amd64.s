#include "textflag.h"

// Clears in into the columns of codes that are not one above those of earlier. Y4 is all ones, and Y5 the highest code but one.
#define FOLLOW(codes, earlier, into) \
	VPMINSD  Y5, earlier, earlier    \
	VPSUBD   Y4, earlier, earlier    \
	VPCMPEQD codes, earlier, earlier \
	VPAND    earlier, into, into

DATA earlier<>+0(SB)/8, $0
DATA earlier<>+8(SB)/8, $0x200000001
DATA earlier<>+16(SB)/8, $0x400000003
DATA earlier<>+24(SB)/8, $0x600000005
GLOBL earlier<>(SB), RODATA|NOPTR, $32

// func followingAVX2(tile, before *int32, lanes int) uint16
TEXT ·followingAVX2(SB), NOSPLIT, $0-26
	MOVQ     tile+0(FP), SI
	MOVQ     before+8(FP), DI
	MOVQ     lanes+16(FP), CX
	VMOVDQU  earlier<>(SB), Y6
	VPCMPEQD Y4, Y4, Y4
	VPSRLD   $1, Y4, Y5
	VPADDD   Y4, Y5, Y5
	VMOVDQA  Y4, Y0
	VMOVDQA  Y4, Y1

lane:
	VPERMD       (SI), Y6, Y2
	VPBROADCASTD 60(DI), Y3
	VPBLENDD     $1, Y3, Y2, Y2
	FOLLOW((SI), Y2, Y0)
	VMOVDQU      28(SI), Y2
	FOLLOW(32(SI), Y2, Y1)
	VPOR         Y0, Y1, Y2
	VPTEST       Y2, Y2
	JZ           done
	ADDQ         $64, SI
	ADDQ         $64, DI
	DECQ         CX
	JNZ          lane

done:
	VMOVMSKPS Y0, AX
	VMOVMSKPS Y1, BX
	SHLL      $8, BX
	ORL       BX, AX
	MOVW      AX, ret+24(FP)
	VZEROUPPER
	RET
