package verify

import (
	"slices"
	"unsafe"
)

// point8 is eight points in extended coordinates: x = X/Z, y = Y/Z and xy = T/Z.
// The formulas are those of RFC 8032, section 5.1.4. They are complete: they hold
// for all points of the curve, whether equal, opposite or of small order.
type point8 struct {
	x, y, z, t field8
	_          [4][8]uint64 // so that a row is whole cache lines
}

// row is one lane of a point8.
type row [24]uint64

// affine is a decoded point, ready to be added. It fills two cache lines. The limbs of xy2d are
// as mul leaves them, below those of 2p, so that it can be negated.
type affine struct {
	yMinusX, yPlusX, xy2d limbs
	_                     uint64
}

// step names an affine for each lane: twice its place in a list, plus one to subtract it.
type step [8]uint16

// lookAhead is how many steps addAffines reads past its last. They may hold anything.
const lookAhead = 2

var (
	identity     = point8{y: one[0], z: one[0]}
	identityRows = [8]row(slices.Repeat([]row{{5: 1, 10: 1}}, 8))
)

// gather loads each lane of p from its row.
func gather(p *point8, rows *[8]*row) {
	if hasIFMA {
		gatherIFMA(p, rows)
	} else {
		gatherAVX2(p, rows)
	}
}

// scatter stores each lane of p in its row.
func scatter(p *point8, rows *[8]*row) {
	if hasIFMA {
		scatterIFMA(p, rows)
	} else {
		scatterAVX2(p, rows)
	}
}

// addPoints adds q to p, lane by lane. twoD must hold 2d.
func addPoints(p, q *point8, twoD *field8) {
	if hasIFMA {
		addPointsIFMA(p, q, twoD)
	} else {
		addPointsAVX2(p, q, twoD)
	}
}

// addAffines takes at least one step from a point, and sets the trail to the sum after each. The point may be
// in the trail. X, Y and Z may be loose, and are so in the trail, so any other use needs tighten.
func addAffines(from *point8, trail []point8, list []affine, steps []step) {
	_, _ = trail[len(steps)-1], steps[:len(steps)+lookAhead]
	if hasIFMA {
		addAffinesIFMA(from, &trail[0], &list[0], steps)
	} else {
		addAffinesAVX2(from, &trail[0], &list[0], steps)
	}
}

func (p *point8) tighten() {
	xyz := unsafe.Slice(&p.x, 3)
	add(xyz, xyz, zero[:])
}

// double doubles p the given number of times, which must be at least one.
func double(p *point8, times int) {
	if hasIFMA {
		doubleIFMA(p, times)
	} else {
		doubleAVX2(p, times)
	}
}

func (p *point8) add(q *point8) { addPoints(p, q, &twoD[0]) }

// take copies one lane of p.
func (r *row) take(p *point8, lane int) {
	lane &= 7
	r[0], r[1], r[2], r[3], r[4] = p.x[0][lane], p.x[1][lane], p.x[2][lane], p.x[3][lane], p.x[4][lane]
	r[5], r[6], r[7], r[8], r[9] = p.y[0][lane], p.y[1][lane], p.y[2][lane], p.y[3][lane], p.y[4][lane]
	r[10], r[11], r[12], r[13], r[14] = p.z[0][lane], p.z[1][lane], p.z[2][lane], p.z[3][lane], p.z[4][lane]
	r[15], r[16], r[17], r[18], r[19] = p.t[0][lane], p.t[1][lane], p.t[2][lane], p.t[3][lane], p.t[4][lane]
}

// smallLanes returns a bit for each lane whose point is of small order. It spoils p.
func (p *point8) smallLanes() (small uint8) {
	double(p, 3)
	c := []field8{p.x, p.y, p.z}
	normalize(c, c)
	for lane := range 8 {
		// Z is never zero on the curve. Asking keeps a point that was never set from passing.
		if c[0].isZero(lane) && c[1].get(lane) == c[2].get(lane) && !c[2].isZero(lane) {
			small |= 1 << lane
		}
	}
	return small
}

func rowsOf(rows *[8]row) *[8]*row {
	return &[8]*row{&rows[0], &rows[1], &rows[2], &rows[3], &rows[4], &rows[5], &rows[6], &rows[7]}
}

const round = 8 * len(wide{})

// decoder is the scratch space to decode a round of points at a time.
type decoder struct{ x, y, u, v, a, b wide }

// decode follows RFC 8032, section 5.1.3, for canonical encodings. point then gives each.
func (d *decoder) decode(encodings [][32]byte, onCurve []bool) {
	n := (len(encodings) + 7) / 8
	x, y, u, v, a, b := d.x[:n], d.y[:n], d.u[:n], d.v[:n], d.a[:n], d.b[:n]
	for i := range encodings {
		y[i/8].set(i%8, limbsOf(&encodings[i]))
	}
	// x^2 = u/v, where u = y^2-1, and v = dy^2+1 is never zero.
	square(a, y, 1)
	sub(u, a, one[:])
	mul(v, a, curveD[:])
	add(v, v, one[:])
	// x = u(uv)^((p-5)/8) makes vx^2 = u(uv)^((p-1)/4), which is u or -u just if u/v is a square.
	mul(a, u, v)
	power(x, a, b)
	mul(x, x, u)
	square(a, x, 1)
	mul(a, a, v)
	sub(v, a, u)
	add(u, a, u)
	normalize(v, v) // zero if x is a root
	normalize(u, u) // zero if x times the root of -1 is
	var turn, flip [len(wide{})]uint8
	for i := range encodings {
		root, turned := v[i/8].isZero(i%8), u[i/8].isZero(i%8)
		onCurve[i] = root || turned
		turn[i/8] |= bit(turned) << (i % 8)
	}
	mul(a, x, sqrtM1[:])
	for g := range n {
		choose(&x[g], &a[g], turn[g])
	}
	normalize(x, x)
	for i := range encodings {
		flip[i/8] |= (uint8(x[i/8][0][i%8])&1 ^ encodings[i][31]>>7) << (i % 8)
	}
	sub(a, zero[:], x)
	for g := range n {
		choose(&x[g], &a[g], flip[g])
	}
	sub(u, y, x)
	add(v, y, x)
	mul(a, x, y)
	mul(a, a, twoD[:])
}

func (d *decoder) point(i int, out *affine) {
	g, lane := i/8, i&7
	for j := range out.xy2d {
		out.yMinusX[j], out.yPlusX[j], out.xy2d[j] = d.u[g][j][lane], d.v[g][j][lane], d.a[g][j][lane]
	}
}

func bit(b bool) uint8 {
	if b {
		return 1
	}
	return 0
}
