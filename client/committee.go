package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"tidewater/protocol"
)

// seekEvery is how often a client with too few operators asks for handovers.
const seekEvery = 5 * time.Second

// maxFormer is how many former addresses the client remembers for each seat.
const maxFormer = 8

// changeGrace is how long SubmitChange waits for the rest once f+1 operators
// have the change. One of those is honest, and passes the change on.
const changeGrace = 500 * time.Millisecond

// Genesis returns Config.Genesis, which has the committee of every certificate that the client has given.
func (c *Client) Genesis() *protocol.Genesis { return c.genesis }

// LearnCommittees adds to Config.Genesis every committee that the nodes can
// prove. Call it before saving the genesis. Otherwise it is not needed, because
// the client learns a committee as soon as a certificate requires it.
func (c *Client) LearnCommittees(ctx context.Context) error {
	for {
		epoch := c.genesis.Latest().Epoch + 1
		_, err := lookup(ctx, c, handoverPath(epoch), func(_ *link, h *protocol.Handover) error { return c.learn(epoch, h) })
		if protocol.CodeOf(err) == protocol.CodeNotFound {
			return c.catchUp()
		} else if err != nil {
			if c.askFormerDoors(ctx); c.genesis.Latest().Epoch < epoch {
				return err
			}
		}
		if err := c.catchUp(); err != nil {
			return err
		}
	}
}

// askFormerDoors asks the seats' former addresses for handovers. The client's
// latest committee may be long out of date, and operators may have moved back
// since. Handovers prove themselves, so any source is safe.
func (c *Client) askFormerDoors(ctx context.Context) {
	var asking sync.WaitGroup
	c.mu.Lock()
	for _, l := range c.links {
		for _, door := range l.former {
			asking.Go(func() {
				w := l.newWay(route{door: door})
				defer w.leave()
				_ = l.fetchHandovers(ctx, w, func(*protocol.Genesis) bool { return true })
			})
		}
	}
	c.mu.Unlock()
	asking.Wait()
}

// seekHandovers asks for handovers if more than f operators are down or behind.
// They may have moved or been replaced, and no certificate need arrive to say
// so. The caller holds c.mu.
func (c *Client) seekHandovers(now time.Time) {
	if len(c.config.Relays) > 0 || c.closed || now.Sub(c.sought) < seekEvery {
		return
	}
	gone, anyToAsk := 0, false
	for _, l := range c.links {
		node := c.sender.Node(l.number)
		anyToAsk = anyToAsk || node.Up || len(l.former) > 0
		if !node.Up && l.failure != nil || node.Up && !node.Head.Ready {
			gone++
		}
	}
	if anyToAsk && gone > c.genesis.F() {
		c.sought = now
		c.running.Go(func() { _ = c.LearnCommittees(c.ctx) }) // it keeps what it learned even if it then fails
	}
}

// SubmitChange sends an approved change to every operator, and fails if none
// accepts it. Once f+1 have accepted, it waits only briefly for the rest. It
// does not wait for the change to take effect.
func (c *Client) SubmitChange(ctx context.Context, change *protocol.Change) error {
	body, err := json.Marshal(change)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	answers := make(chan error)
	for _, l := range c.links {
		go func() {
			answers <- l.call(ctx, http.MethodPost, protocol.CommitteesPath, body, new(any))
		}()
	}
	taken := 0
	for range c.links {
		if failure := <-answers; failure == nil {
			if taken++; taken == c.genesis.F()+1 {
				time.AfterFunc(changeGrace, cancel)
			}
		} else if protocol.CodeOf(err) == 0 {
			err = failure
		}
	}
	if taken == 0 {
		return fmt.Errorf("no operator said that it took the change: %w", err)
	}
	return nil
}

func handoverPath(epoch uint64) string { return fmt.Sprintf("%s/%d", protocol.CommitteesPath, epoch) }

// learn adds h to the genesis, if h is a valid handover to the given epoch.
func (c *Client) learn(epoch uint64, h *protocol.Handover) error {
	if h.Committee.Epoch != epoch {
		return errors.New("it is the handover of another epoch")
	}
	return c.genesis.Learn(h)
}

