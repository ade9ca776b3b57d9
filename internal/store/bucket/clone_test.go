package bucket_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/synctest"

	"tidewater/internal/store/bucket/buckettest"
)

func TestACloneWritesOverNothingThatItsOriginalHasPruned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t)
		n.order(2 * retain)
		clone := *n
		clone.disk = n.disk.Copy()
		clone.start(retain)
		_, _ = clone.Lookup(t.Context(), n.entries[0].ID) // It keeps the empty listing.
		n.check(n.prune())
		name := n.place.Names()[0]
		confirmed := n.place.Get(name)
		if n.check(clone.upload()); !slices.Equal(n.place.Get(name), confirmed) {
			t.Error("the original's only copy was replaced")
		}
		n.check(clone.prune())
		clone.hasAll()
		n.hasAll()
	})
}

// delayed is a place at which the first upload seems to fail, and arrives when the test says.
type delayed struct {
	*buckettest.Memory
	arrive func()
}

func (p *delayed) Put(ctx context.Context, name string, write func(io.Writer) error) error {
	if p.arrive != nil {
		return p.Memory.Put(ctx, name, write)
	}
	var object bytes.Buffer
	p.arrive = func() { p.Store(name, object.Bytes()) }
	return errors.Join(write(&object), context.DeadlineExceeded)
}

func TestAnUploadThatArrivesLateReplacesNoOnlyCopy(t *testing.T) {
	for _, sender := range []string{"a clone", "the last process", "the same process"} {
		t.Run(sender, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := newNode(t)
				n.order(2 * retain)
				slow, late := &delayed{Memory: n.place}, n
				if sender == "a clone" {
					late = new(*n)
					late.disk = n.disk.Copy()
				}
				late.disk.Kill()
				late.open(slow, late.disk, "data", fileBytes, retain)
				if late.upload() == nil {
					t.Fatal("the upload was not delayed")
				} else if sender == "the last process" {
					n.start(retain)
				}
				n.check(n.prune())
				name := n.place.Names()[0]
				confirmed := n.place.Get(name)
				if slow.arrive(); !slices.Equal(n.place.Get(name), confirmed) {
					t.Error("the only copy was replaced")
				}
				n.hasAll()
			})
		})
	}
}
