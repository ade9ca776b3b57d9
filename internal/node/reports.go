package node

import (
	"cmp"
	"errors"
	"math"
	"net/http"
	"time"

	"tidewater/internal/gateway"
	"tidewater/internal/history"
	"tidewater/internal/wal"
	"tidewater/protocol"
)

const (
	// maxExports bounds the exports under way. Each takes up to a core.
	maxExports = 2
	// An export ends if one write to its reader takes exportStall.
	exportStall = 30 * time.Second
)

// serveReports exports the signed reports of a range of blocks, for audits.
func (n *node) serveReports(w http.ResponseWriter, r *http.Request) {
	from, fromErr := gateway.Number(r, "from", 1)
	to, toErr := gateway.Number(r, "to", math.MaxUint64)
	start, startErr := n.exportStart(from)
	if err := cmp.Or(fromErr, toErr, startErr); err != nil {
		gateway.Refuse(w, err)
		return
	}
	select {
	case n.exports <- struct{}{}:
		defer func() { <-n.exports }()
	default:
		gateway.Refuse(w, protocol.Errorf(protocol.CodeBusy, "this operator is already sending %d exports", maxExports))
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	switch err := history.Export(patient{w}, n.log, n.Genesis, start, from, to); {
	case protocol.CodeOf(err) == protocol.CodePruned:
		gateway.Refuse(w, err)
	case errors.Is(err, wal.ErrDamaged):
		n.reportsDamaged(err)
	case err != nil:
		// The reader can tell, since the export lacks blocks or its last frame.
		n.Logger.Info("an export of reports was incomplete", "error", err)
	}
}

func (n *node) reportsDamaged(err error) {
	n.damageNotices.Do(func() {
		n.Logger.Error("stored reports are damaged, and are not fetched again; replace the disk", "error", err)
	})
}

// exportStart finds the last undamaged checkpoint below a height.
func (n *node) exportStart(from uint64) (wal.Loc, error) {
	for from > 1 {
		height, start, err := n.archive.Checkpoint(from - 1)
		if err == nil {
			_, err = n.log.Read(start)
		}
		if protocol.CodeOf(err) == protocol.CodeNotFound {
			break
		} else if !errors.Is(err, wal.ErrDamaged) {
			return start, err
		}
		n.reportsDamaged(err)
		from = height
	}
	return 0, nil
}

// patient gives each write its own deadline.
type patient struct{ http.ResponseWriter }

func (p patient) Write(b []byte) (int, error) {
	if err := http.NewResponseController(p.ResponseWriter).SetWriteDeadline(time.Now().Add(exportStall)); err != nil {
		return 0, err
	}
	return p.ResponseWriter.Write(b)
}
