package node

import (
	"testing"

	"tidewater/internal/replica"
)

func TestANodeThatIsStillReadingItsDiskSendsNoCopies(t *testing.T) {
	defer func() {
		if cause := recover(); cause != nil {
			t.Fatalf("it used what it does not have yet: %v", cause)
		}
	}()
	new(node).sendAgain([]byte{replica.TagClock})
}
