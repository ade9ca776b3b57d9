package main

// #include "exports.h"
import "C"

import (
	"context"
	"errors"
	"iter"
	"unsafe"

	"tidewater/client"
	"tidewater/protocol"
)

// feed turns a reader's callbacks into pages that C asks for.
type feed struct {
	pages chan page       // closed once the feed has ended
	ctx   context.Context // its cause is why the feed ended
	end   context.CancelCauseFunc
}

type page struct {
	calls iter.Seq2[protocol.Entry, protocol.Call]
	next  uint64
}

func (f *feed) Close() { f.end(errors.New("the feed was freed")) }

func (f *feed) offer(p page) error {
	select {
	case f.pages <- p:
		return nil
	case <-f.ctx.Done():
		return context.Cause(f.ctx)
	}
}

func openFeed(handle C.tw_client, to *C.tw_feed, read func(*client.Client, *feed) error) error {
	c, err := find[*session]("client", handle.id)
	if err := errors.Join(err, needed("feed", to)); err != nil {
		return err
	}
	return open(&to.id, func() (*feed, error) {
		f := &feed{pages: make(chan page)}
		f.ctx, f.end = context.WithCancelCause(context.Background())
		go func() {
			f.end(read(c.Client, f))
			close(f.pages)
		}()
		return f, nil
	})
}

//export go_tw_follow
func go_tw_follow(handle C.tw_client, from C.uint64_t, to *C.tw_feed, out *C.tw_error) C.tw_status {
	return answer(out, func() error {
		return openFeed(handle, to, func(c *client.Client, f *feed) error {
			return c.Follow(f.ctx, uint64(from), func(p *protocol.Proven) error { return f.offer(page{p.All(), p.End()}) })
		})
	})
}

//export go_tw_select_account
func go_tw_select_account(handle C.tw_client, account *C.const_hash, from C.uint64_t, to *C.tw_feed, out *C.tw_error) C.tw_status {
	return answer(out, func() error {
		if err := needed("account", account); err != nil {
			return err
		}
		return openSelection(handle, protocol.ByAccount(*bytesOf(account)), from, to)
	})
}

//export go_tw_select_topic
func go_tw_select_topic(handle C.tw_client, topic C.uint16_t, from C.uint64_t, to *C.tw_feed, out *C.tw_error) C.tw_status {
	return answer(out, func() error { return openSelection(handle, protocol.ByTopic(uint16(topic)), from, to) })
}

func openSelection(handle C.tw_client, selector protocol.Selector, from C.uint64_t, to *C.tw_feed) error {
	return openFeed(handle, to, func(c *client.Client, f *feed) error {
		return c.Select(f.ctx, selector, uint64(from), func(s *protocol.Selection) error { return f.offer(page{s.All(), s.Next}) })
	})
}

//export go_tw_feed_next
func go_tw_feed_next(handle C.tw_feed, timeout C.int64_t, to **C.tw_page, out *C.tw_error) C.tw_status {
	return answer(out, func() error {
		f, err := find[*feed]("feed", handle.id)
		if err := errors.Join(err, needed("page", to)); err != nil {
			return err
		}
		p, err := f.next(timeout)
		if err == nil {
			give(to, p.copyToC())
		}
		return err
	})
}

func (f *feed) next(timeout C.int64_t) (page, error) {
	switch p, inTime := receive(f.pages, timeout); {
	case p.calls != nil:
		return p, nil
	case inTime:
		return page{}, context.Cause(f.ctx)
	}
	return page{}, errTimeout
}

// copyToC lays out the page, its items and their payloads in one allocation.
func (p page) copyToC() *C.tw_page {
	var count, bytes int
	for _, call := range p.calls {
		count, bytes = count+1, bytes+len(call.Payload)
	}
	fixed := C.sizeof_tw_page + count*C.sizeof_tw_item
	memory := C.calloc(1, C.size_t(fixed+bytes+1)) // so that even an empty payload points into it
	if memory == nil {
		panic("out of memory")
	}
	items := unsafe.Slice((*C.tw_item)(unsafe.Add(memory, C.sizeof_tw_page)), count)[:0]
	payloads := unsafe.Slice((*byte)(unsafe.Add(memory, fixed)), bytes+1)
	for entry, call := range p.calls {
		items = append(items, C.tw_item{entry: entryOf(entry), account: hashOf(call.Account), nonce: C.uint64_t(call.Nonce),
			payload: (*C.uint8_t)(&payloads[0]), payload_size: C.size_t(len(call.Payload))})
		payloads = payloads[copy(payloads, call.Payload):]
	}
	header := (*C.tw_page)(memory)
	*header = C.tw_page{items: unsafe.SliceData(items), count: C.size_t(count), next: C.uint64_t(p.next)}
	return header
}
