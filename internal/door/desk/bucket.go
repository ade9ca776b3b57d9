package desk

import (
	"context"
	"net/http"
	"slices"
	"time"

	"tidewater/internal/store/archive"
	"tidewater/protocol"
)

// Bucket has history that the archive has pruned: see package bucket. Its readers have
// permits of their own and hold no other, so a bucket that hangs delays only them.
type Bucket interface {
	Read(ctx context.Context, r archive.Range, maxBytes int, asStored bool) (*protocol.Proven, error)
	Lookup(ctx context.Context, id protocol.ID) (*protocol.Proven, error)
}

const (
	bucketReaders = 4
	// bucketWait bounds a read, with the wait for its permit.
	bucketWait = 10 * time.Second
	// maxBucketSeeks bounds the groups of streams' lookups that wait for the bucket.
	maxBucketSeeks = 64
)

var errBucketBusy = protocol.Errorf(protocol.CodeNotHeld, "that part of the history was pruned here, and too many readers wait for this node's bucket")

// Export is a handler with long answers.
type Export interface {
	http.Handler
	// NeedsBucket reports whether the answer to a request would begin in the bucket.
	NeedsBucket(*http.Request) bool
}

func (d *Desk) guardExport(export Export) http.HandlerFunc {
	fromDisk, fromBucket := d.exports.Guard(export), d.bucketExports.Guard(export)
	return func(w http.ResponseWriter, r *http.Request) {
		if export.NeedsBucket(r) {
			fromBucket.ServeHTTP(w, r)
		} else {
			fromDisk.ServeHTTP(w, r)
		}
	}
}

func (d *Desk) inBucket(code protocol.Code) bool {
	return code == protocol.CodePruned && d.config.Bucket != nil
}

func (d *Desk) readBucket(ctx context.Context, address uint32, read func(context.Context) (*protocol.Proven, error)) (*protocol.Proven, error) {
	ctx, cancel := context.WithTimeout(ctx, bucketWait)
	defer cancel()
	permit, err := d.bucketReaders.await(ctx, address)
	if err != nil {
		return nil, errBucketBusy
	}
	defer permit.end()
	return read(ctx)
}

// tellOrSeek is Tell, but it seeks in the bucket what is pruned. The stream does not wait for that.
func (c *Client) tellOrSeek(fates []Fate) {
	d := c.line.desk
	var known, pruned []Fate
	for _, fate := range fates {
		if d.inBucket(fate.Code) {
			pruned = append(pruned, fate)
		} else {
			known = append(known, fate)
		}
	}
	for group := range slices.Chunk(pruned, lookupsPerPermit) {
		if !d.bucketSeeks.TryGo(func() error { c.seekInBucket(group); return nil }) {
			for _, fate := range group {
				known = append(known, Fate{ID: fate.ID, Code: protocol.CodeLimit})
			}
		}
	}
	if len(known) > 0 {
		c.Tell(known)
	}
}

func (c *Client) seekInBucket(fates []Fate) {
	d := c.line.desk
	ctx, cancel := context.WithTimeout(d.life, bucketWait)
	defer cancel()
	for i, fate := range fates {
		found, err := d.readBucket(ctx, c.address, func(ctx context.Context) (*protocol.Proven, error) { return d.receiptInBucket(ctx, fate.ID) })
		fates[i] = Fate{ID: fate.ID, Receipt: found, Code: protocol.CodeOf(err)}
	}
	c.line.awaitRoom()
	c.Tell(fates)
}

// receiptInBucket is find and widen.
func (d *Desk) receiptInBucket(ctx context.Context, id protocol.ID) (*protocol.Proven, error) {
	found, err := d.config.Bucket.Lookup(ctx, id)
	if err != nil || !namesBundle(&found.Entries[0]) {
		return found, err
	}
	return archive.Whole(callsOf(found), func(r archive.Range) (*protocol.Proven, error) {
		return d.config.Bucket.Read(ctx, r, archive.FeedBytes, false)
	})
}
