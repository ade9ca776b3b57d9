package door_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
	"tidewater/protocol"
)

func do(t *testing.T, method, url, body string, into any) (int, http.Header) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if into != nil {
		if err := json.NewDecoder(response.Body).Decode(into); err != nil {
			t.Fatalf("%s: status %d: %v", url, response.StatusCode, err)
		}
	}
	return response.StatusCode, response.Header
}

func get(t *testing.T, url string, into any) {
	t.Helper()
	if status, _ := do(t, http.MethodGet, url, "", into); status != http.StatusOK {
		t.Fatalf("%s: status %d", url, status)
	}
}

func expectFailure(t *testing.T, method, url, body string, code protocol.Code) {
	t.Helper()
	var answer struct {
		Error struct {
			protocol.Error
			Retry, Final bool
		}
	}
	status, _ := do(t, method, url, body, &answer)
	if got := answer.Error; status < 400 || got.Code != code || got.Message == "" || got.Retry != code.Retry() || got.Final != code.Final() {
		t.Errorf("%s: status %d and %v, want %v", url, status, got, code)
	}
}

func bodyOf(tx protocol.Tx) string { return fmt.Sprintf(`{"transaction": "%x"}`, []byte(tx)) }

func TestSubmitAndReadBackOverHTTP(t *testing.T) {
	network := doortest.Start(t, nil)
	network.Seal(signMany(network, 100, 5, 8)...)
	network.KeepSealing()
	url, tx := network.URL(), network.Sign(1, network.Genesis.Params.MaxPayload)
	var genesis protocol.Genesis
	get(t, url+"/v1/genesis", &genesis)
	check := func(receipt *protocol.Receipt) {
		t.Helper()
		if err := receipt.Verify(&genesis); err != nil || receipt.Entry.ID != network.ID(tx) || receipt.Entry.Position != 5 {
			t.Fatalf("receipt %v: %v", receipt.Entry, err)
		}
	}
	for range 2 {
		var receipt protocol.Receipt
		do(t, http.MethodPost, url+"/v1/transactions", bodyOf(tx), &receipt)
		check(&receipt)
		get(t, url+"/v1/receipts/"+network.ID(tx).String(), &receipt)
		check(&receipt)
	}
	expectFailure(t, http.MethodPost, url+"/v1/transactions", bodyOf(flipped(tx, -10)), protocol.CodeBadSignature)
	for _, path := range []string{"/v1/transactions/" + network.ID(tx).String(), "/v1/positions/5"} {
		var found struct {
			Transaction protocol.Tx
			Receipt     protocol.Receipt
		}
		get(t, url+path, &found)
		if check(&found.Receipt); !slices.Equal(found.Transaction, tx) {
			t.Errorf("%s gave another transaction", path)
		}
	}
	var page protocol.Proven
	get(t, url+"/v1/feed?from=1&limit=3", &page)
	if err := page.Verify(&genesis); err != nil || page.Start() != 1 || len(page.Txs) != 3 {
		t.Errorf("page of %d: %v", len(page.Txs), err)
	}
}

func TestHTTPFailuresNameTheirCause(t *testing.T) {
	network := doortest.Start(t, nil)
	url, tx := network.URL(), network.Sign(1, 8)
	for _, input := range append(badInputs(network),
		badInput{tx[:len(tx)-1], protocol.CodeMalformed}, badInput{nil, protocol.CodeMalformed},
		badInput{flipped(tx, -10), protocol.CodeBadSignature}, badInput{network.Sign(1, 9000), protocol.CodeTooLarge},
	) {
		expectFailure(t, http.MethodPost, url+"/v1/transactions", bodyOf(input.tx), input.code)
		expectFailure(t, http.MethodPost, url+"/v1/transactions?wait=false", bodyOf(input.tx), input.code)
	}
	for _, body := range []string{"", "{}", "[", `{"transaction": "xyz"}`} {
		expectFailure(t, http.MethodPost, url+"/v1/transactions", body, protocol.CodeMalformed)
	}
	if len(network.Pending()) > 0 {
		t.Fatal("bad input was admitted")
	}
	receipt := "/v1/receipts/" + network.ID(tx).String()
	for path, code := range map[string]protocol.Code{
		receipt: protocol.CodeNotFound, "/v1/receipts/12": protocol.CodeMalformed, "/v2": protocol.CodeMalformed,
		"/v1/positions/18446744073709551615": protocol.CodeNotFound, "/v1/positions/-1": protocol.CodeMalformed,
		"/v1/feed": protocol.CodeNotFound, "/v1/feed?limit=0": protocol.CodeMalformed,
	} {
		expectFailure(t, http.MethodGet, url+path, "", code)
	}
	expectFailure(t, http.MethodPost, url+"/v1/transactions?timeout_ms=1", bodyOf(tx), protocol.CodeTimeout)
	var accepted struct{ ID protocol.ID }
	if status, _ := do(t, http.MethodPost, url+"/v1/transactions?wait=false", bodyOf(tx), &accepted); status != http.StatusAccepted || accepted.ID != network.ID(tx) {
		t.Errorf("status %d and ID %v", status, accepted.ID)
	}

	get(t, url+"/health/ready", nil)
	network.SetState(desk.State{Behind: "catching up"})
	get(t, url+"/health/live", nil)
	expectFailure(t, http.MethodGet, url+"/health/ready", "", protocol.CodeBehind)
	expectFailure(t, http.MethodGet, url+receipt, "", protocol.CodeBehind)
	expectFailure(t, http.MethodPost, url+"/v1/transactions", bodyOf(tx), protocol.CodeBehind)
}

