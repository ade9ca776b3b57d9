package bucket

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/catchup"
	"tidewater/protocol"
)

const (
	nameFormat = "%016x-%016x-%016x-b%x-%x-p%x-%x-%08x.volume"
	// maxVolumeBytes is far above any volume, and below what one upload can take.
	maxVolumeBytes = 64 << 30

	pageNames   = 256
	cachedPages = 256
	// pageLife is how long another node's uploads may go unseen.
	pageLife = time.Minute
)

// volume is what an object's name claims.
type volume struct {
	// These are of one final block, which ends all that the volume has. So they rise together, whoever wrote it.
	height, size uint64
	time         protocol.Stamp

	blocks, positions archive.Range
	writer            uint32
	bytes             int64
}

func has(r archive.Range, n uint64) bool { return r.From <= n && n < r.To }
func empty(r archive.Range) bool         { return r.From >= r.To }

// index searches the names, of which years make millions, without listing them all.
type index struct {
	place  Place
	prefix string
	pages  *lru.Cache[uint64, page]
	// changes counts uploads, so that a listing which one overtook is not kept.
	changes atomic.Uint64
}

// page is the first volumes from some height on.
type page struct {
	volumes  []volume
	last     bool
	listedAt time.Time
}

func newIndex(place Place, network protocol.Hash) *index {
	pages, _ := lru.New[uint64, page](cachedPages) // The size is positive.
	return &index{place: place, prefix: network.String() + "/", pages: pages}
}

func (x *index) nameOf(v volume) string {
	return x.prefix + fmt.Sprintf(nameFormat, v.height, v.size, int64(v.time), v.blocks.From, v.blocks.To, v.positions.From, v.positions.To, v.writer)
}

func (x *index) parse(o Object) (v volume, ok bool) {
	_, err := fmt.Sscanf(strings.TrimPrefix(o.Name, x.prefix), nameFormat,
		&v.height, &v.size, &v.time, &v.blocks.From, &v.blocks.To, &v.positions.From, &v.positions.To, &v.writer)
	v.bytes = o.Size
	return v, err == nil && v.height > 0 && x.nameOf(v) == o.Name && sealBytes <= v.bytes && v.bytes <= maxVolumeBytes &&
		v.blocks.From <= v.blocks.To && v.blocks.To <= v.height+1 && v.positions.From <= v.positions.To && v.positions.To <= v.size
}

func (x *index) page(ctx context.Context, height uint64) (page, error) {
	if p, ok := x.pages.Get(height); ok && time.Since(p.listedAt) < pageLife {
		return p, nil
	}
	changes := x.changes.Load()
	objects, err := x.place.List(ctx, x.prefix, fmt.Sprintf("%s%016x", x.prefix, height), pageNames)
	if err != nil {
		return page{}, fmt.Errorf("list volumes: %w", err)
	}
	if !slices.IsSortedFunc(objects, func(a, b Object) int { return strings.Compare(a.Name, b.Name) }) {
		return page{}, errors.New("it lists names out of order, as a directory bucket does")
	}
	p := page{last: len(objects) < pageNames, listedAt: time.Now()}
	for _, o := range objects {
		if v, ok := x.parse(o); ok {
			p.volumes = append(p.volumes, v)
		}
	}
	if x.pages.Add(height, p); x.changes.Load() != changes {
		x.pages.Remove(height)
	}
	return p, nil
}

// seek finds the first volume that is past some point. It returns those before it on its page, which are none only if
// the place has none, and then half a page or all the rest. Its steps double and then halve, so searches share their pages.
func (x *index) seek(ctx context.Context, past func(volume) bool) (before, rest []volume, err error) {
	p, err := x.page(ctx, 0)
	if err != nil || len(p.volumes) == 0 {
		return nil, nil, err
	}
	low, step, rising := uint64(0), uint64(1)<<bits.Len64(p.volumes[len(p.volumes)/2].height), true
	for step > 0 && low+step > low && !p.last && !past(p.volumes[len(p.volumes)/2]) {
		next, err := x.page(ctx, low+step)
		if err != nil {
			return nil, nil, err
		}
		if len(next.volumes) > 0 && !past(next.volumes[0]) {
			low, p = low+step, next
		} else {
			rising = false
		}
		if step /= 2; rising {
			step = low
		}
	}
	if first := slices.IndexFunc(p.volumes, past); first >= 0 {
		return p.volumes[:first], p.volumes[first:], nil
	}
	return p.volumes, nil, nil
}

// changed forgets the pages that should list a volume.
func (x *index) changed(v volume) {
	x.changes.Add(1)
	for _, from := range x.pages.Keys() {
		if p, _ := x.pages.Peek(from); from <= v.height && (p.last || len(p.volumes) == 0 || v.height <= p.volumes[len(p.volumes)-1].height) {
			x.pages.Remove(from)
		}
	}
}

// axis is one of the two things by which a volume is sought: positions or blocks.
type axis struct {
	name string
	of   func(volume) archive.Range
	end  func(volume) uint64
	in   func(cover) catchup.Ranges
}

var (
	byPosition = axis{"positions", func(v volume) archive.Range { return v.positions }, func(v volume) uint64 { return v.size },
		func(c cover) catchup.Ranges { return c.positions }}
	byBlock = axis{"blocks", func(v volume) archive.Range { return v.blocks }, func(v volume) uint64 { return v.height + 1 },
		func(c cover) catchup.Ranges { return c.blocks }}
	axes = [...]axis{byPosition, byBlock}
)

// claimed returns what some volumes' names say that they have.
func (by axis) claimed(volumes []volume) catchup.Ranges {
	var ranges []archive.Range
	for _, v := range volumes {
		ranges = append(ranges, by.of(v))
	}
	return catchup.Union(ranges)
}

// holding returns the volumes that claim to have a position or a block.
func (x *index) holding(ctx context.Context, by axis, n uint64) ([]volume, error) {
	_, rest, err := x.seek(ctx, func(v volume) bool { return by.end(v) > n })
	return slices.DeleteFunc(slices.Clone(rest), func(v volume) bool { return !has(by.of(v), n) }), err
}
