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
	// maxSpoilt bounds the names that are remembered as false, and as unreadable. The scrub finds any other again.
	maxSpoilt = 4096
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
	pages  *lru.Cache[string, page]
	// Spoilt volumes gave wrong bytes. Unreadable ones gave none, while others did.
	spoilt, unreadable *lru.Cache[string, struct{}]
	// changes counts uploads, so that a listing which one overtook is not kept.
	changes atomic.Uint64
}

// page is the first volumes after some name.
type page struct {
	end      string // The last name listed, which may be no volume's.
	volumes  []volume
	last     bool
	listedAt time.Time
}

func newIndex(place Place, network protocol.Hash) *index {
	pages, _ := lru.New[string, page](cachedPages) // The sizes are positive.
	spoilt, _ := lru.New[string, struct{}](maxSpoilt)
	unreadable, _ := lru.New[string, struct{}](maxSpoilt)
	return &index{place: place, prefix: network.String() + "/", pages: pages, spoilt: spoilt, unreadable: unreadable}
}

func (x *index) nameOf(v volume) string {
	return x.prefix + fmt.Sprintf(nameFormat, v.height, v.size, int64(v.time), v.blocks.From, v.blocks.To, v.positions.From, v.positions.To, v.writer)
}

// nameAt returns what sorts just before the names of a height.
func (x *index) nameAt(height uint64) string { return fmt.Sprintf("%s%016x", x.prefix, height) }

func (x *index) isSpoilt(v volume) bool { return x.spoilt.Len() > 0 && x.spoilt.Contains(x.nameOf(v)) }

// sound leaves out the volumes that have proved false.
func (x *index) sound(volumes []volume) []volume {
	return slices.DeleteFunc(slices.Clone(volumes), x.isSpoilt)
}

func (x *index) isUnusable(v volume) bool {
	return x.isSpoilt(v) || x.unreadable.Len() > 0 && x.unreadable.Contains(x.nameOf(v))
}

// usable leaves out the unreadable volumes too.
func (x *index) usable(volumes []volume) []volume {
	return slices.DeleteFunc(slices.Clone(volumes), x.isUnusable)
}

func (x *index) acquit(v volume) {
	x.spoilt.Remove(x.nameOf(v))
	x.unreadable.Remove(x.nameOf(v))
}

// lists asks the place itself whether it has a volume, at its size.
func (x *index) lists(ctx context.Context, v volume) (bool, error) {
	return x.has(ctx, Object{x.nameOf(v), v.bytes})
}

func (x *index) has(ctx context.Context, o Object) (bool, error) {
	objects, err := x.place.List(ctx, x.prefix, o.Name[:len(o.Name)-1], 1)
	return err == nil && len(objects) > 0 && objects[0] == o, err
}

func (x *index) parse(o Object) (v volume, ok bool) {
	_, err := fmt.Sscanf(strings.TrimPrefix(o.Name, x.prefix), nameFormat,
		&v.height, &v.size, &v.time, &v.blocks.From, &v.blocks.To, &v.positions.From, &v.positions.To, &v.writer)
	v.bytes = o.Size
	return v, err == nil && v.height > 0 && x.nameOf(v) == o.Name && sealBytes <= v.bytes && v.bytes <= maxVolumeBytes &&
		v.blocks.From <= v.blocks.To && v.blocks.To <= v.height+1 && v.positions.From <= v.positions.To && v.positions.To <= v.size
}

func (x *index) page(ctx context.Context, after string) (page, error) {
	if p, ok := x.pages.Get(after); ok && time.Since(p.listedAt) < pageLife {
		return p, nil
	}
	changes := x.changes.Load()
	p, err := x.list(ctx, after)
	if err != nil {
		return page{}, err
	}
	if x.pages.Add(after, p); x.changes.Load() != changes {
		x.pages.Remove(after)
	}
	return p, nil
}

