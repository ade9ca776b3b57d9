package scene

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"tidewater/lab/workload"
	"tidewater/protocol"
)

const callTimeout = 2 * time.Second

// Rotations returns the workload's rotate_key faults in order. The one at index i ends term i.
func Rotations(w *workload.Workload) []workload.Fault {
	rotations := slices.DeleteFunc(slices.Clone(w.Faults), func(f workload.Fault) bool { return f.Kind != workload.RotateKey })
	slices.SortStableFunc(rotations, func(a, b workload.Fault) int { return cmp.Compare(a.At, b.At) })
	return rotations
}

// TermKey is the private key that an operator gets in a term, if that rotates it.
func (s *Scene) TermKey(operator, term int) *protocol.PrivateKey {
	if term == 0 {
		return s.OperatorKey(operator)
	}
	return protocol.KeyFromSeed(s.seed("operator", uint64(operator), uint64(term)))
}

// Signer returns the committee of a term and an operator's key in it, or the latest that the genesis knows.
func (s *Scene) Signer(operator, term int) (*protocol.Genesis, *protocol.PrivateKey) {
	committee, _ := s.Genesis.At(min(term, s.Genesis.Latest().Term()))
	return committee, s.TermKey(operator, committee.KeyTerm(operator))
}

// Rotate hands an operator the approved change that gives some operators new keys, after the latest committee known.
func (s *Scene) Rotate(ctx context.Context, to int, operators []int) error {
	last := s.Genesis.Latest()
	change := protocol.Change{Committee: last.Successor()}
	for _, operator := range operators {
		change.Committee.Operators[operator].Key = s.TermKey(operator, last.Term()+1).Public()
	}
	for operator := range last.Quorum() {
		approval, err := change.Committee.Approve(s.Genesis, s.TermKey(operator, last.KeyTerm(operator)))
		if err != nil {
			return err
		}
		change.Approvals = append(change.Approvals, approval)
	}
	body, err := json.Marshal(change)
	if err != nil {
		return err
	}
	return call(ctx, s.Workload, http.MethodPost, s.Genesis.Operators[to].ClientURL+protocol.CommitteesPath, bytes.NewReader(body), new(any))
}

// Learn has g learn from one operator as many of the workload's handovers as that has.
func Learn(ctx context.Context, w *workload.Workload, g *protocol.Genesis, from int) {
	for g.Latest().Term() < len(Rotations(w)) {
		known, handover := g.Latest(), new(protocol.Handover)
		url := fmt.Sprintf("%s%s/%d", g.Operators[from].ClientURL, protocol.CommitteesPath, known.Epoch+1)
		if call(ctx, w, http.MethodGet, url, nil, handover) != nil || g.Learn(handover) != nil || g.Latest() == known {
			return
		}
	}
}

func call(ctx context.Context, w *workload.Workload, method, url string, body io.Reader, answer any) error {
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return err
	}
	web := http.Client{Timeout: callTimeout, Transport: &http.Transport{TLSClientConfig: ClientTLS(w), DisableKeepAlives: true}}
	response, err := web.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("%s: %s", url, response.Status)
	}
	return json.NewDecoder(response.Body).Decode(answer)
}
