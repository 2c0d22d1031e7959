#include "textflag.h"

// Z0 to Z15 hold one block of each lane, Z16 to Z19 the state, and Z20 to Z23 the state before the block.

#define LOAD(lane, block) \
	MOVQ       (8*lane)(SI), R8 \
	VMOVDQU32  (R8)(AX*1), block \
	PREFETCHT0 256(R8)(AX*1)

#define LOAD4(lane, a, b, c, d) LOAD(lane, a); LOAD((lane+1), b); LOAD((lane+2), c); LOAD((lane+3), d)

// TRANSPOSE_WORDS transposes the 4 x 4 words in each 128-bit column of its arguments.
#define TRANSPOSE_WORDS(a, b, c, d) \
	VPUNPCKLDQ  b, a, Z24     \
	VPUNPCKHDQ  b, a, Z25     \
	VPUNPCKLDQ  d, c, Z26     \
	VPUNPCKHDQ  d, c, Z27     \
	VPUNPCKLQDQ Z26, Z24, a   \
	VPUNPCKHQDQ Z26, Z24, b   \
	VPUNPCKLQDQ Z27, Z25, c   \
	VPUNPCKHQDQ Z27, Z25, d

// TRANSPOSE_COLUMNS transposes the 4 x 4 128-bit columns of its arguments.
#define TRANSPOSE_COLUMNS(a, b, c, d) \
	VSHUFI32X4 $0x88, b, a, Z24   \
	VSHUFI32X4 $0xdd, b, a, Z25   \
	VSHUFI32X4 $0x88, d, c, Z26   \
	VSHUFI32X4 $0xdd, d, c, Z27   \
	VSHUFI32X4 $0x88, Z26, Z24, a \
	VSHUFI32X4 $0x88, Z27, Z25, b \
	VSHUFI32X4 $0xdd, Z26, Z24, c \
	VSHUFI32X4 $0xdd, Z27, Z25, d

// STEP is a = b + ((a + function(b, c, d) + word + T[step]) <<< shift). function is a truth table
// whose index is d, b, c.
#define STEP(function, a, b, c, d, word, step, shift) \
	VPADDD      word, a, a            \
	VPADDD.BCST (4*(step))(DX), a, a  \
	VMOVDQA32   d, Z24                \
	VPTERNLOGD  $function, c, b, Z24  \
	VPADDD      Z24, a, a             \
	VPROLD      $shift, a, a          \
	VPADDD      b, a, a

#define STEP4(function, step, w0, w1, w2, w3, s0, s1, s2, s3) \
	STEP(function, Z16, Z17, Z18, Z19, w0, step, s0)   \
	STEP(function, Z19, Z16, Z17, Z18, w1, step+1, s1) \
	STEP(function, Z18, Z19, Z16, Z17, w2, step+2, s2) \
	STEP(function, Z17, Z18, Z19, Z16, w3, step+3, s3)

#define ROUND_F(step, w0, w1, w2, w3) STEP4(0xb8, step, w0, w1, w2, w3, 7, 12, 17, 22)
#define ROUND_G(step, w0, w1, w2, w3) STEP4(0xca, step, w0, w1, w2, w3, 5, 9, 14, 20)
#define ROUND_H(step, w0, w1, w2, w3) STEP4(0x96, step, w0, w1, w2, w3, 4, 11, 16, 23)
#define ROUND_I(step, w0, w1, w2, w3) STEP4(0x65, step, w0, w1, w2, w3, 6, 10, 15, 21)

// func hashBlocksAVX512(states *[4][16]uint32, inputs *[16]*byte, size int, constants *[64]uint32)
TEXT ·hashBlocksAVX512(SB), NOSPLIT, $0-32
	MOVQ states+0(FP), DI
	MOVQ inputs+8(FP), SI
	MOVQ size+16(FP), CX
	MOVQ constants+24(FP), DX
	XORQ AX, AX
	VMOVDQU32 0(DI), Z16
	VMOVDQU32 64(DI), Z17
	VMOVDQU32 128(DI), Z18
	VMOVDQU32 192(DI), Z19

block:
	LOAD4(0, Z0, Z1, Z2, Z3)
	LOAD4(4, Z4, Z5, Z6, Z7)
	LOAD4(8, Z8, Z9, Z10, Z11)
	LOAD4(12, Z12, Z13, Z14, Z15)
	TRANSPOSE_WORDS(Z0, Z1, Z2, Z3)
	TRANSPOSE_WORDS(Z4, Z5, Z6, Z7)
	TRANSPOSE_WORDS(Z8, Z9, Z10, Z11)
	TRANSPOSE_WORDS(Z12, Z13, Z14, Z15)
	TRANSPOSE_COLUMNS(Z0, Z4, Z8, Z12)
	TRANSPOSE_COLUMNS(Z1, Z5, Z9, Z13)
	TRANSPOSE_COLUMNS(Z2, Z6, Z10, Z14)
	TRANSPOSE_COLUMNS(Z3, Z7, Z11, Z15)

	// Register Zn now holds word n of every lane.
	VMOVDQA32 Z16, Z20
	VMOVDQA32 Z17, Z21
	VMOVDQA32 Z18, Z22
	VMOVDQA32 Z19, Z23
	ROUND_F(0, Z0, Z1, Z2, Z3)
	ROUND_F(4, Z4, Z5, Z6, Z7)
	ROUND_F(8, Z8, Z9, Z10, Z11)
	ROUND_F(12, Z12, Z13, Z14, Z15)
	ROUND_G(16, Z1, Z6, Z11, Z0)
	ROUND_G(20, Z5, Z10, Z15, Z4)
	ROUND_G(24, Z9, Z14, Z3, Z8)
	ROUND_G(28, Z13, Z2, Z7, Z12)
	ROUND_H(32, Z5, Z8, Z11, Z14)
	ROUND_H(36, Z1, Z4, Z7, Z10)
	ROUND_H(40, Z13, Z0, Z3, Z6)
	ROUND_H(44, Z9, Z12, Z15, Z2)
	ROUND_I(48, Z0, Z7, Z14, Z5)
	ROUND_I(52, Z12, Z3, Z10, Z1)
	ROUND_I(56, Z8, Z15, Z6, Z13)
	ROUND_I(60, Z4, Z11, Z2, Z9)
	VPADDD Z20, Z16, Z16
	VPADDD Z21, Z17, Z17
	VPADDD Z22, Z18, Z18
	VPADDD Z23, Z19, Z19
	ADDQ $64, AX
	CMPQ AX, CX
	JB   block

	VMOVDQU32 Z16, 0(DI)
	VMOVDQU32 Z17, 64(DI)
	VMOVDQU32 Z18, 128(DI)
	VMOVDQU32 Z19, 192(DI)
	VZEROUPPER
	RET
