package admit

import "slices"

const surgeBuckets = 1 << 11

// surging holds the hashes of accounts that have a usual rate, and send well over it. When all makers double,
// these few are most of the offer. One that finds no place here only has more of its frames checked.
type surging [surgeBuckets][ways]uint64

func (s *surging) add(hash uint64) {
	bucket := s[hash%surgeBuckets][:]
	if slices.Contains(bucket, hash) {
		return
	}
	if way := slices.Index(bucket, 0); way >= 0 {
		bucket[way] = hash
	}
}

// describe returns a copy of a filter with the present usual parts. It drops the accounts that have calmed down.
func (s *surging) describe(last filter, a *accounts) filter {
	f := slices.Clone(last)
	clear(f[hasherBytes:bitsFrom])
	for i := range s {
		for way, hash := range s[i] {
			if hash == 0 {
				continue
			}
			a.refresh(hash)
			t := a.find(hash)
			if rate, usual := t.offered*a.sending.perUnit, a.usual(t); surges(rate, usual) {
				f.setPart(hash, way, usual/rate)
			} else {
				s[i][way] = 0
			}
		}
	}
	return f
}

func surges(rate, usual float32) bool { return usual > 0 && rate > max(usual, lightRate) }
