package traffic

import (
	"context"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"tidewater/lab/workload"
	"tidewater/protocol"
)

const (
	// liveRate is how many transactions a second all generators together sign during a run. That takes half a core.
	liveRate = 25_000
	// maxReserved bounds the reserve of all generators together, at about 4 GiB.
	maxReserved = 32 << 20
	// headerBytes is what precedes a transaction's payload.
	headerBytes = protocol.TxOverhead - len(protocol.Signature{})
)

// reserve holds transactions that were signed before the start, without their payloads, which are cheap to make again.
// Each takes protocol.TxOverhead bytes, which are zero until it is signed.
type reserve []byte

// Reserved is about how many of a workload's transactions Presign would like to sign, in all parts together.
func Reserved(w *workload.Workload) int {
	count := 0.0
	for _, phase := range w.Phases {
		count += max(phase.TxPerS-liveRate, 0) * float64(phase.Seconds)
	}
	return int(min(count, maxReserved))
}

// reserveSlot gives a transaction the next place in the reserve, from 1, if it is among its phase's excess over liveRate.
func (p *Plan) reserveSlot(at time.Duration) int32 {
	if p.owed += max(1-liveRate/p.w.Phases[p.w.PhaseAt(at)].TxPerS, 0); p.owed < 1 || p.slots >= maxReserved/int32(p.options.Part.Count) {
		return 0
	}
	p.owed--
	p.slots++
	return p.slots
}

func (r reserve) slot(tx *Tx) []byte {
	end := int(tx.slot) * protocol.TxOverhead
	if end == 0 || end > len(r) {
		return nil
	}
	return r[end-protocol.TxOverhead : end]
}

// Presign signs, on all cores, what the phases send beyond liveRate, until that is done or ctx ends. Sign then finds
// it ready. Call it at most once, after the scene's clock has started and before Sign; and then call Close.
func (p *Plan) Presign(ctx context.Context) (err error) {
	if Reserved(p.w) == 0 {
		return nil
	}
	// Outside the heap, where it would let as much garbage again pile up. Only the pages that are used cost memory.
	size := maxReserved / p.options.Part.Count * protocol.TxOverhead
	if p.reserve, err = unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE|unix.MAP_NORESERVE); err != nil {
		return fmt.Errorf("memory for signatures: %w", err)
	}
	var signers errgroup.Group
	signers.SetLimit(runtime.GOMAXPROCS(0))
	const step = 20 * time.Millisecond
	twin := NewPlan(p.scene, p.options)
	for until, more := step, true; more && ctx.Err() == nil; until += step {
		var txs []*Tx
		txs, more = twin.Take(until, nil)
		signers.Go(func() error {
			var payload []byte
			for _, tx := range txs {
				if slot := p.reserve.slot(tx); slot != nil && ctx.Err() == nil {
					body, err := twin.sign(tx, &payload)
					if err != nil {
						return err
					}
					copy(slot, body[:headerBytes])
					copy(slot[headerBytes:], body[headerBytes+len(payload):])
				}
			}
			return nil
		})
	}
	return signers.Wait()
}

// Close frees what Presign holds. No call of Sign may be under way or follow.
func (p *Plan) Close() {
	if p.reserve != nil {
		_ = unix.Munmap(p.reserve) // it fails only for memory that was not mapped
		p.reserve = nil
	}
}