// list is page without the cache.
func (x *index) list(ctx context.Context, after string) (page, error) {
	objects, err := x.place.List(ctx, x.prefix, after, pageNames)
	if err != nil {
		return page{}, fmt.Errorf("list volumes: %w", err)
	}
	if !slices.IsSortedFunc(objects, func(a, b Object) int { return strings.Compare(a.Name, b.Name) }) || len(objects) > 0 && objects[0].Name <= after {
		return page{}, errors.New("it lists names out of order, as a directory bucket does")
	}
	p := page{last: len(objects) < pageNames, listedAt: time.Now()}
	for _, o := range objects {
		p.end = o.Name
		if v, ok := x.parse(o); ok {
			p.volumes = append(p.volumes, v)
		}
	}
	return p, nil
}

// seek finds the first volume that is past some point. It returns those before it on its page, which are none only if
// the place has none, and then half a page or all the rest. Its steps double and then halve, so searches share their pages.
func (x *index) seek(ctx context.Context, past func(volume) bool) (before []volume, rest page, err error) {
	p, err := x.page(ctx, x.nameAt(0))
	if err != nil || len(p.volumes) == 0 {
		return nil, p, err
	}
	low, step, rising := uint64(0), uint64(1)<<bits.Len64(p.volumes[len(p.volumes)/2].height), true
	for step > 0 && low+step > low && !p.last && !past(p.volumes[len(p.volumes)/2]) {
		next, err := x.page(ctx, x.nameAt(low+step))
		if err != nil {
			return nil, page{}, err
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
	first := slices.IndexFunc(p.volumes, past)
	if first < 0 {
		first = len(p.volumes)
	}
	before, p.volumes = p.volumes[:first], p.volumes[first:]
	return before, p, nil
}

// readOn gives take the volumes of a page, and then of those that follow, for as long as it wants more.
func (x *index) readOn(ctx context.Context, p page, take func([]volume) (more bool)) (err error) {
	for err == nil && take(p.volumes) && !p.last {
		p, err = x.page(ctx, p.end)
	}
	return err
}

// changed forgets the pages that should list a volume.
func (x *index) changed(v volume) {
	x.changes.Add(1)
	name := x.nameOf(v)
	for _, after := range x.pages.Keys() {
		if p, _ := x.pages.Peek(after); after < name && (p.last || name <= p.end) {
			x.pages.Remove(after)
		}
	}
}

// axis is one of the two things by which a volume is sought: positions or blocks.
type axis struct {
	name string
	of   func(volume) archive.Range
	end  func(volume) uint64
	in   func(*cover) *catchup.Ranges
	// reach is more than lies between the start of any volume and its end.
	reach uint64
}

var (
	byPosition = axis{"positions", func(v volume) archive.Range { return v.positions }, func(v volume) uint64 { return v.size },
		func(c *cover) *catchup.Ranges { return &c.positions }, 1 << 24}
	byBlock = axis{"blocks", func(v volume) archive.Range { return v.blocks }, func(v volume) uint64 { return v.height + 1 },
		func(c *cover) *catchup.Ranges { return &c.blocks }, 1 << 16}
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

// holding returns volumes that claim to have a position or a block, with any unusable ones last.
// It looks on until it has a usable one, since many names of other volumes may come first.
func (x *index) holding(ctx context.Context, by axis, n uint64) ([]volume, error) {
	_, p, err := x.seek(ctx, func(v volume) bool { return by.end(v) > n })
	if err != nil {
		return nil, err
	}
	var usable, others []volume
	err = x.readOn(ctx, p, func(volumes []volume) bool {
		near := true
		for _, v := range volumes {
			if near = by.end(v) <= n+by.reach; has(by.of(v), n) && x.isUnusable(v) {
				others = append(others, v)
			} else if has(by.of(v), n) {
				usable = append(usable, v)
			}
		}
		return near && len(usable) == 0
	})
	return append(usable, others...), err
}
