package bucket

import (
	"context"
	"time"

	"tidewater/internal/store/catchup"
)

// patrol is one pass over the names.
type patrol struct {
	after    string // Empty before the first page.
	expected cover  // What the place had when the pass began, and no name has claimed since.
	bytes    int64
	// recalls says that the node knew what is due when the pass began.
	recalls bool

	// origin is the node's own, when it last saw to the place's.
	origin   origin
	originAt time.Time
}

// Patrol looks through the next page of names, and after the last knows what the place has lost.
// It then starts again. Only one goroutine may call it.
func (b *Bucket) Patrol(ctx context.Context) error {
	pass := &b.patrol
	if b.pledge(); pass.after == "" {
		_, pass.recalls = b.dueFrom()
		b.mu.Lock()
		pass.after, pass.expected, pass.bytes = b.index.prefix, b.listed, 0
		for _, by := range axes {
			for _, r := range b.entrusted[by.name].Without(*by.in(&b.doubted)) {
				*by.in(&pass.expected) = by.in(&pass.expected).With(r)
			}
		}
		b.mu.Unlock()
	}
	p, err := b.index.list(ctx, pass.after)
	if err != nil {
		b.patrolled.Store(false)
		return err
	}
	sound := b.index.sound(p.volumes)
	for _, v := range sound {
		pass.expected, pass.bytes = pass.expected.without(cover{}.with(v)), pass.bytes+v.bytes
	}
	b.recall(sound)
	if pass.after = p.end; p.last {
		pass.after = ""
		b.stored.Store(pass.bytes)
		b.foundLost(pass.expected)
		if b.patrolled.Store(true); pass.recalls {
			return b.keepOrigin(ctx)
		}
	}
	return nil
}

// Patrolled reports whether a pass has ended, and the place has answered the patrol ever since. If not, Served may be out of date.
func (b *Bucket) Patrolled() bool { return b.patrolled.Load() }

// recall records what some listed volumes have of the node's past. An earlier disk or another node may have written them.
func (b *Bucket) recall(volumes []volume) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, by := range axes {
		b.entrust(by, by.claimed(volumes).Within(catchup.Ranges{{To: b.entrusted[by.name+dueSuffix].Hull().To}})...)
	}
}
