// SHA-256 of 16 independent messages. Each register holds one 32-bit word of every lane:
// Z0 to Z7 are the working variables, Z16 to Z31 the last 16 words of the message schedule, and Z8 to Z11 temporary.

#include "textflag.h"

// Truth tables for VPTERNLOGD.
#define XOR3 $0x96
#define CHOOSE $0xca
#define MAJORITY $0xe8

// LOAD reads the block of a lane at the block offset DX, as big-endian words.
#define LOAD(lane, w) \
	MOVQ      (8*lane)(SI), AX; \
	ADDQ      (8*lane)(R9), AX; \
	VMOVDQU32 (AX)(DX*1), w;    \
	VPSHUFB   Z15, w, w

// TRANSPOSE_WORDS transposes the 4x4 matrix of words in each 128-bit quarter.
#define TRANSPOSE_WORDS(a, b, c, d) \
	VPUNPCKLDQ  b, a, Z8;   \
	VPUNPCKHDQ  b, a, Z9;   \
	VPUNPCKLDQ  d, c, Z10;  \
	VPUNPCKHDQ  d, c, Z11;  \
	VPUNPCKLQDQ Z10, Z8, a; \
	VPUNPCKHQDQ Z10, Z8, b; \
	VPUNPCKLQDQ Z11, Z9, c; \
	VPUNPCKHQDQ Z11, Z9, d

// TRANSPOSE_QUARTERS transposes the 4x4 matrix of 128-bit quarters.
#define TRANSPOSE_QUARTERS(a, b, c, d) \
	VSHUFI32X4 $0x44, b, a, Z8;   \
	VSHUFI32X4 $0xee, b, a, Z9;   \
	VSHUFI32X4 $0x44, d, c, Z10;  \
	VSHUFI32X4 $0xee, d, c, Z11;  \
	VSHUFI32X4 $0x88, Z10, Z8, a; \
	VSHUFI32X4 $0xdd, Z10, Z8, b; \
	VSHUFI32X4 $0x88, Z11, Z9, c; \
	VSHUFI32X4 $0xdd, Z11, Z9, d

// SIGMA sets Z8 to the XOR of two rotations of x, and a third rotation or a shift.
#define SIGMA(x, first, second, operation, third) \
	VPRORD     $first, x, Z8;  \
	VPRORD     $second, x, Z9; \
	operation  $third, x, Z10; \
	VPTERNLOGD XOR3, Z10, Z9, Z8

// SCHEDULE replaces w16 with the next word. The suffix of an argument is its age in rounds.
#define SCHEDULE(w16, w15, w7, w2) \
	VPADDD w7, w16, w16;           \
	SIGMA(w15, 7, 18, VPSRLD, 3);  \
	VPADDD Z8, w16, w16;           \
	SIGMA(w2, 17, 19, VPSRLD, 10); \
	VPADDD Z8, w16, w16

// ROUND leaves the new a in h and the new e in d. BX points to the constants of the current 16 rounds.
#define ROUND(a, b, c, d, e, f, g, h, w, index) \
	VPADDD.BCST (4*index)(BX), w, Z11; \
	VPADDD      Z11, h, h;             \
	VMOVDQA32   e, Z11;                \
	VPTERNLOGD  CHOOSE, g, f, Z11;     \
	VPADDD      Z11, h, h;             \
	SIGMA(e, 6, 11, VPRORD, 25);       \
	VPADDD      Z8, h, h;              \
	VPADDD      h, d, d;               \
	VMOVDQA32   a, Z11;                \
	VPTERNLOGD  MAJORITY, c, b, Z11;   \
	SIGMA(a, 2, 13, VPRORD, 22);       \
	VPADDD      Z11, h, h;             \
	VPADDD      Z8, h, h

#define ACCUMULATE(index, x) \
	VPADDD    (64*index)(DI), x, x; \
	VMOVDQU32 x, (64*index)(DI)

