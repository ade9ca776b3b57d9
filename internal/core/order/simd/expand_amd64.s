#include "go_asm.h"
#include "textflag.h"

// Both keep: DI the next column, R8 the next hits, SI the level, R9 the next tile's number and R10 their end,
// R11 the terms and R12 their end, R13 setBits, DX this tile and BX the next term.
#define EXPAND_START \
	MOVQ columns+0(FP), DI    \
	MOVQ hits+8(FP), R8       \
	MOVQ level+16(FP), SI     \
	MOVQ tiles+24(FP), R9     \
	MOVQ count+32(FP), R10    \
	LEAQ (R9)(R10*4), R10     \
	MOVQ terms+48(FP), R11    \
	MOVQ length+56(FP), R12   \
	LEAQ (R11)(R12*8), R12    \
	LEAQ ·setBits(SB), R13    \
	MOVQ least+64(FP), AX     \
	DECL AX                   \
	VMOVD AX, X5              \
	MOVL $8, AX               \
	VMOVD AX, X7              \
	VPBROADCASTD X7, Y7

#define EXPAND_TILE \
	MOVL  (R9), DX             \
	IMULQ tileCells+40(FP), DX \
	LEAQ  (SI)(DX*4), DX       \
	MOVQ  R11, BX

// Appends those of eight columns, from Y3 on, whose bits are set. It writes all eight.
#define APPEND(set) \
	VPMOVZXBD (R13)(set*8), Y2 \
	VPADDD    Y3, Y2, Y2       \
	VMOVDQU   Y2, (DI)         \
	POPCNTL   set, set         \
	LEAQ      (DI)(set*4), DI

// Records the hits in AX and BX, and sets the flags by the tiles left.
#define EXPAND_RECORD \
	MOVB         AX, (R8)   \
	MOVB         BX, 1(R8)  \
	VPBROADCASTD (R9), Y3   \
	VPSLLD       $4, Y3, Y3 \
	APPEND(AX)              \
	VPADDD       Y7, Y3, Y3 \
	APPEND(BX)              \
	ADDQ         $2, R8     \
	ADDQ         $4, R9     \
	CMPQ         R9, R10

#define EXPAND_END \
	VZEROUPPER             \
	SUBQ columns+0(FP), DI \
	SHRQ $2, DI            \
	MOVQ DI, ret+72(FP)    \
	RET

// Z4 is all ones.
#define AGREE512(term, mask, count) \
	MOVL         (8*term+Term_Cell)(BX), AX  \
	VPBROADCASTD (8*term+Term_Bound)(BX), Z6 \
	VPCMPGTD     (DX)(AX*4), Z6, mask        \
	VPSUBD       Z4, count, mask, count

// func expandAVX512(columns *int32, hits *uint16, level, tiles *int32, count, tileCells int, terms *Term, length, least int) int
TEXT ·expandAVX512(SB), NOSPLIT, $0-80
	EXPAND_START
	VPBROADCASTD X5, Z5
	VPTERNLOGD   $0xff, Z4, Z4, Z4

tile:
	EXPAND_TILE
	VPXOR X0, X0, X0
	VPXOR X1, X1, X1

terms:
	AGREE512(0, K1, Z0)
	AGREE512(1, K2, Z1)
	ADDQ $16, BX
	CMPQ BX, R12
	JB   terms

	VPADDD   Z1, Z0, Z0
	VPCMPGTD Z5, Z0, K1
	KMOVW    K1, BX
	MOVBLZX  BX, AX
	SHRL     $8, BX
	EXPAND_RECORD
	JB       tile
	EXPAND_END

// Takes one from each column of Y0 and Y1 that agrees.
#define AGREE256(term) \
	MOVL         (8*term+Term_Cell)(BX), AX  \
	VPBROADCASTD (8*term+Term_Bound)(BX), Y6 \
	VPCMPGTD     (DX)(AX*4), Y6, Y2          \
	VPCMPGTD     32(DX)(AX*4), Y6, Y3        \
	VPADDD       Y2, Y0, Y0                  \
	VPADDD       Y3, Y1, Y1

// func expandAVX2(columns *int32, hits *uint16, level, tiles *int32, count, tileCells int, terms *Term, length, least int) int
TEXT ·expandAVX2(SB), NOSPLIT, $0-80
	EXPAND_START
	VPBROADCASTD X5, Y5

tile:
	EXPAND_TILE
	VMOVDQA Y5, Y0
	VMOVDQA Y5, Y1

terms:
	AGREE256(0)
	AGREE256(1)
	ADDQ $16, BX
	CMPQ BX, R12
	JB   terms

	// A column that went below zero has enough.
	VMOVMSKPS Y0, AX
	VMOVMSKPS Y1, BX
	EXPAND_RECORD
	JB        tile
	EXPAND_END
