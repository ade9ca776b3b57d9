#include "textflag.h"

// All scans keep: DI hits, SI tiles, DX the tiles left, R8 query, R9 the end of the query,
// R10 the bytes in a tile, R11 the tiles with a hit, CX this tile, AX and BX the next lane.
#define SCAN_START \
	MOVQ    hits+0(FP), DI    \
	MOVQ    tiles+8(FP), SI   \
	MOVWLZX which+16(FP), DX  \
	MOVQ    query+24(FP), R8  \
	MOVQ    lanes+32(FP), R10 \
	LEAQ    (R8)(R10*4), R9   \
	SHLQ    $6, R10           \
	XORL    R11, R11

#define SCAN_TILE \
	TZCNTL DX, CX \
	MOVQ  CX, AX  \
	IMULQ R10, AX \
	ADDQ  SI, AX  \
	MOVQ  R8, BX

// Stores the columns in AX, and sets the flags by the tiles left.
#define SCAN_RECORD \
	MOVW    AX, (DI)(CX*2) \
	MOVL    R11, BX        \
	BTSL    CX, BX         \
	TESTL   AX, AX         \
	CMOVLNE BX, R11        \
	LEAL    -1(DX), AX     \
	ANDL    AX, DX

// Adds one to each column of count in which the tile exceeds the query. Z4 is all ones.
#define DISSENT512(lane, mask, count) \
	VPBROADCASTD (4*lane)(BX), Z6            \
	VPCMPD       $1, (64*lane)(AX), Z6, mask \
	VPSUBD       Z4, count, mask, count

// func scanAVX512(hits *[16]uint16, tiles *int32, which uint16, query *int32, lanes, most int) uint16
TEXT ·scanAVX512(SB), NOSPLIT, $0-50
	SCAN_START
	MOVQ         most+40(FP), AX
	VPBROADCASTD AX, Z5
	VPTERNLOGD   $0xff, Z4, Z4, Z4

tile:
	SCAN_TILE
	VPXORD Z0, Z0, Z0
	VPXORD Z1, Z1, Z1
	VPXORD Z2, Z2, Z2
	VPXORD Z3, Z3, Z3
	DISSENT512(0, K1, Z0)
	ADDQ   $64, AX
	ADDQ   $4, BX

lanes:
	DISSENT512(0, K1, Z1)
	DISSENT512(1, K2, Z2)
	DISSENT512(2, K3, Z3)
	DISSENT512(3, K4, Z0)
	ADDQ $256, AX
	ADDQ $16, BX
	CMPQ BX, R9
	JB   lanes

	VPADDD Z1, Z0, Z0
	VPADDD Z3, Z2, Z2
	VPADDD Z2, Z0, Z0
	VPCMPD $2, Z5, Z0, K1
	KMOVW  K1, AX
	SCAN_RECORD
	JNZ    tile

	VZEROUPPER
	MOVW R11, ret+48(FP)
	RET

// Takes one from each column of Y0 and Y1 in which the tile exceeds the query.
#define DISSENT256(lane) \
	VPBROADCASTD (4*lane)(BX), Y6     \
	VMOVDQU      (64*lane)(AX), Y2    \
	VMOVDQU      (64*lane+32)(AX), Y3 \
	VPCMPGTD     Y6, Y2, Y2           \
	VPCMPGTD     Y6, Y3, Y3           \
	VPADDD       Y2, Y0, Y0           \
	VPADDD       Y3, Y1, Y1

// func scanAVX2(hits *[16]uint16, tiles *int32, which uint16, query *int32, lanes, most int) uint16
TEXT ·scanAVX2(SB), NOSPLIT, $0-50
	SCAN_START
	MOVQ         most+40(FP), AX
	VMOVQ        AX, X5
	VPBROADCASTD X5, Y5

tile:
	SCAN_TILE
	VMOVDQA Y5, Y0
	VMOVDQA Y5, Y1
	DISSENT256(0)
	ADDQ    $64, AX
	ADDQ    $4, BX