// func compressAVX512(state *laneState, inputs *[16]*byte, offsets *[16]int, blockCount int, constants *[64]uint32)
TEXT ·compressAVX512(SB), NOSPLIT, $0-40
	MOVQ            state+0(FP), DI
	MOVQ            inputs+8(FP), SI
	MOVQ            offsets+16(FP), R9
	MOVQ            blockCount+24(FP), CX
	XORQ            DX, DX
	VBROADCASTI32X4 byteSwap<>(SB), Z15
	VMOVDQU32       0(DI), Z0
	VMOVDQU32       64(DI), Z1
	VMOVDQU32       128(DI), Z2
	VMOVDQU32       192(DI), Z3
	VMOVDQU32       256(DI), Z4
	VMOVDQU32       320(DI), Z5
	VMOVDQU32       384(DI), Z6
	VMOVDQU32       448(DI), Z7

block:
	LOAD(0, Z16)
	LOAD(1, Z17)
	LOAD(2, Z18)
	LOAD(3, Z19)
	LOAD(4, Z20)
	LOAD(5, Z21)
	LOAD(6, Z22)
	LOAD(7, Z23)
	LOAD(8, Z24)
	LOAD(9, Z25)
	LOAD(10, Z26)
	LOAD(11, Z27)
	LOAD(12, Z28)
	LOAD(13, Z29)
	LOAD(14, Z30)
	LOAD(15, Z31)
	TRANSPOSE_WORDS(Z16, Z17, Z18, Z19)
	TRANSPOSE_WORDS(Z20, Z21, Z22, Z23)
	TRANSPOSE_WORDS(Z24, Z25, Z26, Z27)
	TRANSPOSE_WORDS(Z28, Z29, Z30, Z31)
	TRANSPOSE_QUARTERS(Z16, Z20, Z24, Z28)
	TRANSPOSE_QUARTERS(Z17, Z21, Z25, Z29)
	TRANSPOSE_QUARTERS(Z18, Z22, Z26, Z30)
	TRANSPOSE_QUARTERS(Z19, Z23, Z27, Z31)

	MOVQ constants+32(FP), BX
	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z16, 0)
	ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z17, 1)
	ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z18, 2)
	ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z19, 3)
	ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z20, 4)
	ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z21, 5)
	ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z22, 6)
	ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z23, 7)
	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z24, 8)
	ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z25, 9)
	ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z26, 10)
	ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z27, 11)
	ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z28, 12)
	ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z29, 13)
	ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z30, 14)
	ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z31, 15)
	MOVQ $3, R8

rounds:
	ADDQ $64, BX
	SCHEDULE(Z16, Z17, Z25, Z30)
	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z16, 0)
	SCHEDULE(Z17, Z18, Z26, Z31)
	ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z17, 1)
	SCHEDULE(Z18, Z19, Z27, Z16)
	ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z18, 2)
	SCHEDULE(Z19, Z20, Z28, Z17)
	ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z19, 3)
	SCHEDULE(Z20, Z21, Z29, Z18)
	ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z20, 4)
	SCHEDULE(Z21, Z22, Z30, Z19)
	ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z21, 5)
	SCHEDULE(Z22, Z23, Z31, Z20)
	ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z22, 6)
	SCHEDULE(Z23, Z24, Z16, Z21)
	ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z23, 7)
	SCHEDULE(Z24, Z25, Z17, Z22)
	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z24, 8)
	SCHEDULE(Z25, Z26, Z18, Z23)
	ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z25, 9)
	SCHEDULE(Z26, Z27, Z19, Z24)
	ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z26, 10)
	SCHEDULE(Z27, Z28, Z20, Z25)
	ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z27, 11)
	SCHEDULE(Z28, Z29, Z21, Z26)
	ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z28, 12)
	SCHEDULE(Z29, Z30, Z22, Z27)
	ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z29, 13)
	SCHEDULE(Z30, Z31, Z23, Z28)
	ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z30, 14)
	SCHEDULE(Z31, Z16, Z24, Z29)
	ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z31, 15)
	DECQ R8
	JNZ  rounds

	ACCUMULATE(0, Z0)
	ACCUMULATE(1, Z1)
	ACCUMULATE(2, Z2)
	ACCUMULATE(3, Z3)
	ACCUMULATE(4, Z4)
	ACCUMULATE(5, Z5)
	ACCUMULATE(6, Z6)
	ACCUMULATE(7, Z7)
	ADDQ $64, DX
	DECQ CX
	JNZ  block
	VZEROUPPER
	RET

DATA byteSwap<>+0(SB)/8, $0x0405060700010203
DATA byteSwap<>+8(SB)/8, $0x0c0d0e0f08090a0b
GLOBL byteSwap<>(SB), RODATA|NOPTR, $16
