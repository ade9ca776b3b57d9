package desk

import (
	"sync"

	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

// maxUntold bounds the refusals that wait to be told, in 4 MiB. Past it, whoever refuses tells them.
const maxUntold = 1 << 16

// verdicts is what the backend has made of a door's frames, on its way there. To tell it takes the door's locks and time for each frame,
// so the voting goroutine leaves that to another. All refusals are delivered before any Undecided that was noted after them.
type verdicts struct {
	mu      sync.Mutex
	refused []refused
	news    deskapi.Delivery // only its credit and Undecided
	due     bool             // a goroutine will tell them

	telling sync.Mutex // guards the rest
	spare   []refused
	items   []protocol.Refusal
	out     outgoing
}

type refused struct {
	client *Client
	protocol.Refusal
}

// noteRefusals has a client told of them soon, but for those that have expired.
func (l *Line) noteRefusals(c *Client, refusals []protocol.Refusal) {
	v := &l.verdicts
	v.mu.Lock()
	for _, refusal := range refusals {
		if refusal.Code != protocol.CodeExpired {
			v.refused = append(v.refused, refused{c, refusal})
		}
	}
	full := len(v.refused) >= maxUntold
	if l.tellSoon(); full {
		l.tell()
	}
}

// noteTaken has the door told of its credit and of what is decided, as far as either is not zero.
func (l *Line) noteTaken(credit deskapi.Credit, undecided uint64) {
	v := &l.verdicts
	v.mu.Lock()
	v.news.Credit = deskapi.Credit{Items: max(v.news.Credit.Items, credit.Items), Bytes: max(v.news.Credit.Bytes, credit.Bytes)}
	v.news.Undecided = max(v.news.Undecided, undecided)
	l.tellSoon()
}

// tellSoon lets go of the lock.
func (l *Line) tellSoon() {
	due := l.verdicts.due
	l.verdicts.due = true
	if l.verdicts.mu.Unlock(); !due {
		l.desk.config.Aside(l.tell)
	}
}

// tell returns once all that was noted before has been delivered.
func (l *Line) tell() {
	v := &l.verdicts
	v.telling.Lock()
	defer v.telling.Unlock()
	v.mu.Lock()
	all, news := v.refused, v.news
	v.refused, v.news, v.due = v.spare, deskapi.Delivery{}, false
	v.mu.Unlock()
	v.out.line = l
	for i, r := range all {
		if v.items = append(v.items, r.Refusal); i+1 < len(all) && all[i+1].client == r.client && len(v.items) < protocol.MaxFrameItems {
			continue
		}
		if v.out.refuse(r.client, v.items); v.out.bytes > pageBytes {
			v.out.flush()
		}
		v.items = v.items[:0]
	}
	v.out.Credit, v.out.Undecided, v.spare = news.Credit, news.Undecided, empty(all)
	v.out.flush()
}
