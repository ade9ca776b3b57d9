package verify

import "golang.org/x/sys/cpu"

// The lanes have two machines, which take and give the same limbs.
var (
	hasIFMA  = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512IFMA
	hasLanes = hasIFMA || cpu.X86.HasAVX2
)

//go:noescape
func mulIFMA(out, a, b []field8)

//go:noescape
func mulAVX2(out, a, b []field8)

//go:noescape
func addIFMA(out, a, b []field8)

//go:noescape
func addAVX2(out, a, b []field8)

//go:noescape
func subIFMA(out, a, b []field8)

//go:noescape
func subAVX2(out, a, b []field8)

//go:noescape
func squareIFMA(out, a []field8, times int)

//go:noescape
func squareAVX2(out, a []field8, times int)

//go:noescape
func normalizeIFMA(out, a []field8)

//go:noescape
func normalizeAVX2(out, a []field8)

//go:noescape
func chooseIFMA(f, other *field8, which uint8)

//go:noescape
func chooseAVX2(f, other *field8, which uint8)

//go:noescape
func gatherIFMA(p *point8, rows *[8]*row)

//go:noescape
func gatherAVX2(p *point8, rows *[8]*row)

//go:noescape
func scatterIFMA(p *point8, rows *[8]*row)

//go:noescape
func scatterAVX2(p *point8, rows *[8]*row)

//go:noescape
func addPointsIFMA(p, q *point8, twoD *field8)

//go:noescape
func addPointsAVX2(p, q *point8, twoD *field8)

//go:noescape
func addAffinesIFMA(from, trail *point8, list *affine, steps []step)

//go:noescape
func addAffinesAVX2(from, trail *point8, list *affine, steps []step)

//go:noescape
func doubleIFMA(p *point8, times int)

//go:noescape
func doubleAVX2(p *point8, times int)
