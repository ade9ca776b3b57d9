package doorlink

import (
	"testing"
	"time"
)

// The door cannot decode a negative time, and would end the link and all its clients' connections.
func TestSilenceIsNotNegativeIfTheOtherEndIsHeardWhileItIsMeasured(t *testing.T) {
	l := &link{began: time.Now()}
	l.heard.Store(int64(time.Hour))
	if silence := l.silence(); silence != 0 {
		t.Errorf("the silence is %v", silence)
	}
}
