package main

import (
	"slices"
	"sort"
)

// witnesses counts the lanes that list b, and list a later or never.
func witnesses(b, a []int64) (count int) {
	for lane := range b {
		if b[lane] < a[lane] {
			count++
		}
	}
	return count
}

// minima covers some rows, and holds each lane's lowest stamp among them. No
// row has fewer witnesses against it than that one, so every pair can be judged
// without visiting most.
type minima struct {
	low, high   int
	row         []int64
	left, right *minima
}

func buildMinima(rows [][]int64, low, high int) *minima {
	m := &minima{low: low, high: high, row: rows[low]}
	if high-low > 1 {
		m.left, m.right = buildMinima(rows, low, (low+high)/2), buildMinima(rows, (low+high)/2, high)
		m.row = slices.Clone(m.left.row)
		for lane, stamp := range m.right.row {
			m.row[lane] = min(m.row[lane], stamp)
		}
	}
	return m
}

// find returns a row from first on against which b has at most limit witnesses, or -1.
func (m *minima) find(b []int64, first, limit int) int {
	if m.high <= first || witnesses(b, m.row) > limit {
		return -1
	}
	if m.left == nil {
		return m.low
	}
	if found := m.left.find(b, first, limit); found >= 0 {
		return found
	}
	return m.right.find(b, first, limit)
}

// judge looks for a later entry A that should have come before an earlier entry B.
// It does not need to know who lied: the promises must hold for any f lanes.
// A report that is in doubt speaks for B, and not for A.
func (s *stamps) judge(v *verdict, g *network) {
	count, sure := len(s.rows), s.sureRows()
	if count == 0 {
		return
	}
	// A has reached n-f lanes at reached[A]. soonest[i] is the least of reached[i:].
	reached, soonest := make([]int64, count), make([]int64, count+1)
	soonest[count] = missing
	for i, row := range slices.Backward(sure) {
		reached[i] = slices.Sorted(slices.Values(row))[g.n-g.f-1]
		soonest[i] = min(soonest[i+1], reached[i])
	}
	index := buildMinima(sure, 0, count)
	for i, b := range s.rows {
		breach := func(c check, a int) {
			v.breach(c, "position %d (batch %d, stamps %v) is after %d (batch %d, stamps %v)",
				s.entries[a].Position, s.entries[a].Batch, s.rows[a], s.entries[i].Position, s.entries[i].Batch, b)
		}
		sorted := slices.Sorted(slices.Values(b))
		if sorted[2*g.f] == missing {
			v.breach(checkReports, "position %d is in fewer than 2f+1 lanes", s.entries[i].Position)
			continue
		}
		nextBatch := i + sort.Search(count-i, func(j int) bool { return s.entries[i+j].Batch > s.entries[i].Batch })
		if a := index.find(b, nextBatch, g.f); a >= 0 {
			breach(checkBatches, a)
		}
		if a := index.find(b, i+1, 0); a >= 0 {
			breach(checkDispute, a)
		}
		for a := i + 1; soonest[a] < sorted[g.f]; a++ {
			if reached[a] < sorted[g.f] && separated(sure[a], b, g.n-g.f) {
				breach(checkAhead, a)
				break
			}
		}
	}
	for _, c := range []check{checkBatches, checkDispute, checkAhead} {
		v.count(c, count)
	}
}

// separated reports whether, at some moment, enough lanes had a and did not have b.
func separated(a, b []int64, enough int) bool {
	return slices.ContainsFunc(a, func(moment int64) bool {
		lanes := 0
		for lane := range a {
			if a[lane] <= moment && moment < b[lane] {
				lanes++
			}
		}
		return lanes >= enough
	})
}
