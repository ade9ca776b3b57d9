#include "textflag.h"

// Each of these fetches the line at AX.
#define NEAR PREFETCHT0 (AX)
#define FAR PREFETCHT1 (AX)
#define TO_WRITE BYTE $0x0f; BYTE $0x0d; BYTE $0x08 // PREFETCHW, which the assembler lacks

#define LINES(FETCH) \
	MOVQ first+0(FP), AX; MOVQ last+8(FP), BX; ANDQ $-64, AX; \
line: \
	FETCH; ADDQ $64, AX; CMPQ AX, BX; JLS line; \
	RET

#define NUMBERED(FETCH) \
	MOVQ table+0(FP), DI; MOVQ size+8(FP), BX; MOVQ items+16(FP), SI; ADDQ offset+24(FP), SI; \
	MOVQ stride+32(FP), DX; MOVQ count+40(FP), CX; MOVL mask+48(FP), R8; JMP test; \
item: \
	MOVL (SI), AX; ANDL R8, AX; IMULQ BX, AX; ADDQ DI, AX; FETCH; ADDQ DX, SI; \
test: \
	DECQ CX; JGE item; \
	RET

// func lines(first, last uintptr)
TEXT ·lines(SB), NOSPLIT, $0-16
	LINES(NEAR)

// func farLines(first, last uintptr)
TEXT ·farLines(SB), NOSPLIT, $0-16
	LINES(FAR)

// func linesToWrite(first, last uintptr)
TEXT ·linesToWrite(SB), NOSPLIT, $0-16
	LINES(TO_WRITE)

// func numbered(table, size uintptr, items unsafe.Pointer, offset, stride uintptr, count int, mask uint32)
TEXT ·numbered(SB), NOSPLIT, $0-52
	NUMBERED(NEAR)

// func farNumbered(table, size uintptr, items unsafe.Pointer, offset, stride uintptr, count int, mask uint32)
TEXT ·farNumbered(SB), NOSPLIT, $0-52
	NUMBERED(FAR)

// func pointed(values unsafe.Pointer, count int, offset uintptr)
TEXT ·pointed(SB), NOSPLIT, $0-24
	MOVQ values+0(FP), SI
	MOVQ count+8(FP), CX
	MOVQ offset+16(FP), DI
	JMP  test

item:
	MOVQ       (SI), AX
	PREFETCHT0 (AX)(DI*1)
	ADDQ       $8, SI

test:
	DECQ CX
	JGE  item
	RET
