// TRANSPOSE turns the 8 by 8 words of Z0 to Z7 into Z8 to Z15, and spoils the former.
#define PAIR(a, b, low, high) VPUNPCKLQDQ b, a, low; VPUNPCKHQDQ b, a, high
#define QUAD(a, b, even, odd) VSHUFI64X2 $0x88, b, a, even; VSHUFI64X2 $0xdd, b, a, odd
#define TRANSPOSE \
	PAIR(Z0, Z1, Z8, Z9); PAIR(Z2, Z3, Z10, Z11); PAIR(Z4, Z5, Z12, Z13); PAIR(Z6, Z7, Z14, Z15); \
	QUAD(Z8, Z10, Z0, Z2); QUAD(Z9, Z11, Z1, Z3); QUAD(Z12, Z14, Z4, Z6); QUAD(Z13, Z15, Z5, Z7); \
	QUAD(Z0, Z4, Z8, Z12); QUAD(Z1, Z5, Z9, Z13); QUAD(Z2, Z6, Z10, Z14); QUAD(Z3, Z7, Z11, Z15)

// LOAD8 loads Z0 to Z7 from m, m+step, and so on.
#define LOAD8(m, step) \
	VMOVDQU64 m, Z0; VMOVDQU64 step+m, Z1; VMOVDQU64 2*step+m, Z2; VMOVDQU64 3*step+m, Z3; \
	VMOVDQU64 4*step+m, Z4; VMOVDQU64 5*step+m, Z5; VMOVDQU64 6*step+m, Z6; VMOVDQU64 7*step+m, Z7

// STORE8 stores Z8 to Z15 likewise.
#define STORE8(m, step) \
	VMOVDQU64 Z8, m; VMOVDQU64 Z9, step+m; VMOVDQU64 Z10, 2*step+m; VMOVDQU64 Z11, 3*step+m; \
	VMOVDQU64 Z12, 4*step+m; VMOVDQU64 Z13, 5*step+m; VMOVDQU64 Z14, 6*step+m; VMOVDQU64 Z15, 7*step+m