lanes:
	DISSENT256(0)
	DISSENT256(1)
	DISSENT256(2)
	DISSENT256(3)
	ADDQ $256, AX
	ADDQ $16, BX
	CMPQ BX, R9
	JB   lanes

	// A column that went below zero has too many dissenters.
	VMOVMSKPS Y0, AX
	VMOVMSKPS Y1, BX
	SHLL      $8, BX
	ORL       BX, AX
	XORL      $0xffff, AX
	SCAN_RECORD
	JNZ       tile

	VZEROUPPER
	MOVW R11, ret+48(FP)
	RET

// The n-th lowest is the greatest value with at most n values below it. Padding is a candidate but
// is never counted, so it cannot pass unless it is at most the answer.

#define BELOW512(lane, mask, count) \
	VPCMPQ.BCST $6, (8*lane)(BX), Z2, mask \
	VPSUBQ      Z4, count, mask, count

// func nthAVX512(row *protocol.Stamp, lanes, n int) protocol.Stamp
TEXT ·nthAVX512(SB), NOSPLIT, $0-32
	MOVQ         row+0(FP), SI
	MOVQ         lanes+8(FP), CX
	LEAQ         (SI)(CX*8), R9
	MOVQ         SI, AX
	VPBROADCASTQ n+16(FP), Z5
	VPTERNLOGD   $0xff, Z4, Z4, Z4
	VPSLLQ       $63, Z4, Z3

group:
	VMOVDQU64 (AX), Z2
	VPXORD    Z0, Z0, Z0
	VPXORD    Z1, Z1, Z1
	MOVQ      SI, BX
	BELOW512(0, K1, Z0)
	ADDQ      $8, BX

lanes:
	BELOW512(0, K1, Z1)
	BELOW512(1, K2, Z0)
	BELOW512(2, K3, Z1)
	BELOW512(3, K4, Z0)
	ADDQ $32, BX
	CMPQ BX, R9
	JB   lanes

	VPADDQ  Z1, Z0, Z0
	VPCMPQ  $2, Z5, Z0, K1
	VPMAXSQ Z2, Z3, K1, Z3
	ADDQ    $64, AX
	CMPQ    AX, R9
	JB      group

	VALIGNQ $4, Z3, Z3, Z2
	VPMAXSQ Z2, Z3, Z3
	VALIGNQ $2, Z3, Z3, Z2
	VPMAXSQ Z2, Z3, Z3
	VALIGNQ $1, Z3, Z3, Z2
	VPMAXSQ Z2, Z3, Z3
	VMOVQ   X3, ret+24(FP)
	VZEROUPPER
	RET

#define BELOW256(lane) \
	VPBROADCASTQ (8*lane)(BX), Y6 \
	VPCMPGTQ     Y6, Y2, Y6       \
	VPADDQ       Y6, Y0, Y0

// Y3 = max(Y3, Y2)
#define MAX256 \
	VPCMPGTQ  Y3, Y2, Y6 \
	VBLENDVPD Y6, Y2, Y3, Y3

// func nthAVX2(row *protocol.Stamp, lanes, n int) protocol.Stamp
TEXT ·nthAVX2(SB), NOSPLIT, $0-32
	MOVQ         row+0(FP), SI
	MOVQ         lanes+8(FP), CX
	LEAQ         (SI)(CX*8), R9
	MOVQ         SI, AX
	VPBROADCASTQ n+16(FP), Y5
	VPCMPEQQ     Y3, Y3, Y3
	VPSLLQ       $63, Y3, Y3

group:
	VMOVDQU (AX), Y2
	VMOVDQA Y5, Y0
	MOVQ    SI, BX
	BELOW256(0)
	ADDQ    $8, BX

