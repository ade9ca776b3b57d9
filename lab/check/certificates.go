package check

import (
	"cmp"
	"context"
	"crypto/sha256"
	"maps"
	"slices"
	"sync"

	"tidewater/lab/record"
	"tidewater/protocol"
)

// certificates is every certificate met, from clients, feeds and reports.
type certificates struct {
	mu       sync.Mutex
	verdicts map[[32]byte]bool // by the hash of the whole certificate
	// seen holds when a client first accepted each valid commit, or record.Never.
	seen map[protocol.Commit]record.Time
}

// admit reports whether a certificate is valid, and if so keeps what it says.
func (c *checker) admit(certificate *protocol.Certificate, source string, seen record.Time) bool {
	all, name := &c.certificates, sha256.Sum256(certificate.Append(nil))
	all.mu.Lock()
	valid, known := all.verdicts[name]
	all.mu.Unlock()
	if !known {
		signers := map[int]bool{}
		for _, vote := range certificate.Votes {
			signers[vote.Operator] = true
		}
		// The count is made here too, so that a wrong quorum in the product shows.
		err := certificate.Verify(c.genesis)
		if valid = err == nil && 3*len(signers) > 2*c.n; !valid {
			c.violate(promiseQuorum, 1, "%s has a certificate for height %d from %d operators, which is no valid quorum (%v)",
				source, certificate.Result.Height, len(signers), err)
		}
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.verdicts == nil {
		all.verdicts, all.seen = map[[32]byte]bool{}, map[protocol.Commit]record.Time{}
	}
	all.verdicts[name] = valid
	if first, ok := all.seen[certificate.Commit]; valid && (!ok || seen < first) {
		all.seen[certificate.Commit] = seen
	}
	return valid
}

func (c *checker) readCertificates(ctx context.Context) error {
	return together(len(c.run.Generators), func(g int) error {
		var list []record.Certificate
		err := record.Certificates.Read(ctx, c.run.Generators[g], func(item *record.Certificate) error {
			list = append(list, *item)
			return nil
		})
		if err == nil {
			err = each(len(list), func(i int) error {
				certificate, err := protocol.DecodeCertificate(list[i].Bytes)
				if err == nil {
					c.admit(certificate, "a client", list[i].Seen)
				}
				return err
			})
		}
		return err
	})
}

// judgeCertificates checks that all certificates agree with each other, with
// the sequence and with the blocks.
func (c *checker) judgeCertificates() {
	seen := c.certificates.seen
	commits := slices.SortedFunc(maps.Keys(seen), func(a, b protocol.Commit) int {
		return cmp.Or(cmp.Compare(a.Result.Size, b.Result.Size), cmp.Compare(a.Result.Height, b.Result.Height))
	})
	c.report.Checked.Certificates = uint64(len(commits))
	byHeight := map[uint64]protocol.Commit{}
	var tree merkleTree
	for i, commit := range commits {
		result := commit.Result
		other, repeated := byHeight[result.Height]
		byHeight[result.Height] = commit
		switch {
		case repeated && (other.Block != commit.Block || other.Result != result):
			c.violate(promiseSequence, 1, "two certificates for height %d conflict", result.Height)
			if c.outageAt(seen[commit]) || c.outageAt(seen[other]) {
				c.violate(promiseQuorum, 1, "height %d was decided two ways during an outage", result.Height)
			}
		case i > 0 && result.Height < commits[i-1].Result.Height:
			c.violate(promiseSequence, 1, "the feed is shorter at height %d than at height %d", commits[i-1].Result.Height, result.Height)
		case result.Height < uint64(len(c.blocks)) && c.blocks[result.Height].read && c.blocks[result.Height].hash != commit.Block:
			c.violate(promiseSequence, 1, "the block served for height %d is not the certified one", result.Height)
		}
		if result.Size > uint64(c.placed) {
			// An operator's certificate may simply be newer than the sequence read.
			if seen[commit] != record.Never {
				c.violate(promiseSaved, 1, "a client holds a certificate for %d positions, but the feed ends at %d", result.Size, c.placed)
			}
			continue
		}
		for tree.size < result.Size {
			r := &c.rows[tree.size]
			tree.add(protocol.Entry{Position: tree.size, Batch: r.batch, Time: r.agreed, ID: r.id, Ref: r.ref}.Leaf())
		}
		if tree.root() != result.Root {
			c.violate(promiseSequence, 1, "the root certified at height %d is not that of the first %d positions", result.Height, result.Size)
		}
	}
}

// merkleTree computes the roots of RFC 6962.
type merkleTree struct {
	size     uint64
	subtrees []protocol.Hash // the complete ones, largest first
}

func parent(left, right protocol.Hash) protocol.Hash {
	input := [65]byte{1}
	copy(input[1:], left[:])
	copy(input[33:], right[:])
	return sha256.Sum256(input[:])
}

func (t *merkleTree) add(hash protocol.Hash) {
	for carry := t.size; carry&1 == 1; carry >>= 1 {
		last := len(t.subtrees) - 1
		hash, t.subtrees = parent(t.subtrees[last], hash), t.subtrees[:last]
	}
	t.subtrees, t.size = append(t.subtrees, hash), t.size+1
}

func (t *merkleTree) root() protocol.Hash {
	if t.size == 0 {
		return sha256.Sum256(nil)
	}
	last := len(t.subtrees) - 1
	root := t.subtrees[last]
	for _, left := range slices.Backward(t.subtrees[:last]) {
		root = parent(left, root)
	}
	return root
}