func TestBrowsersMayCallEveryRoute(t *testing.T) {
	network := doortest.Start(t, func(_ *door.Config, c *desk.Config) {
		c.Exports = map[string]desk.Export{"GET /v1/extra": doortest.Export(func(http.ResponseWriter, *http.Request) {})}
	})
	for method, path := range map[string]string{http.MethodOptions: "/v1/transactions", http.MethodGet: "/v1/extra"} {
		if status, header := do(t, method, network.URL()+path, "", nil); status >= 300 || header.Get("Access-Control-Allow-Origin") != "*" ||
			!strings.Contains(header.Get("Access-Control-Expose-Headers"), "Retry-After") {
			t.Errorf("%s %s: status %d and %v", method, path, status, header)
		}
	}
}

// postAndShut sends a request whose body lacks its last missing bytes, and then shuts its sending side.
func postAndShut(t *testing.T, network *sequencer, body string, missing int) (answer *bufio.Reader) {
	t.Helper()
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", strings.TrimPrefix(network.URL(), "http://"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	fmt.Fprintf(conn, "POST /v1/transactions HTTP/1.0\r\nContent-Length: %d\r\n\r\n%s", len(body), body[:len(body)-missing])
	if err := conn.(*net.TCPConn).CloseWrite(); err != nil {
		t.Fatal(err)
	}
	return bufio.NewReader(conn)
}

func TestAValidTransactionGetsNoFinalRefusalForHowItCame(t *testing.T) {
	network := doortest.Start(t, nil)
	body := bodyOf(network.Sign(1, 8))
	if answer, _ := io.ReadAll(postAndShut(t, network, body, 10)); !bytes.Contains(answer, []byte(`"retry":true,"final":false`)) {
		t.Errorf("a body that was cut short got %s", answer)
	}
	url := network.URL() + "/v1/transactions?wait=false"
	expectFailure(t, http.MethodPost, url, body+strings.Repeat(" ", 10_000), protocol.CodeLimit)
	if status, _ := do(t, http.MethodPost, url, "\ufeff"+`{"note": 1, `+body[1:], nil); status != http.StatusAccepted {
		t.Errorf("a byte order mark and an unknown field got status %d", status)
	}
}

func TestACallerThatShutsItsSendingSideGetsItsReceipt(t *testing.T) {
	network := doortest.Start(t, nil)
	answer := postAndShut(t, network, bodyOf(network.Sign(1, 8)), 0)
	doortest.Eventually(t, "it is admitted", func() bool { return len(network.Pending()) > 0 })
	network.Seal()
	if status, _ := answer.ReadString('\n'); !strings.Contains(status, " 200 ") {
		t.Errorf("it got %s", status)
	}
}

func TestARequestThatCanBeReadInTwoWaysIsRefused(t *testing.T) {
	network := doortest.Start(t, nil)
	network.Seal(signMany(network, 1, 9, 8)...)
	for _, query := range []string{"from=%zz", "from=5;limit=1", "from=5&from=6", "from=", "limit="} {
		expectFailure(t, http.MethodGet, network.URL()+"/v1/feed?"+query, "", protocol.CodeMalformed)
	}
	body := bodyOf(network.Sign(0, 8))
	expectFailure(t, http.MethodPost, network.URL()+"/v1/transactions?wait=false&forward=", body, protocol.CodeMalformed)
	for _, body := range []string{strings.Replace(body, "tr", "TR", 1), `{"transaction": "00", ` + body[1:]} {
		expectFailure(t, http.MethodPost, network.URL()+"/v1/transactions?wait=false", body, protocol.CodeMalformed)
	}
}

// cutOff is a backend whose peers list nothing.
type cutOff struct{ desk.Backend }

func (cutOff) Draft([]desk.Frame) desk.Draft { return nil }

func TestAPostThatDoesNotWaitIsNotAcceptedWhileOnlyThisNodeHasIt(t *testing.T) {
	t.Parallel()
	network := doortest.Start(t, func(_ *door.Config, c *desk.Config) { c.Backend = cutOff{c.Backend} })
	expectFailure(t, http.MethodPost, network.URL()+"/v1/transactions?wait=false", bodyOf(network.Sign(1, 8)), protocol.CodeTimeout)
}
