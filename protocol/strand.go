package protocol

// The feed is cut into strides. Stride n has the units that begin at the StridePositions
// positions from n × StridePositions on.
const StridePositions = 768

// MaxStrands is the most strands into which a reader can split the feed.
const MaxStrands = 32

// Strand is one of several connections that carry the feed in turn, a stride at a time.
// One connection cannot carry much on a long link. The zero Strand is the whole feed.
type Strand struct{ Index, Of uint8 }

// StrandAt returns which of so many strands has the page that starts at a position. That
// is so unless the page before it ended inside a bundle.
func StrandAt(position uint64, strands int) int {
	return int(position / StridePositions % uint64(strands))
}

// Next returns a position if its stride is s's, and otherwise the start of s's next stride.
func (s Strand) Next(position uint64) uint64 {
	if s.Of == 0 || position >= maxTreeSize {
		return position
	}
	if ahead := (int(s.Index) + int(s.Of) - StrandAt(position, int(s.Of))) % int(s.Of); ahead > 0 {
		return (position/StridePositions + uint64(ahead)) * StridePositions
	}
	return position
}

// Valid reports whether s is one of 2 to MaxStrands.
func (s Strand) Valid() bool { return s.Index < s.Of && s.Of >= 2 && s.Of <= MaxStrands }

var errStrand = Errorf(CodeMalformed, "a strand must be one of 2 to %d, counted from 0", MaxStrands)

func (r *Reader) follow() *Follow {
	f := &Follow{From: r.Uint64()}
	if r.Len() > 0 {
		if f.Strand = (Strand{r.Uint8(), r.Uint8()}); !f.Strand.Valid() {
			r.Fail(errStrand)
		}
	}
	return f
}