lanes:
	BELOW256(0)
	BELOW256(1)
	BELOW256(2)
	BELOW256(3)
	ADDQ $32, BX
	CMPQ BX, R9
	JB   lanes

	VBLENDVPD Y0, Y3, Y2, Y2
	MAX256
	ADDQ      $32, AX
	CMPQ      AX, R9
	JB        group

	VPERMQ $0x4e, Y3, Y2
	MAX256
	VPERMQ $0xb1, Y3, Y2
	MAX256
	VMOVQ  X3, ret+24(FP)
	VZEROUPPER
	RET

// func leadsAVX512(leads, target, row *protocol.Stamp, length int, bar protocol.Stamp) int
TEXT ·leadsAVX512(SB), NOSPLIT, $0-48
	MOVQ         leads+0(FP), DI
	MOVQ         target+8(FP), SI
	MOVQ         row+16(FP), BX
	MOVQ         length+24(FP), CX
	MOVQ         CX, DX
	XORL         R8, R8
	VPBROADCASTQ bar+32(FP), Z5

group:
	VMOVDQU64 (SI)(R8*8), Z0
	VPSUBQ    (BX)(R8*8), Z0, Z0
	VMOVDQU64 Z0, (DI)(R8*8)
	VPCMPQ    $6, Z5, Z0, K1
	KMOVW     K1, AX
	POPCNTL   AX, AX
	SUBQ      AX, DX
	ADDQ      $8, R8
	CMPQ      R8, CX
	JB        group

	VZEROUPPER
	MOVQ DX, ret+40(FP)
	RET

// func leadsAVX2(leads, target, row *protocol.Stamp, length int, bar protocol.Stamp) int
TEXT ·leadsAVX2(SB), NOSPLIT, $0-48
	MOVQ         leads+0(FP), DI
	MOVQ         target+8(FP), SI
	MOVQ         row+16(FP), BX
	MOVQ         length+24(FP), CX
	MOVQ         CX, DX
	XORL         R8, R8
	VPBROADCASTQ bar+32(FP), Y5

group:
	VMOVDQU   (SI)(R8*8), Y0
	VPSUBQ    (BX)(R8*8), Y0, Y0
	VMOVDQU   Y0, (DI)(R8*8)
	VPCMPGTQ  Y5, Y0, Y0
	VMOVMSKPD Y0, AX
	POPCNTL   AX, AX
	SUBQ      AX, DX
	ADDQ      $4, R8
	CMPQ      R8, CX
	JB        group

	VZEROUPPER
	MOVQ DX, ret+40(FP)
	RET

// func offsetsAVX512(codes *int32, row *protocol.Stamp, length int, base protocol.Stamp) bool
TEXT ·offsetsAVX512(SB), NOSPLIT, $0-33
	MOVQ         codes+0(FP), DI
	MOVQ         row+8(FP), SI
	MOVQ         length+16(FP), CX
	VPBROADCASTQ base+24(FP), Z5
	VPTERNLOGD   $0xff, Z4, Z4, Z4
	VPSRLQ       $33, Z4, Z3       // the highest code
	VPSRLQ       $63, Z4, Z4
	VPSLLQ       $29, Z4, Z6       // OffsetRange
	VPSLLQ       $62, Z4, Z4       // Missing
	VPXORD       Z2, Z2, Z2

group:
	VMOVDQU64 (SI), Z0
	VPCMPQ    $4, Z4, Z0, K1
	VMOVDQA64 Z3, Z1
	VPSUBQ    Z5, Z0, K1, Z1
	VPMOVQD   Z1, Y0
	VMOVDQU   Y0, (DI)
	VPADDQ    Z6, Z1, Z1
	VPORQ     Z1, Z2, K1, Z2
	ADDQ      $64, SI
	ADDQ      $32, DI
	SUBQ      $8, CX
	JG        group

	VPSRLQ   $1, Z3, Z3
	VPCMPUQ  $6, Z3, Z2, K1
	KORTESTW K1, K1
	SETNE    ret+32(FP)
	VZEROUPPER
	RET
