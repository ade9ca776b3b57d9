package check

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/coder/websocket"

	"tidewater/internal/store/history"
	"tidewater/protocol"
)

// network is what the checker asks of the operators. It trusts no answer.
type network interface {
	head(ctx context.Context, operator int) (*protocol.Head, error)
	// feed passes pages from a position on, until visit fails.
	feed(ctx context.Context, operator int, from uint64, visit func(*protocol.Proven) error) error
	// reports passes those final blocks with heights in [from, to] that the operator has.
	reports(ctx context.Context, operator int, from, to uint64, visit func(history.Block) error) error
}

// patience is how long an operator may go without giving anything of use.
const patience = 30 * time.Second

var (
	errEnough  = errors.New("nothing more is needed")
	errStalled = fmt.Errorf("nothing came for %v", patience)
)

// badPage is the error of a page that does not prove itself.
type badPage struct{ error }

// liveNetwork asks one named operator at a time, and passes on what it says.
// The client library would hide a bad answer by failing over.
type liveNetwork struct {
	genesis *protocol.Genesis
	client  *http.Client
}

func newLiveNetwork(genesis *protocol.Genesis, trust *tls.Config) *liveNetwork {
	return &liveNetwork{genesis, &http.Client{Transport: &http.Transport{DisableCompression: true, TLSClientConfig: trust}}}
}

func (l *liveNetwork) url(operator int, path string) string {
	return strings.TrimSuffix(l.genesis.Operators[operator].ClientURL, "/") + path
}

// patiently runs ask with a context that ends unless it keeps calling progress.
func patiently(ctx context.Context, ask func(ctx context.Context, progress func()) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(patience, func() { cancel(errStalled) })
	defer timer.Stop()
	err := ask(ctx, func() { timer.Reset(patience) })
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// stream sends request, if any, and passes frames until visit fails.
func (l *liveNetwork) stream(ctx context.Context, operator int, request protocol.Frame, visit func(protocol.Frame) error) error {
	//nolint:bodyclose // the library owns the response's body
	conn, _, err := websocket.Dial(ctx, l.url(operator, protocol.StreamPath), &websocket.DialOptions{HTTPClient: l.client})
	if err != nil {
		return err
	}
	defer func() { _ = conn.CloseNow() }()
	conn.SetReadLimit(protocol.MaxServerFrame)
	if request != nil {
		if err := conn.Write(ctx, websocket.MessageBinary, request.AppendFrame(nil)); err != nil {
			return err
		}
	}
	var decoder protocol.StreamDecoder
	for {
		_, data, err := conn.Read(ctx)
		if err != nil {
			return err
		}
		frame, err := decoder.Decode(data)
		if err != nil {
			return err
		}
		if refusal, ok := frame.(*protocol.Error); ok {
			return refusal
		}
		if err := visit(frame); err != nil {
			return err
		}
	}
}

func (l *liveNetwork) head(ctx context.Context, operator int) (head *protocol.Head, err error) {
	err = patiently(ctx, func(ctx context.Context, _ func()) error {
		return l.stream(ctx, operator, nil, func(frame protocol.Frame) error {
			if head, _ = frame.(*protocol.Head); head != nil {
				return errEnough
			}
			return nil
		})
	})
	if head != nil {
		return head, nil
	}
	return nil, err
}

func (l *liveNetwork) feed(ctx context.Context, operator int, from uint64, visit func(*protocol.Proven) error) error {
	return patiently(ctx, func(ctx context.Context, progress func()) error {
		return l.stream(ctx, operator, &protocol.Follow{From: from}, func(frame protocol.Frame) error {
			switch page := frame.(type) {
			case *protocol.Page:
				progress()
				return visit(&page.Proven)
			case *protocol.BundlePage:
				progress()
				proven, err := page.VerifyProof(l.genesis.Network())
				if err != nil {
					return badPage{err}
				}
				return visit(proven)
			}
			return nil
		})
	})
}

func (l *liveNetwork) reports(ctx context.Context, operator int, from, to uint64, visit func(history.Block) error) error {
	return patiently(ctx, func(ctx context.Context, progress func()) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, l.url(operator, fmt.Sprintf("/v1/reports?from=%d&to=%d", from, to)), nil)
		if err != nil {
			return err
		}
		response, err := l.client.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			text, _ := io.ReadAll(io.LimitReader(response.Body, 200))
			return fmt.Errorf("%s: %s", response.Status, strings.TrimSpace(string(text)))
		}
		return history.Read(response.Body, l.genesis, func(block history.Block) error {
			progress()
			return visit(block)
		})
	})
}
