#include "go_asm.h"
#include "textflag.h"

// How many bytes of listings ahead are loaded.
#define AHEAD (12*Listing__size)

// It keeps: DI r, SI the listing, R8 their end, R9 lives, R10 marks, R11 codes, R12 the frontier, R13 the number of slots.
// func takePlain(r *plainReader, listings *Listing, count int) int
TEXT ·takePlain(SB), NOSPLIT, $0-32
	MOVQ  r+0(FP), DI
	MOVQ  listings+8(FP), SI
	MOVQ  count+16(FP), R8
	IMULQ $Listing__size, R8
	ADDQ  SI, R8
	MOVQ  plainReader_lives(DI), R9
	MOVQ  plainReader_marks(DI), R10
	MOVQ  plainReader_codes(DI), R11
	MOVQ  plainReader_frontier(DI), R12
	MOVQ  (plainReader_lives+8)(DI), R13

listing:
	LEAQ       AHEAD(SI), AX
	CMPQ       AX, R8
	JAE        loaded
	MOVL       Listing_After(AX), CX
	MOVL       Listing_Name(AX), AX
	SHRL       $2, CX
	PREFETCHT0 (R10)(CX*1)
	PREFETCHT0 (R9)(AX*4)
	SHRL       $4, AX
	IMULQ      plainReader_tileCells(DI), AX
	PREFETCHT0 (R11)(AX*4)

loaded:
	// AX is the slot, and BX the code.
	MOVL Listing_Name(SI), AX
	CMPQ AX, R13
	JAE  stop
	MOVL (R9)(AX*4), CX
	CMPL CX, (Listing_Name+4)(SI)
	JNE  gone
	MOVQ Listing_At(SI), BX
	SUBQ plainReader_base(DI), BX
	CMPQ BX, R12
	JLE  stop
	CMPQ BX, plainReader_ceiling(DI)
	JGE  stop

	// CX is After's slot. The carry ends up set if the lane lists that, or if there is none.
	MOVL Listing_After(SI), CX
	CMPQ CX, R13
	JAE  stop
	CMPQ Listing_After(SI), $1
	SBBQ R15, R15
	MOVL CX, DX
	SHRL $6, DX
	ADDL DX, DX
	ORQ  mark_listed(R10)(DX*8), R15
	BTQ  CX, R15
	JCC  unlisted

inTurn:
	// DX is twice the band.
	MOVL AX, DX
	SHRL $6, DX
	ADDL DX, DX
	MOVQ mark_listed(R10)(DX*8), CX
	MOVQ CX, R15
	BTSQ AX, R15
	JCS  stop
	CMPQ CX, mark_counted(R10)(DX*8)
	JEQ  touch

write:
	MOVQ  R15, mark_listed(R10)(DX*8)
	MOVL  AX, DX
	SHRL  $4, AX
	ANDL  $15, DX
	IMULQ plainReader_tileCells(DI), AX
	ADDQ  DX, AX
	MOVL  BX, (R11)(AX*4)
	MOVQ  BX, R12

next:
	ADDQ $Listing__size, SI
	CMPQ SI, R8
	JB   listing

stop:
	MOVQ R12, plainReader_frontier(DI)
	SUBQ listings+8(FP), SI
	MOVQ SI, AX
	XORL DX, DX
	MOVL $Listing__size, CX
	DIVQ CX
	MOVQ AX, ret+24(FP)
	RET

gone:
	CMPQ Listing_Name(SI), $0
	JNE  next
	JMP  stop

unlisted:
	MOVL (R9)(CX*4), CX
	CMPL CX, (Listing_After+4)(SI)
	JNE  inTurn
	JMP  stop

touch:
	MOVQ  (plainReader_touched+8)(DI), CX
	INCQ  (plainReader_touched+8)(DI)
	IMULQ $touch__size, CX
	ADDQ  plainReader_touched(DI), CX
	MOVL  BX, touch_code(CX)
	MOVQ  plainReader_lane(DI), R12
	MOVL  R12, touch_lane(CX)
	MOVL  DX, R12
	SHRL  $1, R12
	MOVL  R12, touch_band(CX)
	JMP   write
