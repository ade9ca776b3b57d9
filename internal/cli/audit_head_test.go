package cli

import (
	"testing"
	"time"

	"tidewater/client"
	"tidewater/protocol"
)

func TestAnAuditTakesNoHeadForTheLatestUnlessAReadyNodeIsNoFurther(t *testing.T) {
	behind, current := protocol.Head{Height: 5}, protocol.Head{Height: 9, Ready: true}
	for _, c := range []struct {
		heads []protocol.Head
		want  protocol.Head
	}{
		{[]protocol.Head{behind}, behind},
		{[]protocol.Head{behind, current, behind}, behind},
		{[]protocol.Head{current, behind, current}, current},
	} {
		var nodes []client.NodeStatus
		for _, head := range c.heads {
			nodes = append(nodes, client.NodeStatus{Head: head, Heard: time.Now()})
		}
		if got := medianHead(nodes); got != c.want {
			t.Errorf("%+v give %+v", c.heads, got)
		}
	}
}
