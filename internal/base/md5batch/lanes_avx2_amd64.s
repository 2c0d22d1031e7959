#include "textflag.h"

// Y8 to Y11 hold the state of lanes 0 to 7, and Y12 to Y15 that of lanes 8 to 15. The two halves
// hide each other's latency. The frame holds word n of every lane at offset 64*n.

// LOAD reads 16 bytes of lane and of lane+4.
#define LOAD(lane, offset, low, whole) \
	MOVQ        (8*(lane))(SI), R8    \
	MOVQ        (8*(lane)+32)(SI), R9 \
	VMOVDQU     offset(R8)(AX*1), low \
	VINSERTI128 $1, offset(R9)(AX*1), whole, whole

// TRANSPOSE stores the 4 words at offset of the 8 lanes from lane.
#define TRANSPOSE(lane, offset) \
	LOAD(lane, offset, X0, Y0)                 \
	LOAD(lane+1, offset, X1, Y1)               \
	LOAD(lane+2, offset, X2, Y2)               \
	LOAD(lane+3, offset, X3, Y3)               \
	VPUNPCKLDQ  Y1, Y0, Y4                     \
	VPUNPCKHDQ  Y1, Y0, Y5                     \
	VPUNPCKLDQ  Y3, Y2, Y6                     \
	VPUNPCKHDQ  Y3, Y2, Y7                     \
	VPUNPCKLQDQ Y6, Y4, Y0                     \
	VPUNPCKHQDQ Y6, Y4, Y1                     \
	VPUNPCKLQDQ Y7, Y5, Y2                     \
	VPUNPCKHQDQ Y7, Y5, Y3                     \
	VMOVDQA     Y0, (16*offset+4*lane)(BX)     \
	VMOVDQA     Y1, (16*offset+4*lane+64)(BX)  \
	VMOVDQA     Y2, (16*offset+4*lane+128)(BX) \
	VMOVDQA     Y3, (16*offset+4*lane+192)(BX)

// The functions of RFC 1321 leave their result in Y0. Y6 is all ones.
#define F(b, c, d) VPXOR c, d, Y0; VPAND b, Y0, Y0; VPXOR d, Y0, Y0
#define G(b, c, d) VPANDN c, d, Y0; VPAND b, d, Y1; VPOR Y1, Y0, Y0
#define H(b, c, d) VPXOR c, d, Y0; VPXOR b, Y0, Y0
#define I(b, c, d) VPXOR Y6, d, Y0; VPOR b, Y0, Y0; VPXOR c, Y0, Y0

// HALF_STEP is a = b + ((a + function(b, c, d) + word + Y7) <<< shift).
#define HALF_STEP(function, a, b, c, d, offset, shift) \
	VPADDD (offset)(BX), Y7, Y2 \
	VPADDD Y2, a, a             \
	function(b, c, d)           \
	VPADDD Y0, a, a             \
	VPSLLD $shift, a, Y0        \
	VPSRLD $(32-shift), a, a    \
	VPOR   Y0, a, a             \
	VPADDD b, a, a

#define STEP(function, a, b, c, d, e, f, g, h, word, step, shift) \
	VPBROADCASTD (4*(step))(DX), Y7                 \
	HALF_STEP(function, a, b, c, d, 64*word, shift) \
	HALF_STEP(function, e, f, g, h, 64*word+32, shift)

#define STEP4(function, step, w0, w1, w2, w3, s0, s1, s2, s3) \
	STEP(function, Y8, Y9, Y10, Y11, Y12, Y13, Y14, Y15, w0, step, s0)   \
	STEP(function, Y11, Y8, Y9, Y10, Y15, Y12, Y13, Y14, w1, step+1, s1) \
	STEP(function, Y10, Y11, Y8, Y9, Y14, Y15, Y12, Y13, w2, step+2, s2) \
	STEP(function, Y9, Y10, Y11, Y8, Y13, Y14, Y15, Y12, w3, step+3, s3)

#define ROUND_F(step, w0, w1, w2, w3) STEP4(F, step, w0, w1, w2, w3, 7, 12, 17, 22)
#define ROUND_G(step, w0, w1, w2, w3) STEP4(G, step, w0, w1, w2, w3, 5, 9, 14, 20)
#define ROUND_H(step, w0, w1, w2, w3) STEP4(H, step, w0, w1, w2, w3, 4, 11, 16, 23)
#define ROUND_I(step, w0, w1, w2, w3) STEP4(I, step, w0, w1, w2, w3, 6, 10, 15, 21)

#define LOAD_STATE(offset, state) VMOVDQU offset(DI), state
#define ADD_STATE(offset, state) VPADDD offset(DI), state, state; VMOVDQU state, offset(DI)
#define FOR_STATES(do) do(0, Y8); do(64, Y9); do(128, Y10); do(192, Y11); do(32, Y12); do(96, Y13); do(160, Y14); do(224, Y15)

// func hashBlocksAVX2(states *[4][16]uint32, inputs *[16]*byte, size int, constants *[64]uint32)
TEXT ·hashBlocksAVX2(SB), 0, $1056-32
	MOVQ states+0(FP), DI
	MOVQ inputs+8(FP), SI
	MOVQ size+16(FP), CX
	MOVQ constants+24(FP), DX
	LEAQ 31(SP), BX
	ANDQ $-32, BX
	XORQ AX, AX
	FOR_STATES(LOAD_STATE)

block:
	TRANSPOSE(0, 0)
	TRANSPOSE(8, 0)
	TRANSPOSE(0, 16)
	TRANSPOSE(8, 16)
	TRANSPOSE(0, 32)
	TRANSPOSE(8, 32)
	TRANSPOSE(0, 48)
	TRANSPOSE(8, 48)
	VPCMPEQD Y6, Y6, Y6
	ROUND_F(0, 0, 1, 2, 3)
	ROUND_F(4, 4, 5, 6, 7)
	ROUND_F(8, 8, 9, 10, 11)
	ROUND_F(12, 12, 13, 14, 15)
	ROUND_G(16, 1, 6, 11, 0)
	ROUND_G(20, 5, 10, 15, 4)
	ROUND_G(24, 9, 14, 3, 8)
	ROUND_G(28, 13, 2, 7, 12)
	ROUND_H(32, 5, 8, 11, 14)
	ROUND_H(36, 1, 4, 7, 10)
	ROUND_H(40, 13, 0, 3, 6)
	ROUND_H(44, 9, 12, 15, 2)
	ROUND_I(48, 0, 7, 14, 5)
	ROUND_I(52, 12, 3, 10, 1)
	ROUND_I(56, 8, 15, 6, 13)
	ROUND_I(60, 4, 11, 2, 9)
	FOR_STATES(ADD_STATE)
	ADDQ $64, AX
	CMPQ AX, CX
	JB   block

	VZEROUPPER
	RET
