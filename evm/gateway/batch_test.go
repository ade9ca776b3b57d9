package gateway

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestTheSendsOfABatchWaitSideBySide(t *testing.T) {
	withFakeTime(t, func(t *testing.T, r *rig) {
		const send = `{"jsonrpc":"2.0","id":1,"method":"eth_sendRawTransaction","params":["0x%x"]}`
		calls, want := []string{`{"jsonrpc":"2.0","id":1,"method":"eth_chainId"}`, fmt.Sprintf(send, "junk"), "7"}, []string{"0x7", "", ""}
		for nonce := range uint64(40) {
			tx := r.transfer(alice, nonce)
			calls, want = append(calls, fmt.Sprintf(send, must(tx.MarshalBinary()))), append(want, tx.Hash().Hex())
		}
		all := strings.Join(calls, ",")
		if answer := r.post("[" + all + strings.Repeat(",7", maxBatch+1-len(calls)) + "]").Body.String(); !strings.Contains(answer, "too large") || len(r.sent) > 0 {
			t.Fatalf("a batch past the limit sent %d, and got %s", len(r.sent), answer)
		}
		var answers []struct{ Result string }
		began := time.Now()
		must(0, json.NewDecoder(r.post("["+all+"]").Body).Decode(&answers))
		if took := time.Since(began); took > longestWait || len(r.sent) != 40 {
			t.Fatalf("%d were sent in %v", len(r.sent), took)
		}
		for i := range want {
			if answers[i].Result != want[i] {
				t.Errorf("call %d got %q, and not %q", i, answers[i].Result, want[i])
			}
		}
	})
}

func TestABatchMayBeAsLongAsViemMakesIt(t *testing.T) {
	const viemsLongest = 1000
	call := rpcCall("eth_chainId")
	answer := newRig(t).post("[" + call + strings.Repeat(","+call, viemsLongest-1) + "]").Body.String()
	if got := strings.Count(answer, `"result":"0x7"`); got != viemsLongest {
		t.Fatalf("%d calls were answered: %.200s", got, answer)
	}
}

func FuzzABatchSendsNoMoreThanItHolds(f *testing.F) {
	f.Add([]byte(`[{"jsonrpc":"2.0","method":"eth_sendRawTransaction","params":["0x01"]},null]`))
	f.Fuzz(func(t *testing.T, body []byte) {
		size := 0
		for _, raw := range sendsIn(body) {
			size += 2*len(raw) + len("eth_sendRawTransaction")
		}
		if size > len(body) {
			t.Fatalf("%d bytes gave %d", len(body), size)
		}
	})
}
