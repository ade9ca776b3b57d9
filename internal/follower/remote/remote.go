// Package remote fetches history from other nodes' doors, as any client may.
package remote

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/client"
	"tidewater/internal/door/socket"
	"tidewater/internal/store/history"
	"tidewater/protocol"
)

// The download of one copy of reports may take from leastCopyTime to copyTime: see patience.
const leastCopyTime, copyTime = copyTime / 32, time.Minute

// Requests for sections take at most one part in sectionsShare of the open files, and wait their turn past that.
const sectionsShare = 16

var errNoNode = errors.New("no other node has a door")

// Nodes is safe for concurrent use.
type Nodes struct {
	genesis  *protocol.Genesis
	urls     func() []string
	web      http.Client
	brief    http.Client // keeps its connections, for frequent short answers
	sections http.Client // the same, but for as many requests as strangers cause
	turn     atomic.Uint64
	hung     sync.Map // by URL: whether its last download ran out of time
	patience patience
}

// New connects to nobody. It calls urls for each fetch, since the committee may change.
func New(genesis *protocol.Genesis, urls func() []string) *Nodes {
	return &Nodes{genesis: genesis, urls: urls,
		web:      newWeb(copyTime, &http.Transport{DisableKeepAlives: true}),
		brief:    newWeb(copyTime, &http.Transport{IdleConnTimeout: copyTime, MaxIdleConnsPerHost: 16}),
		sections: newWeb(protocol.SelectionWait, &http.Transport{IdleConnTimeout: copyTime, MaxIdleConnsPerHost: 16, MaxConnsPerHost: max(socket.OpenFiles()/sectionsShare/genesis.N(), 2)})}
}

// newWeb gives a dial, and then its handshake, dialTime each. Those outlast their request, and hold a file and a host's place until they end.
func newWeb(dialTime time.Duration, transport *http.Transport) http.Client {
	transport.Proxy, transport.ForceAttemptHTTP2 = http.ProxyFromEnvironment, true
	transport.DialContext, transport.TLSHandshakeTimeout = (&net.Dialer{Timeout: dialTime}).DialContext, dialTime
	return http.Client{Transport: transport, Timeout: copyTime,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

// Follow is a client's Follow by block, on connections of its own.
func (n *Nodes) Follow(ctx context.Context, from uint64, take func(*protocol.Proven) error) error {
	// One operator's card must not shut out the others.
	urls := slices.DeleteFunc(slices.Clone(n.urls()), func(url string) bool { return !client.UsableURL(url) })
	if len(urls) == 0 {
		return errNoNode
	}
	session, err := client.New(client.Config{Genesis: n.genesis.Keeping(nil), Relays: urls, ByBlock: true})
	if err != nil {
		return err
	}
	defer session.Close()
	return session.Follow(ctx, from, take)
}

// Reports gives take one node's copy of the blocks in [from, to] after another, until it stores something.
// It offers a copy that lacks checkpoints only if none has a better one: see history.Importer for strict.
func (n *Nodes) Reports(ctx context.Context, from, to uint64, take func(source io.Reader, strict bool) (bool, error)) (stored bool, err error) {
	ask := func(node string, limit time.Duration, strict bool) (late bool) {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		url := fmt.Sprintf("%s/v1/reports?from=%d&to=%d&copy=1", strings.TrimSuffix(node, "/"), from, to)
		stored, err = download(ctx, &n.web, url, func(source io.Reader) (bool, error) { return take(source, strict) })
		late = err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded)
		n.hung.Store(node, late)
		return late
	}
	urls, err := n.inTurn(), errNoNode
	var slow []string
	for try, tries := 0, len(urls); try < tries && !stored; try++ {
		node, began := urls[try%len(urls)], time.Now()
		switch late := ask(node, n.patience.limit(), try < len(urls)) && ctx.Err() == nil; {
		case late && n.patience.noteLate(node, min(n.genesis.F()+1, len(urls))):
			try, tries, slow = -1, len(urls), nil
		case late:
			slow = append(slow, node)
		case errors.Is(err, history.ErrSparse):
			tries = 2 * len(urls)
		case stored && err == nil:
			n.patience.noteWhole(time.Since(began))
		}
	}
	for _, node := range slow { // it may be the only one that has them
		if began := time.Now(); !stored && n.patience.mayInsist(node) {
			if ask(node, copyTime, false); !stored {
				n.patience.noteVain(node, time.Since(began))
			}
		}
	}
	return stored, err
}

// inTurn returns the nodes, beginning with another each time. Those that hung come last.
func (n *Nodes) inTurn() []string {
	var prompt, hung []string
	urls, turn := n.urls(), n.turn.Add(1)
	for i := range uint64(len(urls)) {
		url := urls[(turn+i)%uint64(len(urls))]
		if late, _ := n.hung.Load(url); late == true {
			hung = append(hung, url)
		} else {
			prompt = append(prompt, url)
		}
	}
	return append(prompt, hung...)
}

func get(ctx context.Context, web *http.Client, url string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil { // err may quote part of a password
		return nil, errors.New("a node's URL is not valid")
	}
	return web.Do(request)
}

func download(ctx context.Context, web *http.Client, url string, take func(io.Reader) (bool, error)) (stored bool, err error) {
	response, err := get(ctx, web, url)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return false, fmt.Errorf("%s answers %s", response.Request.URL.Host, response.Status)
	}
	return take(response.Body)
}
