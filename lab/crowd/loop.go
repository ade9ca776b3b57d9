package crowd

import (
	"math/rand/v2"
	"sync"
	"time"

	"tidewater/client/sender"
	"tidewater/lab/agenda"
	"tidewater/protocol"
)

const (
	// nap is the pause between passes. Sockets are only polled, so that no operator pays for waking a client.
	nap = 400 * time.Microsecond
	// readBytes is the most that one socket gives in one pass.
	readBytes = 256 << 10
	// timersPerPass keeps a loop that is behind from leaving its sockets unread.
	timersPerPass = 4096
	// maxCertificates bounds a loop's memory of verified certificates.
	maxCertificates = 4096
)

// loop is one goroutine and its clients. Other goroutines may only call post.
type loop struct {
	*Crowd
	work    float64 // that its clients are expected to make
	poller  *poller
	random  *rand.Rand
	now     time.Duration
	timers  agenda.Agenda[func()]
	clients map[*Client]bool
	conns   map[int]*conn // by file descriptor
	// undialled are the links that wait to be dialled.
	undialled []*operatorLink
	// woken are the links for which the client that is being served has something to write.
	woken []*operatorLink
	// unsettled are the shared clients that have launched something in this pass.
	unsettled []*Client
	sweeps    [len(sweepEvery)][]sweep // by pace, in the order in which they are due
	// decoders holds, for each verified certificate frame, a decoder that has just read it.
	decoders map[string]protocol.StreamDecoder
	scratch

	mu     sync.Mutex
	inbox  []func()
	closed bool
}

// scratch is memory that all of a loop's connections use in turn.
type scratch struct {
	read, plain, written []byte
	recited              []byte
	load                 sender.Load
	wrapped              [2]wrapped // the latest first
	joined               [2]joined  // likewise
}

func newLoop(c *Crowd) (*loop, error) {
	p, err := newPoller()
	return &loop{
		Crowd: c, poller: p, random: c.Scene.Random("crowd", uint64(len(c.loops))),
		clients: map[*Client]bool{}, conns: map[int]*conn{}, decoders: map[string]protocol.StreamDecoder{},
		scratch: scratch{read: make([]byte, readBytes)},
	}, err
}

// post has the loop call do, unless it has ended.
func (l *loop) post(do func()) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.closed {
		l.inbox = append(l.inbox, do)
	}
	return !l.closed
}

// wall is now, as a sender takes it.
func (l *loop) wall() time.Time { return l.clock.Wall(l.now) }

func (l *loop) run() {
	var mail []func()
	for open := true; open; {
		open = l.ctx.Err() == nil
		l.mu.Lock()
		mail, l.inbox, l.closed = l.inbox, mail[:0], !open
		l.mu.Unlock()
		l.now = l.clock.Now()
		for _, do := range mail {
			do()
		}
		clear(mail)
		l.runTimers()
		for _, c := range l.unsettled {
			c.unsettled = false
			c.settle()
		}
		l.unsettled = l.unsettled[:0]
		l.poller.poll(func(fd int) {
			if c := l.conns[fd]; c != nil {
				c.receive()
			}
		})
		l.runSweeps()
		l.startDials()
		if next, planned := l.timers.Next(); !planned || next > l.now {
			sleep(nap)
		}
	}
	for member := range l.clients {
		member.leave()
	}
	l.poller.close()
}

func (l *loop) runTimers() {
	for range timersPerPass {
		l.now = l.clock.Now()
		do, due := l.timers.Take(l.now)
		if !due {
			return
		}
		do()
	}
}
