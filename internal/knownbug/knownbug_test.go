package knownbug

import (
	"errors"
	"testing"
)

type verdict struct {
	testing.TB
	failed bool
}

func (v *verdict) Error(...any) { v.failed = true }

func TestOnlyASteadyBugThatIsGoneFails(t *testing.T) {
	fails := func(mark func(testing.TB, error), seen error) bool {
		v := &verdict{TB: t}
		mark(v, seen)
		return v.failed
	}
	bug := errors.New("a wrong answer")
	if !fails(Always, nil) || fails(Always, bug) || fails(Sometimes, nil) || fails(Sometimes, bug) {
		t.Error("a test must fail if a bug that always showed is gone, and not otherwise")
	}
}
