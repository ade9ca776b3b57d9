package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"tidewater/protocol"
)

func (r *rig) post(body string) *httptest.ResponseRecorder {
	request, answer := httptest.NewRequestWithContext(r.t.Context(), http.MethodPost, "/", strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Content-Type", "application/json")
	must(r.Handler()).ServeHTTP(answer, request)
	return answer
}

// rpcCall returns the request for a call, which is a method and its parameters.
func rpcCall(call string) string {
	method, params, _ := strings.Cut(call, " ")
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%q,"params":[%s]}`, method, params)
}

// ask makes a call. It returns the result in JSON, or the error's message.
func (r *rig) ask(call string) string {
	var answer struct {
		Result json.RawMessage
		Error  struct{ Message string }
	}
	must(0, json.NewDecoder(r.post(rpcCall(call)).Body).Decode(&answer))
	return string(answer.Result) + answer.Error.Message
}

func TestOnlyAGatewayThatIsCurrentAndCanLookSaysNoOrLatest(t *testing.T) {
	current, behind, stopping := newRig(t), newRig(t), newRig(t)
	behind.fallBehind()
	must(0, stopping.chain.Close())
	hash, account := fmt.Sprintf("%q", common.Hash{1}), fmt.Sprintf("%q", address(alice))
	for call, want := range map[string]string{
		"eth_getTransactionReceipt " + hash:                      "null",
		"eth_getTransactionByHash " + hash:                       "null",
		"tidewater_getTransactionStatus " + hash:                 `{"status":"unknown"}`,
		"eth_getBlockByHash " + hash + ",false":                  "null",
		`eth_getBlockByNumber "0x1",false`:                       "null",
		`eth_getBlockReceipts "0x1"`:                             "null",
		`eth_getBlockTransactionCountByNumber "latest"`:          `"0x0"`,
		`eth_getTransactionByBlockNumberAndIndex "0x1","0x0"`:    "null",
		`eth_getLogs {"fromBlock":"0x0"}`:                        "[]",
		"eth_getBalance " + account + `,"finalized"`:             `"0xde0b6b3a7640000"`,
		"eth_getTransactionCount " + account + `,"pending"`:      `"0x0"`,
		`eth_call {"from":` + account + `,"to":` + account + `}`: `"0x"`,
	} {
		if got := current.ask(call); got != want {
			t.Errorf("%s gives %s, and not %s", call, got, want)
		}
		if got := behind.ask(call); got != errBehind.Error() {
			t.Errorf("behind, %s gives %s", call, got)
		}
		if got := stopping.ask(call); !strings.Contains(got, "closed") && (got != want || want == "null") {
			t.Errorf("stopping, %s gives %s", call, got)
		}
	}
	for _, call := range []string{"eth_blockNumber", `eth_getBlockByNumber "0x0",true`, `eth_getLogs {"fromBlock":"0x0","toBlock":"0x0"}`, "eth_getBalance " + account + `,"0x0"`} {
		if got, want := behind.ask(call), current.ask(call); got != want {
			t.Errorf("behind, %s gives %s, and not %s", call, got, want)
		}
	}
	if current.ask("eth_syncing") != "false" || !strings.Contains(behind.ask("eth_syncing"), "currentBlock") {
		t.Error("eth_syncing does not tell them apart")
	}
	behind.wantError(<-behind.call(behind.transfer(alice, 0)), "not sent: the gateway is over 8s behind")
}

func TestARangeOfLogsMustLieWithinTheChain(t *testing.T) {
	r := newRig(t)
	for filter, want := range map[string]error{
		`{"fromBlock":"0x0","toBlock":"0x1"}`: errFutureRange,
		`{"fromBlock":"0x1"}`:                 errFutureRange,
		`{"fromBlock":"0x1","toBlock":"0x0"}`: errReversedRange,
	} {
		if got := r.ask("eth_getLogs " + filter); got != want.Error() {
			t.Errorf("%s gives %s", filter, got)
		}
	}
}

func TestAGatewayThatIsBehindDeniesNothingThatItSent(t *testing.T) {
	r := newRig(t)
	tx := r.transfer(alice, 0)
	first := must(r.submit(t.Context(), tx))
	r.fallBehind()
	if again, err := r.submit(t.Context(), tx); again != first {
		t.Errorf("a resend does not wait for the copy that was sent: %v", err)
	}
	r.wantStatus(tx, errBehind.Error())
}

// whileWaiting has the calls with which a wallet waits for a transaction of alice, and a part of each answer while that is pending.
func whileWaiting(tx *types.Transaction) map[string]string {
	return map[string]string{
		fmt.Sprintf("eth_getTransactionReceipt %q", tx.Hash()):             "null",
		fmt.Sprintf("eth_getTransactionByHash %q", tx.Hash()):              `"blockNumber":null`,
		fmt.Sprintf(`eth_getTransactionCount %q,"latest"`, address(alice)): `"0x0"`,
	}
}

func TestAGatewayThatIsBehindGivesNoNullReceipt(t *testing.T) {
	withFakeTime(t, func(t *testing.T, r *rig) {
		tx := r.hashGiven(0).tx
		r.fallBehind()
		for call := range whileWaiting(tx) {
			began := time.Now()
			answer := r.post("[" + strings.Repeat(rpcCall(call)+",", turnsOfCaller) + rpcCall(call) + "]")
			if answer.Code != http.StatusTooManyRequests || !strings.Contains(answer.Body.String(), "behind") || time.Since(began) != longestHold {
				t.Errorf("after %v, %s gives %d: %s", time.Since(began), call, answer.Code, answer.Body)
			}
		}
		send := rpcCall(fmt.Sprintf(`eth_sendRawTransaction "0x%x"`, must(tx.MarshalBinary())))
		began := time.Now()
		answer := r.post("[" + send + "," + rpcCall(fmt.Sprintf("eth_getTransactionReceipt %q", tx.Hash())) + "]").Body.String()
		if !strings.Contains(answer, tx.Hash().Hex()) || !strings.Contains(answer, "behind") || time.Since(began) != longestWait {
			t.Errorf("after %v, a batch with a send gives %s", time.Since(began), answer)
		}
	})
}

func TestAWalletCanGoOnWaitingAtAGatewayThatIsBehind(t *testing.T) {
	withFakeTime(t, func(t *testing.T, r *rig) {
		for call, want := range whileWaiting(r.hashGiven(0).tx) {
			r.fallBehind()
			began, answers := time.Now(), make(chan string)
			for range 2 * turnsOfCaller {
				go func() { answers <- r.ask(call) }()
			}
			synctest.Wait()
			if got := r.ask(fmt.Sprintf(`eth_getTransactionCount %q,"latest"`, address(bob))); got != errBehind.Error() || time.Since(began) > 0 {
				t.Errorf("after %v, the count of another account is %s", time.Since(began), got)
			}
			time.AfterFunc(longestWait/2, func() { r.now.Store(0) })
			for range 2 * turnsOfCaller {
				if got := <-answers; !strings.Contains(got, want) || time.Since(began) < longestWait/2 {
					t.Errorf("after %v, %s gives %s", time.Since(began), call, got)
				}
			}
		}
	})
}

func TestAWebSocketWaitsForAsLongAsTheGatewayIsBehind(t *testing.T) {
	withFakeTime(t, func(t *testing.T, r *rig) {
		tx, conn := r.hashGiven(0).tx, r.socket(t, true)
		r.fallBehind()
		began := time.Now()
		time.AfterFunc(time.Hour, func() { r.now.Store(0) })
		must(0, conn.Write(t.Context(), websocket.MessageText, []byte(rpcCall(fmt.Sprintf("eth_getTransactionReceipt %q", tx.Hash())))))
		if _, answer, err := conn.Read(t.Context()); !strings.Contains(string(answer), `"result":null`) || time.Since(began) < time.Hour {
			t.Errorf("after %v, it gives %s: %v", time.Since(began), answer, err)
		}
	})
}

func TestACallIsSimulatedAtTheNetworksTime(t *testing.T) {
	r := newRig(t)
	r.now.Store(int64(5 * protocol.Second))
	const returnTimestamp = "0x4260005260206000f3"
	want := fmt.Sprintf(`"0x%064x"`, max(uint64(r.clock().Time().Unix()), r.chain.CurrentHeader().Time))
	if got := r.ask(fmt.Sprintf(`eth_call {"data":%q}`, returnTimestamp)); got != want {
		t.Errorf("the time is %s, and not %s", got, want)
	}
}

func TestAFilterGivesNoErrorWhileTheGatewayIsBehind(t *testing.T) {
	r := newRig(t)
	api := newLogAPI(r.view)
	id := must(api.NewFilter(t.Context(), logFilter{}))
	r.fallBehind()
	if _, err := api.GetFilterChanges(t.Context(), id); err != nil {
		t.Errorf("it gives %v", err)
	}
}

func TestAFilterKeepsItsPlaceIfItsAnswerIsRefused(t *testing.T) {
	r, server := newRig(t), rpc.NewServer()
	api := newLogAPI(r.view)
	must(0, errors.Join(server.RegisterName("eth", api), server.RegisterName("eth", blockAPI{r.view})))
	id := must(api.NewFilter(t.Context(), logFilter{}))
	w, _ := api.watches.Peek(id)
	w.rewind(0) // so that it has a block to give
	body := fmt.Sprintf(`[{"jsonrpc":"2.0","id":1,"method":"eth_getFilterChanges","params":[%q]}%s]`, id,
		strings.Repeat(`,{"jsonrpc":"2.0","id":2,"method":"eth_getBlockByNumber","params":["0x0",false]}`, maxBatch-1))
	for next, want := range []struct{ free, status int }{{128 << 10, http.StatusTooManyRequests}, {roomBytes, http.StatusOK}} {
		r.callers.bytes = roomBytes - want.free
		request, answer := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(body)), httptest.NewRecorder()
		request.Header.Set("Content-Type", "application/json")
		if r.servePost(server, answer, request); answer.Code != want.status || w.next != uint64(next) {
			t.Errorf("with %d bytes free, the status is %d and the filter is at block %d", want.free, answer.Code, w.next)
		}
	}
}

func TestACallThatRunsOutOfTimeSaysSo(t *testing.T) {
	withFakeTime(t, func(t *testing.T, r *rig) {
		_, err := simulate(t.Context(), callAPI{r.Gateway}, question{}, func(ctx context.Context, _ *simulation) (bool, error) {
			<-ctx.Done()
			return true, nil
		})
		r.wantError(err, "execution aborted (timeout = 8s)")
	})
}
