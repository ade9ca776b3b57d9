package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/protocol"
)

var errEnough = errors.New("enough is read")

type lookupCommand struct {
	Count   int `default:"1000"`
	Callers int `default:"1"`
}

func (l *lookupCommand) Run(t *target) error {
	c, err := t.dial()
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, end := context.Background(), size(c)
	if end == 0 {
		return errors.New("the feed is empty; fill it first")
	}
	ids := make([]protocol.ID, l.Count)
	for i := range ids {
		err := c.Follow(ctx, rand.N(end), func(page *protocol.Proven) error {
			ids[i] = page.Entries[0].ID
			return errEnough
		})
		if !errors.Is(err, errEnough) {
			return err
		}
	}
	for _, absent := range []bool{false, true} {
		var w waits
		var callers sync.WaitGroup
		began := time.Now()
		for range l.Callers {
			callers.Go(func() {
				for _, i := range rand.Perm(len(ids)) {
					id, asked := ids[i], time.Now()
					if absent {
						id[12]++
					}
					_, err := c.Receipt(ctx, id)
					if absent && protocol.CodeOf(err) == protocol.CodeNotFound {
						err = nil
					}
					w.add(asked, err)
				}
			})
		}
		callers.Wait()
		w.print(fmt.Sprintf("among %d, absent %v", end, absent), time.Since(began))
	}
	return nil
}

type replayCommand struct {
	Count uint64 `help:"Positions (default: all)."`
}

func (r *replayCommand) Run(t *target) error {
	c, err := t.dial()
	if err != nil {
		return err
	}
	defer c.Close()
	if r.Count == 0 {
		r.Count = size(c)
	}
	began := time.Now()
	err = c.Follow(context.Background(), 0, func(page *protocol.Proven) error {
		if page.End() >= r.Count {
			return errEnough
		}
		return nil
	})
	if !errors.Is(err, errEnough) {
		return err
	}
	took := time.Since(began).Seconds()
	fmt.Printf("positions: %d in %.2f s (%.0f/s)\n", r.Count, took, float64(r.Count)/took)
	return nil
}

type readersCommand struct {
	Readers int           `default:"200"`
	For     time.Duration `default:"10s"`
}

// Run times each page from the agreed time of its first entry.
func (r *readersCommand) Run(t *target) error {
	ctx, cancel := context.WithTimeout(context.Background(), r.For)
	defer cancel()
	var w waits
	var group errgroup.Group
	shortest := make(chan int, r.Readers)
	for range r.Readers {
		group.Go(func() error {
			c, err := t.dial()
			if err != nil {
				return err
			}
			defer c.Close()
			read := 0
			err = c.Follow(ctx, size(c), func(page *protocol.Proven) error {
				read += len(page.Entries)
				w.add(page.Entries[0].Time.Time(), nil)
				return nil
			})
			if shortest <- read; errors.Is(err, context.DeadlineExceeded) {
				return nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	least := <-shortest
	for range r.Readers - 1 {
		least = min(least, <-shortest)
	}
	w.print(fmt.Sprintf("pages (each reader got at least %d positions)", least), r.For)
	return nil
}
