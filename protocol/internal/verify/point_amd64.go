package verify

import "slices"

// point8 is eight points in extended coordinates: x = X/Z, y = Y/Z and xy = T/Z.
// The formulas are those of RFC 8032, section 5.1.4. They are complete: they hold
// for all points of the curve, whether equal, opposite or of small order.
type point8 struct {
	x, y, z, t field8
	_          [4][8]uint64 // so that a row is whole cache lines
}

// row is one lane of a point8.
type row [24]uint64

// affine is a decoded point, ready to be added. It fills two cache lines.
type affine struct {
	yMinusX, yPlusX, xy2d limbs
	_                     uint64
}

// step names an affine for each lane, by its place in a list.
type step [8]uint32

var (
	identity     = point8{y: one[0], z: one[0]}
	identityRows = [8]row(slices.Repeat([]row{{5: 1, 10: 1}}, 8))
)

// setNegative needs an xy2d as mul leaves it, whose limbs are below those of 2p.
func (a *affine) setNegative(of *affine) {
	const first, rest = 2 * (limbMask - 18), 2 * limbMask
	t := &of.xy2d
	a.yMinusX, a.yPlusX, a.xy2d = of.yPlusX, of.yMinusX, limbs{first - t[0], rest - t[1], rest - t[2], rest - t[3], rest - t[4]}
}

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

// addAffine adds to p the points of a list that the first step names. It has those of the second
// fetched into the cache, and they need not exist.
func addAffine(p *point8, list *affine, steps *[2]step) {
	if hasIFMA {
		addAffineIFMA(p, list, steps)
	} else {
		addAffineAVX2(p, list, steps)
	}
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

// take copies one lane of q.
func (p *point8) take(q *point8, lane int) {
	lane &= 7
	for i := range p.x {
		p.x[i][lane], p.y[i][lane], p.z[i][lane], p.t[i][lane] = q.x[i][lane], q.y[i][lane], q.z[i][lane], q.t[i][lane]
	}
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

// decoder is the scratch space to decode 64 points at a time.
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
