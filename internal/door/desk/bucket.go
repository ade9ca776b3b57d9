package desk

import (
	"context"
	"net/http"
	"slices"
	"time"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/catchup"
	"tidewater/protocol"
)

// Bucket has history that the archive has pruned: see package bucket. Its readers have
// permits of their own and hold no other, so a bucket that hangs delays only them.
type Bucket interface {
	Read(ctx context.Context, r archive.Range, maxBytes int, asStored bool) (*protocol.Proven, error)
	Lookup(ctx context.Context, id protocol.ID) (*protocol.Proven, error)
	// Served returns the positions that it or the disk is known to have.
	Served() catchup.Ranges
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
	end, err := d.bucketReaders.Await(ctx, address)
	if err != nil {
		return nil, errBucketBusy
	}
	defer end()
	return read(ctx)
}

// worthSeeking reports whether the bucket may have an ID, for which the disk gave only a code. Every lookup
// by ID then asks the bucket, before it answers or asks upstream. An operator's denial is sure.
func (d *Desk) worthSeeking(id protocol.ID, code protocol.Code) bool {
	unsure := code == protocol.CodeNotHeld || code == denied && d.config.Gather != nil
	return d.inBucket(code) || unsure && d.config.Bucket != nil && d.config.Archive.MayBePruned(id)
}

// seek has look search the bucket. A miss is an error only if the disk said pruned. Otherwise the disk's code stands.
func (d *Desk) seek(ctx context.Context, address uint32, fate Fate, look func(context.Context, protocol.ID) (*protocol.Proven, error)) (Fate, error) {
	found, err := d.readBucket(ctx, address, func(ctx context.Context) (*protocol.Proven, error) { return look(ctx, fate.ID) })
	if err != nil && fate.Code != protocol.CodePruned {
		return fate, nil
	}
	return Fate{ID: fate.ID, Receipt: found, Code: protocol.CodeOf(err)}, err
}

// seekLater concludes some lookups once the bucket has been searched. The stream does not wait for that.
func (c *Client) seekLater(fates []Fate) {
	for group := range slices.Chunk(fates, lookupsPerPermit) {
		if c.line.desk.bucketSeeks.TryGo(func() error { c.seekInBucket(group); return nil }) {
			continue
		}
		for i := range group {
			if group[i].Code == protocol.CodePruned {
				group[i].Code = protocol.CodeLimit
			}
		}
		c.conclude(group)
	}
}

func (c *Client) seekInBucket(fates []Fate) {
	d := c.line.desk
	ctx, cancel := context.WithTimeout(d.life, bucketWait)
	defer cancel()
	for i, fate := range fates {
		fates[i], _ = d.seek(ctx, c.address, fate, d.receiptInBucket) // A stream gets only the code.
	}
	c.line.awaitRoom()
	c.conclude(fates)
}

// conclude tells the client of fates, but asks upstream about those that a follower cannot know.
func (c *Client) conclude(fates []Fate) {
	var known []Fate
	var unplaced []protocol.ID
	for _, fate := range fates {
		if fate.Code == denied {
			unplaced = append(unplaced, fate.ID)
		} else {
			known = append(known, fate)
		}
	}
	if c.Tell(known); len(unplaced) > 0 {
		c.line.desk.config.Gather(c.address, unplaced, c.Tell)
	}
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
