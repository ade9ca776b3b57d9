package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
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

// longCall returns 3 MiB, so the fifth passes the limit of a batch's answer.
var longCall = rpcCall(fmt.Sprintf(`eth_call {"to":"0x%040d"},"latest",{"0x%040[1]d":{"code":"0x623000006000f3"}}`, 1111))

func TestABatchHoldsRoomForItsAnswersWhileItWaits(t *testing.T) {
	withFakeTime(t, func(t *testing.T, r *rig) {
		send := rpcCall(fmt.Sprintf(`eth_sendRawTransaction "0x%x"`, must(r.transfer(alice, 0).MarshalBinary())))
		var group sync.WaitGroup
		defer group.Wait()
		group.Go(func() { r.post("[" + longCall + "," + send + "]") })
		synctest.Wait()
		r.callers.mu.Lock()
		defer r.callers.mu.Unlock()
		if r.callers.bytes < 6<<20 {
			t.Errorf("it has an answer of 6 MiB, and holds %d bytes", r.callers.bytes)
		}
	})
}

func TestASendHasItsOutcomeThoughItsBatchsAnswerIsTooLarge(t *testing.T) {
	withFakeTime(t, func(t *testing.T, r *rig) {
		send := func(nonce uint64) string {
			return rpcCall(fmt.Sprintf(`eth_sendRawTransaction "0x%x"`, must(r.transfer(alice, nonce).MarshalBinary())))
		}
		var answers []struct {
			Result string
			Error  struct{ Code int }
		}
		must(0, json.NewDecoder(r.post("["+send(0)+strings.Repeat(","+longCall, 6)+","+send(1)+"]").Body).Decode(&answers))
		if len(r.sent) != 2 || answers[6].Error.Code != -32003 || answers[7].Result != r.transfer(alice, 1).Hash().Hex() {
			t.Errorf("%d were sent, and the last answers are %v", len(r.sent), answers[6:])
		}
	})
}

func TestASendHasItsOutcomeThoughItsBatchsAnswerHasNoRoom(t *testing.T) {
	withFakeTime(t, func(t *testing.T, r *rig) {
		defer r.callers.reclaim(roomBytes - 1<<20).release()
		send := func(nonce uint64) string {
			return rpcCall(fmt.Sprintf(`eth_sendRawTransaction "0x%x"`, must(r.transfer(alice, nonce).MarshalBinary())))
		}
		if refused := r.post("[" + longCall + "," + send(0) + "]"); refused.Code != http.StatusTooManyRequests || len(r.sent) > 0 {
			t.Fatalf("before any send it gives %d, and sends %d", refused.Code, len(r.sent))
		}
		answer := r.post("[" + send(0) + "," + longCall + "," + send(1) + "]")
		var answers []struct {
			Result string
			Error  struct{ Code int }
		}
		if json.Unmarshal(answer.Body.Bytes(), &answers) != nil || answers[1].Error.Code != limitExceeded ||
			answers[0].Result != r.transfer(alice, 0).Hash().Hex() || answers[2].Result != r.transfer(alice, 1).Hash().Hex() {
			t.Errorf("%d were sent, and it gives %d: %s", len(r.sent), answer.Code, answer.Body)
		}
	})
}

func TestABatchGetsTheAnswersThatGoEthereumGives(t *testing.T) {
	r, whole := newRig(t), rpc.NewServer()
	must(0, whole.RegisterName("web3", web3API{}))
	const notice, response = `{"jsonrpc":"2.0","method":"web3_clientVersion"}`, `{"jsonrpc":"2.0","id":1,"result":[]}`
	call := rpcCall("web3_clientVersion")
	for _, body := range []string{"[]", "[null,7,[],{}]", "[" + notice + "," + notice + "]", "[" + response + "," + call + "," + notice + ",[" + call + "]]",
		" [" + call + " , " + call + "]\n", "[" + call + "," + call + "] x", "[" + call + "," + call} {
		head := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(body))
		head.Header.Set("Content-Type", "application/json")
		if got, want := r.post(body).Body.String(), ask(whole, head, []byte(body)).String(); strings.TrimSpace(got) != strings.TrimSpace(want) {
			t.Errorf("%s gets %q, and not %q", body, got, want)
		}
	}
}

func TestABatchThatRunsOutOfTimeAnswersEachCall(t *testing.T) {
	withFakeTime(t, func(t *testing.T, r *rig) {
		for r.simulating.TryAcquire(1) {
			continue
		}
		const timeout = 30 * time.Second
		ctx, began := context.WithValue(t.Context(), http.ServerContextKey, &http.Server{WriteTimeout: timeout}), time.Now()
		head := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", strings.NewReader("["+strings.Repeat(longCall+",", 9)+longCall+"]"))
		head.Header.Set("Content-Type", "application/json")
		answer := httptest.NewRecorder()
		must(r.Handler()).ServeHTTP(answer, head)
		if text := answer.Body.String(); time.Since(began) > timeout || strings.Count(text, `"error"`) != 10 || strings.Count(text, "timed out") < 6 {
			t.Errorf("after %v it gives %s", time.Since(began), text)
		}
	})
}

func TestAResultHoldsRoomWhileItWaitsForItsTurn(t *testing.T) {
	withFakeTime(t, func(t *testing.T, r *rig) {
		permits := int64(0)
		for ; r.simulating.TryAcquire(1); permits++ {
			continue
		}
		var group sync.WaitGroup
		defer group.Wait()
		group.Go(func() { r.post(longCall) })
		synctest.Wait()
		turns := r.callers.bySource[netip.MustParseAddr("192.0.2.1")].turns
		for range turnsOfCaller {
			turns <- struct{}{}
		}
		r.simulating.Release(permits)
		if synctest.Wait(); r.callers.bytes < 3<<20 {
			t.Errorf("it has a result of 3 MiB, and holds %d bytes", r.callers.bytes)
		}
		<-turns
	})
}

func TestABlocksTransactionsAreChargedBeforeTheyAreEncoded(t *testing.T) {
	r := newRig(t)
	held := &request{claim: must(r.callers.claim(t.Context(), baseBytes))}
	defer held.release()
	block := types.NewBlockWithHeader(r.chain.CurrentHeader()).WithBody(types.Body{Transactions: slices.Repeat(types.Transactions{r.transfer(alice, 0)}, 100)})
	text := encode(must(blockAPI{r.view}.contents(context.WithValue(t.Context(), batchKey{}, &batch{request: held}), true)(block)))
	if held.bytes < copiesKept*len(text) {
		t.Errorf("an answer of %d bytes holds %d", len(text), held.bytes)
	}
}

func TestASubscriptionsResultsAreChargedBeforeTheyAreEncoded(t *testing.T) {
	r := newRig(t)
	held := must(r.callers.claim(t.Context(), baseBytes))
	defer held.release()
	_, err := new(subscriptions).sendNext(t.Context(), held, "", func(ctx context.Context, _ uint64) ([]any, error) {
		return nil, coverAnswer(ctx, roomBytes)
	}, 0)
	if !errors.Is(err, errNoRoom) || r.callers.bytes != baseBytes {
		t.Errorf("it gives %v, and leaves %d bytes held", err, r.callers.bytes)
	}
}
