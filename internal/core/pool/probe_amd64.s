#include "go_asm.h"
#include "textflag.h"

// MATCH sets a bit of AX for each slot with the tag in Y0, of the eight at R8. It leaves the flags of AX.
// The shuffle takes the slots in the order 0, 1, 4, 5, 2, 3, 6, 7, which the permutation undoes.
#define MATCH \
	VMOVDQU (R8), Y1; VSHUFPS $0xdd, 32(R8), Y1, Y1; VPCMPEQD Y0, Y1, Y1; \
	VPERMQ $0xd8, Y1, Y1; VMOVMSKPS Y1, AX; TESTL AX, AX

// func probeAVX2(buckets *bucket, aims *aim, cells *uint32, count int)
TEXT ·probeAVX2(SB), NOSPLIT, $0-32
	MOVQ buckets+0(FP), BX
	MOVQ aims+8(FP), SI
	MOVQ cells+16(FP), DI
	MOVQ count+24(FP), CX

next:
	MOVL         aim_bucket(SI), R8
	IMUL3Q       $(8*const_bucketSlots), R8, R8
	ADDQ         BX, R8
	VPBROADCASTD aim_tag(SI), Y0
	MATCH
	JZ           second

found:
	TZCNTL AX, AX
	MOVL   (R8)(AX*8), AX
	ANDL   $((1<<const_cellBits)-1), AX

store:
	MOVL AX, (DI)
	ADDQ $aim__size, SI
	ADDQ $4, DI
	DECQ CX
	JNZ  next
	VZEROUPPER
	RET

second:
	CMPQ 56(R8), $0
	JEQ  store
	ADDQ $64, R8
	MATCH
	JNZ  found
	JMP  store
