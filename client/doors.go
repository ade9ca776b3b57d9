package client

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater/protocol"
)

const (
	// If a route has not answered within hedgeAfter plus four round trips, the
	// client dials the next route too.
	hedgeAfter = 300 * time.Millisecond
	// maxFailures bounds the failures that are remembered for one node.
	maxFailures = 1024
)

// route is one way to a node: a door's URL, and the IP address to dial. If the
// address is zero, the dialer resolves the URL's host.
type route struct {
	door    string
	address netip.Addr
}

// doors are the ways to one node. Each client ranks them by a hash with its own seed,
// so clients spread evenly, and a door that comes or goes moves only its own share.
type doors struct {
	seed maphash.Seed
	home string // the URL that the client was given

	mu     sync.Mutex
	listed []string
	common bool                // the node has listed home, so home ranks like any other door
	named  int                 // how many addresses home's name has
	failed map[route]time.Time // the last failure of each route, and of each door as a whole
}

// learn stores a node's list of doors. It drops the URLs that a liar could
// abuse: plain HTTP if home is HTTPS, and hosts that are more private than
// home.
func (d *doors) learn(urls []string) {
	home, _ := url.Parse(d.homeURL())
	var listed []string
	for _, text := range urls {
		door, err := url.Parse(text)
		if err == nil && door.Host != "" && (door.Scheme == "https" || door.Scheme == home.Scheme) &&
			!strings.ContainsAny(text, "@?#") && reach(door.Hostname()) >= reach(home.Hostname()) {
			listed = append(listed, strings.TrimRight(text, "/"))
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.listed, d.common = listed, d.common || slices.Contains(listed, d.home)
}

// reach grades a host from 0, which is this machine or its link, to 2, which is public.
func reach(host string) int {
	address, err := netip.ParseAddr(host)
	switch {
	case strings.EqualFold(strings.TrimSuffix(host, "."), "localhost"), err == nil && !address.IsGlobalUnicast():
		return 0
	case address.IsPrivate():
		return 1
	}
	return 2
}

func (d *doors) fail(r route) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.failed == nil || len(d.failed) >= maxFailures {
		d.failed = make(map[route]time.Time)
	}
	d.failed[r], d.failed[route{door: r.door}] = time.Now(), time.Now()
}

func (d *doors) forgive() {
	d.mu.Lock()
	defer d.mu.Unlock()
	clear(d.failed)
}

func (d *doors) byLot(a, b route) int {
	return cmp.Compare(maphash.Comparable(d.seed, a), maphash.Comparable(d.seed, b))
}

// rank sorts in place, and puts the routes that never failed first, and the latest to fail last.
func (d *doors) rank(routes []route) []route {
	d.mu.Lock()
	defer d.mu.Unlock()
	slices.SortFunc(routes, func(a, b route) int {
		return cmp.Or(d.failed[a].Compare(d.failed[b]), d.byLot(a, b))
	})
	return routes
}

// ranked returns every door, best first. If the node has never listed home,
// home comes first: the user chose it on purpose, as with a balancer or a
// reserved door.
func (d *doors) ranked() []route {
	d.mu.Lock()
	routes, common := []route{{door: d.home}}, d.common
	for _, door := range d.listed {
		if door != d.home {
			routes = append(routes, route{door: door})
		}
	}
	d.mu.Unlock()
	if common {
		return d.rank(routes)
	}
	d.rank(routes[1:])
	return routes
}

// several reports whether the node has another route than the one in use.
func (d *doors) several() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.listed) > 1 || d.named > 1
}

// resolve returns a route for each IP address of a door. The dialer alone would
// stop at the first address that accepts a connection, and even a paused door
// accepts.
func (l *link) resolve(ctx context.Context, door route) []route {
	parsed, _ := url.Parse(door.door)
	if proxy, _ := http.ProxyFromEnvironment(&http.Request{URL: parsed}); proxy != nil || l.client.config.Dial != nil {
		return []route{door}
	}
	addresses, _ := l.client.config.resolve(ctx, "ip", parsed.Hostname())
	if len(addresses) < 2 {
		return []route{door} // the dialer names the failure
	}
	routes := make([]route, len(addresses))
	for i, address := range addresses {
		routes[i] = route{door.door, address.Unmap()}
	}
	if door.door == l.doors.homeURL() {
		l.doors.mu.Lock()
		l.doors.named = len(routes)
		l.doors.mu.Unlock()
	}
	return l.doors.rank(routes)
}

