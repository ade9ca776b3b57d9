#include "textflag.h"

#define SPREAD(word, z) MOVQ word, AX; VPBROADCASTQ AX, z

// func putPlaces(to *byte, places *place, groups int) (bytes, done int)
TEXT ·putPlaces(SB), NOSPLIT, $0-40
	MOVQ to+0(FP), DI
	MOVQ places+8(FP), SI
	XORL CX, CX
	SPREAD($0x312a231c150e0700, Z8)  // where each seven bits begin
	SPREAD($0x8080808080808080, Z9)
	SPREAD($0xff00000000000000, Z10)
	SPREAD($1, Z11)
	SPREAD($-1, Z12)
	MOVL  $0xaa, AX
	KMOVW AX, K1                     // the addresses, which are signed

group:
	VMOVDQU64 16(SI), Z0
	VPSUBQ    (SI), Z0, Z0
	VPSRAQ.Z  $63, Z0, K1, Z1
	VPADDQ    Z0, Z0, K1, Z0
	VPXORQ    Z1, Z0, Z0
	VPTESTMQ  Z10, Z0, K2
	KORTESTW  K2, K2
	JNZ       end

	// Z0 gets seven bits in each byte, and Z1 ones up to the highest that is set.
	VPMULTISHIFTQB Z0, Z8, Z0
	VPANDNQ        Z0, Z9, Z0
	VPORQ          Z11, Z0, Z1
	VPLZCNTQ       Z1, Z1
	VPSRLVQ        Z1, Z12, Z1
	VPTESTMB       Z1, Z1, K2

	// Each byte that another follows has its top bit among those ones.
	VPTERNLOGQ    $0xf8, Z9, Z1, Z0
	VPCOMPRESSB.Z Z0, K2, Z0
	VMOVDQU64     Z0, (DI)
	KMOVQ         K2, AX
	POPCNTQ       AX, AX
	ADDQ          AX, DI
	ADDQ          $64, SI
	INCQ          CX
	CMPQ          CX, groups+16(FP)
	JLT           group

end:
	SUBQ to+0(FP), DI
	MOVQ DI, bytes+24(FP)
	MOVQ CX, done+32(FP)
	VZEROUPPER
	RET
