// SHA-256 of 2 independent messages with the SHA instructions, whose latency leaves room for a second chain of rounds.
// Each lane has its working variables in two registers, as ABEF and CDGH, and the last 16 words of its schedule in four.

#include "textflag.h"

// LOAD_WORDS sets x to four words of a lane's state, the most significant first. STORE_WORDS is its inverse.
#define LOAD_WORDS(lane, w3, w2, w1, w0, x) \
	VMOVD   (64*w0+4*lane)(DI), x;         \
	VPINSRD $1, (64*w1+4*lane)(DI), x, x; \
	VPINSRD $2, (64*w2+4*lane)(DI), x, x; \
	VPINSRD $3, (64*w3+4*lane)(DI), x, x

#define STORE_WORDS(lane, w3, w2, w1, w0, x) \
	VMOVD   x, (64*w0+4*lane)(DI);     \
	VPEXTRD $1, x, (64*w1+4*lane)(DI); \
	VPEXTRD $2, x, (64*w2+4*lane)(DI); \
	VPEXTRD $3, x, (64*w3+4*lane)(DI)

// LOAD reads four big-endian words of the block of each lane.
#define LOAD(index, first, second) \
	VMOVDQU (16*index)(R8), first;  \
	VMOVDQU (16*index)(R9), second; \
	VPSHUFB X14, first, first;      \
	VPSHUFB X14, second, second

// ROUNDS runs four rounds of each lane. SHA256RNDS2 takes its words from X0 alone.
#define ROUNDS(index, first, second) \
	VPADDD      (16*index)(BX), first, X13;  \
	VPADDD      (16*index)(BX), second, X15; \
	VMOVDQA     X13, X0;                     \
	SHA256RNDS2 X0, X1, X2;                  \
	VMOVDQA     X15, X0;                     \
	SHA256RNDS2 X0, X7, X8;                  \
	VPSHUFD     $0x0e, X13, X0;              \
	SHA256RNDS2 X0, X2, X1;                  \
	VPSHUFD     $0x0e, X15, X0;              \
	SHA256RNDS2 X0, X8, X7

// SCHEDULE replaces w16 with the next four words. The suffix of an argument is the age of its first word in rounds.
#define SCHEDULE(w16, w12, w8, w4) \
	SHA256MSG1 w12, w16;        \
	VPALIGNR   $4, w8, w4, X13; \
	VPADDD     X13, w16, w16;   \
	SHA256MSG2 w4, w16

#define SCHEDULED_ROUNDS(index) \
	SCHEDULE(X3, X4, X5, X6);    \
	SCHEDULE(X9, X10, X11, X12); \
	ROUNDS((index+0), X3, X9);   \
	SCHEDULE(X4, X5, X6, X3);    \
	SCHEDULE(X10, X11, X12, X9); \
	ROUNDS((index+1), X4, X10);  \
	SCHEDULE(X5, X6, X3, X4);    \
	SCHEDULE(X11, X12, X9, X10); \
	ROUNDS((index+2), X5, X11);  \
	SCHEDULE(X6, X3, X4, X5);    \
	SCHEDULE(X12, X9, X10, X11); \
	ROUNDS((index+3), X6, X12)

// func compressPair(state *laneState, inputs *[16]*byte, offsets *[16]int, blockCount int, constants *[64]uint32)
TEXT ·compressPair(SB), NOSPLIT, $64-40
	MOVQ    state+0(FP), DI
	MOVQ    inputs+8(FP), SI
	MOVQ    offsets+16(FP), AX
	MOVQ    blockCount+24(FP), CX
	MOVQ    constants+32(FP), BX
	MOVQ    0(SI), R8
	ADDQ    0(AX), R8
	MOVQ    8(SI), R9
	ADDQ    8(AX), R9
	VMOVDQU byteSwap<>(SB), X14
	LOAD_WORDS(0, 0, 1, 4, 5, X1)
	LOAD_WORDS(0, 2, 3, 6, 7, X2)
	LOAD_WORDS(1, 0, 1, 4, 5, X7)
	LOAD_WORDS(1, 2, 3, 6, 7, X8)

block:
	VMOVDQU X1, 0(SP)
	VMOVDQU X2, 16(SP)
	VMOVDQU X7, 32(SP)
	VMOVDQU X8, 48(SP)
	LOAD(0, X3, X9)
	ROUNDS(0, X3, X9)
	LOAD(1, X4, X10)
	ROUNDS(1, X4, X10)
	LOAD(2, X5, X11)
	ROUNDS(2, X5, X11)
	LOAD(3, X6, X12)
	ROUNDS(3, X6, X12)
	SCHEDULED_ROUNDS(4)
	SCHEDULED_ROUNDS(8)
	SCHEDULED_ROUNDS(12)
	VPADDD 0(SP), X1, X1
	VPADDD 16(SP), X2, X2
	VPADDD 32(SP), X7, X7
	VPADDD 48(SP), X8, X8
	ADDQ   $64, R8
	ADDQ   $64, R9
	DECQ   CX
	JNZ    block

	STORE_WORDS(0, 0, 1, 4, 5, X1)
	STORE_WORDS(0, 2, 3, 6, 7, X2)
	STORE_WORDS(1, 0, 1, 4, 5, X7)
	STORE_WORDS(1, 2, 3, 6, 7, X8)
	RET

DATA byteSwap<>+0(SB)/8, $0x0405060700010203
DATA byteSwap<>+8(SB)/8, $0x0c0d0e0f08090a0b
GLOBL byteSwap<>(SB), RODATA|NOPTR, $16
