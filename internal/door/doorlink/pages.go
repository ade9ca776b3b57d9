package doorlink

import (
	"slices"

	"tidewater/internal/door/deskapi"
)

const (
	// A frame of leastPage to mostPage bytes is taken for a page of the feed.
	leastPage = 4 << 10
	mostPage  = 512 << 10
	pageSlots = 32
	// The room of a page of leastReused bytes is used again. No answer to an HTTP submission is so long.
	leastReused = 32 << 10
	// In place of a frame's size, firstSlot or more names a slot.
	firstSlot = deskapi.MaxFrameBytes + 1
)

// pages is a cache of the latest pages that crossed a link, and is the same at
// both ends. The desk gives all readers of a page the same bytes, so each page
// crosses once however many readers a door has.
type pages struct {
	slots [pageSlots][]byte
	next  int
}

// buffers lets a door use the room of old pages again. Each collection of their garbage
// would cost it a walk over all its connections.
type buffers struct {
	// spent is Door.Spent. If it is nil, nothing is used again.
	spent func() bool
	// retired have left their slots, and free have left the door too.
	retired, free [][]byte
}

// retire takes a page that no later delivery can name.
func (b *buffers) retire(page []byte) {
	if b.spent != nil && len(page) >= leastReused && len(b.retired)+len(b.free) < pageSlots {
		b.retired = append(b.retired, page)
	}
}

// reclaim must be called between deliveries.
func (b *buffers) reclaim() {
	if len(b.retired) > 0 && b.spent() {
		b.free, b.retired = append(b.free, b.retired...), slices.Delete(b.retired, 0, len(b.retired))
	}
}

// get returns at most twice the room asked for, since a slow reader is charged only for the frame.
func (b *buffers) get(size int) []byte {
	if size < leastReused || size > mostPage {
		return make([]byte, size)
	}
	at := slices.IndexFunc(b.free, func(old []byte) bool { return size <= cap(old) && cap(old) <= 2*size })
	if at < 0 {
		if len(b.free) > pageSlots/2 { // so that misfits do not stay
			b.free = slices.Delete(b.free, 0, 1)
		}
		return make([]byte, size, size+size/8)
	}
	frame := b.free[at][:size]
	b.free = slices.Delete(b.free, at, at+1)
	return frame
}

func isPage(frame []byte) bool { return len(frame) >= leastPage && len(frame) <= mostPage }

// find returns the slot that holds these very bytes, or -1.
func (p *pages) find(frame []byte) int {
	if !isPage(frame) {
		return -1
	}
	return slices.IndexFunc(p.slots[:], func(page []byte) bool { return len(page) == len(frame) && &page[0] == &frame[0] })
}

// add returns the page that gave up its slot, or nil.
func (p *pages) add(frame []byte) (old []byte) {
	if isPage(frame) {
		old, p.slots[p.next], p.next = p.slots[p.next], frame, (p.next+1)%pageSlots
	}
	return old
}