// learn stores the node's list of doors. It ignores a relay's list, because the
// user chose the relay's URL.
func (l *link) learn(urls []string) {
	if len(urls) > 0 && len(l.client.config.Relays) == 0 {
		l.doors.learn(urls)
	}
}

// askForDoors fetches the list of doors over HTTP, from a door that has no room
// for a stream. It reports whether any door is new.
func (l *link) askForDoors(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	known := l.doors.ranked()
	var answer struct{ Doors []string }
	if len(l.client.config.Relays) > 0 || l.get(ctx, "/v1/doors", &answer) != nil || len(answer.Doors) > protocol.MaxDoors {
		return false
	}
	l.learn(answer.Doors)
	return slices.ContainsFunc(l.doors.ranked(), func(r route) bool { return !slices.Contains(known, r) })
}

// connect opens a stream at the best door that answers. It lasts until it is closed or ctx ends.
func (l *link) connect(ctx context.Context, options string) (*connection, error) {
	home, first := l.doors.homeURL(), l.doors.ranked()[0]
	if home == "" {
		return nil, fmt.Errorf("the client URL of operator %d is not like http[s]://HOST[:PORT]", l.number)
	}
	s, err := l.race(ctx, l.doors.ranked(), options, connectTimeout)
	if protocol.CodeOf(err) == protocol.CodeLimit && l.askForDoors(ctx) {
		first = l.doors.ranked()[0]
		s, err = l.race(ctx, l.doors.ranked(), options, connectTimeout)
	}
	if err != nil {
		return nil, err
	}
	if home == l.doors.homeURL() {
		l.learn(s.doors)
	}
	// The list may name a better door. Nothing has been written yet, so moving is safe.
	if best := l.doors.ranked()[:1]; best[0] != first && best[0].door != s.route.door {
		if better, err := l.race(ctx, best, options, hedgeAfter+6*s.roundTrip); err == nil {
			s.close()
			s = better
		}
	}
	s.home, s.release = home, context.AfterFunc(ctx, s.cut)
	return s, nil
}

// race tries the doors in turn, without waiting long for any, and keeps the first stream that opens.
func (l *link) race(ctx context.Context, doors []route, options string, timeout time.Duration) (*connection, error) {
	l.client.mu.Lock()
	hedge := hedgeAfter + 4*l.client.sender.Node(l.number).RoundTrip
	l.client.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()

	var (
		attempts sync.WaitGroup
		mu       sync.Mutex
		winner   *connection
		failure  error
	)
	try := func(r route) {
		s, err := l.open(ctx, r, options)
		mu.Lock()
		defer mu.Unlock()
		switch {
		case err != nil:
			l.doors.fail(r)
			if r.door != l.doors.homeURL() {
				err = doorError{r.door, err}
			}
			// What a node said is worth more than an address at which nothing listens.
			if _, unreachable := failure.(*net.OpError); failure == nil || unreachable { //nolint:errorlint // open returns it bare.
				failure = err
			}
		case winner != nil:
			s.close()
		default:
			winner = s
			cancel()
		}
	}
	for i := 0; i < len(doors) && (i == 0 || ctx.Err() == nil); i++ {
		for _, r := range l.resolve(ctx, doors[i]) {
			ended := make(chan struct{})
			attempts.Go(func() { try(r); close(ended) })
			select {
			case <-ended:
			case <-time.After(hedge):
				hedge += hedgeAfter // all doors may be slow, and each try costs a handshake
			}
			if ctx.Err() != nil {
				break
			}
		}
	}
	if attempts.Wait(); winner != nil {
		return winner, nil
	}
	if len(doors) > 1 && ctx.Err() == nil {
		l.doors.forgive() // every door failed, so no door is worse than another
	}
	return nil, failure
}

// doorError is a failure at a door other than home.
type doorError struct {
	door  string
	cause error
}

func (e doorError) Error() string { return "door " + e.door + ": " + e.cause.Error() }
func (e doorError) Unwrap() error { return e.cause }
