//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"tidewater/client"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

type readers struct {
	reading context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
	owner   protocol.PublicKey
}

var errEnough = errors.New("enough was read")

func (t *traders) beginReading(maker protocol.PublicKey) {
	r := &t.readers
	r.reading, r.stop = context.WithCancel(context.Background())
	r.owner = maker
	t.read("the live feed", &reading{}, t.dial())
	t.read("a topic", &reading{Topic: "BT"}, t.dial(t.followers[1].url, t.followers[0].url))
	t.read("an account, at a chained follower", &reading{Account: maker}, t.dial(t.followers[2].url))
	t.books[0].start()
	t.books[1].start()
	r.running.Go(func() {
		for next, hop := uint64(0), 0; r.reading.Err() == nil; hop++ {
			ctx, cancel := context.WithTimeout(r.reading, 1500*time.Millisecond)
			next = readEvents(ctx, t.books[hop%2], maker, next, &t.record.hopped)
			cancel()
			time.Sleep(20 * time.Millisecond)
		}
	})
	t.running.Go(func() {
		for random := t.scene.Random("kills"); !*control && wait.Sleep(t.trading, between(random, 200*time.Millisecond, 8*time.Second)); t.record.BookKills++ {
			t.books[1].end([]syscall.Signal{syscall.SIGTERM, syscall.SIGKILL, syscall.SIGKILL}[random.IntN(3)])
			t.books[1].start()
		}
	})
}

// read fills in a reading. It breaks off every few seconds, and resumes at Next.
func (t *traders) read(title string, r *reading, c *client.Client) {
	t.record.with(func() { t.record.feeds[title] = r })
	t.readers.running.Go(func() {
		for random := t.scene.Random(title); t.readers.reading.Err() == nil; {
			ctx, cancel := context.WithTimeout(t.readers.reading, between(random, time.Second, 20*time.Second))
			if err := t.fill(ctx, r, c); ctx.Err() == nil {
				t.record.fail("readers wait out faults", "%s: %v", title, err)
				<-ctx.Done()
			}
			cancel()
		}
	})
}

func (t *traders) fill(ctx context.Context, r *reading, c *client.Client) error {
	add := func(entry protocol.Entry, call protocol.Call) bool {
		r.Items = append(r.Items, itemOf(entry, call))
		return true
	}
	selector := protocol.ByAccount(r.Account)
	if topic, has := protocol.TopicOf([]byte(r.Topic)); has {
		selector = protocol.ByTopic(topic)
	} else if r.Account == (protocol.PublicKey{}) {
		return c.Follow(ctx, r.Next, func(page *protocol.Proven) error {
			t.record.with(func() { page.All()(add); r.Next = r.From + uint64(len(r.Items)) })
			return nil
		})
	}
	return c.Select(ctx, selector, r.Next, func(s *protocol.Selection) error {
		t.record.with(func() { s.All()(add); r.Next = s.Next })
		return nil
	})
}

// readEvents adds an owner's events until ctx or the connection ends, and returns where to resume.
func readEvents(ctx context.Context, book *process, owner protocol.PublicKey, next uint64, events *[]json.RawMessage) uint64 {
	conn, _, err := websocket.Dial(ctx, fmt.Sprintf("%s/events?owner=%v&from=%d", book.url, owner, next), nil) //nolint:bodyclose // the library does
	if err != nil {
		return next
	}
	defer func() { _ = conn.CloseNow() }()
	for conn.SetReadLimit(1 << 20); ; {
		var message struct {
			Events []json.RawMessage
			Next   uint64
		}
		if wsjson.Read(ctx, conn, &message) != nil {
			return next
		}
		*events, next = append(*events, message.Events...), message.Next
	}
}

// finishReading stops the liar, so that the feed stands still. It then reads the past, and the end from every other node.
func (t *traders) finishReading() {
	r := t.record
	t.operators[liar].end(syscall.SIGKILL)
	t.books[2].start()
	time.Sleep(8 * time.Second) // for the last takers, which a stall can hold
	var size uint64
	r.with(func() { size = r.feeds["the live feed"].Next })
	keeper := t.dial(t.followers[0].url)
	t.read(whole, &reading{}, keeper)
	t.read("a topic's past", &reading{Topic: "R3"}, keeper)
	for _, p := range t.nodes()[1:] {
		c, from := t.dial(p.url), size-min(size, 2000)
		t.read("the end at "+p.name, &reading{From: from, Next: from}, c)
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		if protocol.CodeOf(c.Follow(ctx, 0, func(*protocol.Proven) error { return errEnough })) == protocol.CodePruned {
			r.Pruned++
		}
		cancel()
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(200 * time.Millisecond) {
		if behind := t.behind(size); len(behind) == 0 {
			break
		} else if time.Now().After(deadline) {
			r.fail("readers catch up", "%s", strings.Join(behind, "; "))
			break
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), 4*time.Second)
	defer cancel()
	readEvents(ctx, t.books[2], t.readers.owner, 0, &r.replayed)
	t.readers.stop()
	t.readers.running.Wait()
	for _, book := range t.books {
		book.end(syscall.SIGTERM)
		r.logs, r.printed, r.saved = append(r.logs, book.read("data/events.log")), append(r.printed, book.read("out")), append(r.saved, book.read("log"))
	}
	for _, p := range slices.Concat(t.nodes()[1:], t.books, t.foreign) {
		// A book that starts while it can reach no node ends, and says so.
		for _, failure := range p.failures[min(strings.Count(p.read("log"), "orderbook: none of"), len(p.failures)):] {
			r.fail("no honest program fails", "%s", failure)
		}
	}
}

func (t *traders) behind(size uint64) (behind []string) {
	t.record.with(func() {
		for title, read := range t.record.feeds {
			if read.Next < size && !strings.HasPrefix(title, "trader-") {
				behind = append(behind, fmt.Sprint(title, " is at ", read.Next, " of ", size))
			}
		}
	})
	for _, book := range t.books {
		if !strings.Contains(book.read("log"), fmt.Sprint("position ", size, " ")) {
			behind = append(behind, fmt.Sprint(book.name, " has saved no position ", size))
		}
	}
	return behind
}