// verifyCertificate verifies a certificate that l's node sent. It first fetches
// from that node any handovers that the certificate needs.
func (l *link) verifyCertificate(certificate *protocol.Certificate) error {
	c := l.client
	if err := l.fetchCommitteeOf(c.ctx, certificate); err != nil {
		return err
	}
	if err := c.catchUp(); err != nil {
		return err
	}
	return c.config.Certificates.Verify(certificate)
}

// verifyNever is verifyCertificate for a statement.
func (l *link) verifyNever(statement *protocol.Never) error {
	c := l.client
	err := l.fetchHandovers(c.ctx, l.lastWay(), func(latest *protocol.Genesis) bool { return latest.Epoch < statement.Epoch })
	if err == nil {
		err = statement.Verify(c.genesis)
	}
	if err != nil {
		return forgeryError{err}
	}
	return nil
}

// fetchCommitteeOf gets the handovers up to the committee that a certificate claims to be signed by.
func (l *link) fetchCommitteeOf(ctx context.Context, certificate *protocol.Certificate) error {
	if lacks := func(latest *protocol.Genesis) bool { return latest.Term() < protocol.TermOfView(certificate.View) }; lacks(l.client.genesis.Latest()) {
		if err := l.fetchHandovers(ctx, l.lastWay(), lacks); err != nil {
			return fmt.Errorf("its certificate needs %v", err) //nolint:errorlint // The code is not about the caller's request.
		}
	}
	return nil
}

// onMoved fetches handovers from a node that says that operators have moved. It
// ignores a failure, because the other nodes send the same notice.
func (l *link) onMoved(w *way, moved *protocol.Moved) {
	if c := l.client; len(c.config.Relays) == 0 {
		_ = l.fetchHandovers(c.ctx, w, func(latest *protocol.Genesis) bool { return latest.Epoch < moved.Epoch })
	}
}

// fetchHandovers fetches and learns handovers from a door while wanted returns
// true. It moves the links only at the end, because the addresses of the
// committees in between may be gone.
func (l *link) fetchHandovers(ctx context.Context, w *way, wanted func(latest *protocol.Genesis) bool) error {
	c := l.client
	defer c.catchUp() //nolint:errcheck // The next certificate tries again.
	for latest := c.genesis.Latest(); wanted(latest); latest = c.genesis.Latest() {
		epoch, h := latest.Epoch+1, new(protocol.Handover)
		asking, cancel := context.WithTimeout(ctx, lookupTimeout)
		err := l.callBy(asking, w, http.MethodGet, handoverPath(epoch), nil, h)
		if cancel(); err == nil {
			err = c.learn(epoch, h)
		}
		if err != nil {
			return fmt.Errorf("the handover to epoch %d: %w", epoch, err)
		}
	}
	return nil
}

// catchUp updates the certificate cache and the links to the latest committee
// in the genesis, which another client may have added.
func (c *Client) catchUp() error {
	latest := c.genesis.Latest()
	if c.committee.Load() == latest {
		return nil
	}
	if err := c.config.Certificates.genesis.Learn(c.genesis.Handovers()...); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	last := c.committee.Load()
	if last.Term() >= latest.Term() {
		return nil
	}
	for seat, operator := range latest.Operators {
		if len(c.config.Relays) == 0 && operator.ClientURL != last.Operators[seat].ClientURL {
			c.links[seat].move(operator.ClientURL)
		}
	}
	c.committee.Store(latest)
	return nil
}

// move points a link at its seat's new holder or address. The caller holds client.mu.
func (l *link) move(address string) {
	moved, err := newLink(l.client, l.number, address)
	if err != nil {
		return // the seat is as good as down
	}
	l.former = append(l.former, l.way.door)
	l.former = slices.DeleteFunc(l.former[max(len(l.former)-maxFormer, 0):], func(door string) bool { return door == moved.url })
	l.doors.mu.Lock()
	l.doors.home, l.doors.listed, l.doors.common, l.doors.named = moved.url, nil, false, 0
	l.doors.mu.Unlock()
	l.take(route{door: moved.url})
	if l.failure = nil; l.connection != nil {
		l.connection.cut()
	}
	signal(l.redial)
}

// homeURL returns the URL of the node's first door.
func (d *doors) homeURL() string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.home
}
