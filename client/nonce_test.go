package client

import (
	"encoding/json"
	"errors"
	"os"
	"testing"
	"time"
)

// The other clients' tests play the same steps. Each step is one call of a new process, with
// what its clock shows and the random bits that it would draw.
func TestDefaultNoncesFollowTheSharedVector(t *testing.T) {
	var vector struct {
		Steps []struct {
			Name   string
			TimeMs int64 `json:"time_ms"`
			Random uint64
			Nonce  uint64 `json:"nonce,string"`
		}
	}
	text, err := os.ReadFile("../protocol/testdata/nonces.json")
	if err := errors.Join(err, json.Unmarshal(text, &vector)); err != nil || len(vector.Steps) == 0 {
		t.Fatal("no steps:", err)
	}
	var last uint64
	for _, step := range vector.Steps {
		if last = nonceAfter(last, time.UnixMilli(step.TimeMs), step.Random); last != step.Nonce {
			t.Errorf("%s: got %d, want %d", step.Name, last, step.Nonce)
		}
	}
}

func TestStreamsTakeDefaultNoncesFromOneSequence(t *testing.T) {
	before := NextNonce()
	calls := new(Stream).own(nil, []Call{{}, {Nonce: 7}})
	if after := NextNonce(); calls[0].Nonce <= before || calls[0].Nonce >= after || calls[1].Nonce != 7 {
		t.Errorf("between %d and %d the calls got %d and %d", before, after, calls[0].Nonce, calls[1].Nonce)
	}
}
