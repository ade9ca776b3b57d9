package simd

// Pass compares a query of 4f+1 codes, which is padded like a row, with a sheet. It sets in hits the live columns
// that may exceed the query in at most most lanes, which is below 32, and returns the tiles that have any.
func (k Kernel) Pass(hits *Group, s *Sheet, query []int32, most int) uint16 {
	if _, _ = query[:Padded(len(query))], s.rows[len(query)*GroupGrades-1]; k == Portable {
		return s.passPortable(hits, query, most)
	}
	return passAVX2(hits, &s.Live, &s.rows[0], &s.scales[0], &query[0], len(query), most)
}

func (k Kernel) bounds(cells []int32, stride int) (low, high int32) {
	if k == Portable {
		return boundsPortable(cells, stride)
	}
	return boundsAVX2(&cells[0], stride)
}

func (k Kernel) grade(rows *[GroupGrades]Group, cells []int32, stride int, scale *scales, i int) {
	if k == Portable {
		gradePortable(rows, cells, stride, scale, i)
		return
	}
	gradeAVX2(rows, &cells[0], stride, &scale.base[i])
}

//go:noescape
func passAVX2(hits, live, rows *Group, scales *scales, query *int32, lanes, most int) uint16

//go:noescape
func boundsAVX2(cells *int32, stride int) (low, high int32)

//go:noescape
func gradeAVX2(rows *[GroupGrades]Group, cells *int32, stride int, base *int32)
