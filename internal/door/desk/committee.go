package desk

import (
	"net/http"

	"tidewater/internal/door/answer"
	"tidewater/protocol"
)

// maxChanges bounds the changes of committee that are being read at once.
const maxChanges = 16

// getHandover proves which committee took over in an epoch.
func (d *Desk) getHandover(r *http.Request) (any, error) {
	epoch, err := answer.Parse("the epoch", r.PathValue("epoch"))
	if err != nil {
		return nil, err
	}
	for _, handover := range d.config.Genesis.Handovers() {
		if handover.Committee.Epoch == epoch {
			return handover, nil
		}
	}
	return nil, protocol.Errorf(protocol.CodeNotFound, "this node knows of no handover to epoch %d", epoch)
}
