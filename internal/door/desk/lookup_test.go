package desk

import (
	"testing"

	"tidewater/protocol"
)

func TestAFollowerAsksForStatementsAsSoonAsAnIDHasExpired(t *testing.T) {
	d := &Desk{config: Config{Gather: func(uint32, []protocol.ID, func([]Fate)) {}}, decided: decided{gathered: protocol.Second}}
	for _, statements := range []bool{true, false} {
		c := &Client{line: &Line{desk: d}, never: statements, mail: &mail{prompt: [formats]soonest{{{}}}}}
		if due := c.promptDue() != nil; due != statements {
			t.Errorf("with statements %v, the lookup is due: %v", statements, due)
		}
	}
}
