package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/coder/websocket"

	"tidewater/client"
	"tidewater/protocol"
)

func TestIdleNetworkGivesAReceiptOnce(t *testing.T) {
	n := startNetwork(t)
	c := dial(t, n.Genesis)
	tx := sign(t, c, 1, "alone")
	receipt, err := c.Submit(within(t), tx)
	must(t, err)
	must(t, receipt.Verify(n.Genesis))
	again, err := c.Submit(within(t), tx)
	must(t, err)
	body, found, err := c.Transaction(within(t), receipt.Entry.ID)
	must(t, err)
	if receipt.Entry.Position != 0 || again.Entry != receipt.Entry || found.Entry != receipt.Entry || !bytes.Equal(body, tx) {
		t.Errorf("the receipt is %+v, its retry %+v and its lookup %+v", receipt.Entry, again.Entry, found.Entry)
	}
	next, err := c.Submit(within(t), sign(t, c, 2, "next"))
	must(t, err)
	if next.Entry.Position != 1 {
		t.Errorf("the next transaction has position %d", next.Entry.Position)
	}
}

func TestTransactionSentToOneOperatorIsOrdered(t *testing.T) {
	n := startNetwork(t)
	c := dial(t, n.Genesis)
	outcomes := make(chan client.Outcome, 2*n.Genesis.N())
	for i := range cap(outcomes) {
		must(t, c.Send(client.Batch{
			Txs: []protocol.Tx{sign(t, c, uint64(i), "to one")}, To: []int{i / 2}, Forward: i%2 == 0,
			Done: func(done []client.Outcome) { outcomes <- done[0] },
		}))
	}
	for range cap(outcomes) {
		must(t, (<-outcomes).Err)
	}
}

func TestBadInputIsNamedAndDisturbsNobody(t *testing.T) {
	n := startNetwork(t)
	l := startLoad(t, n)
	now, network := protocol.StampOf(time.Now()), n.Genesis.Network()
	build := func(network protocol.Hash, expiry protocol.Stamp, size int) protocol.Tx {
		tx, err := protocol.SignTx(network, account, 1<<40, expiry, make([]byte, size))
		must(t, err)
		return tx
	}
	good := build(network, now+25*protocol.Second, 8)
	forged, future := slices.Clone(good), slices.Clone(good)
	forged[len(forged)-20] ^= 1
	future[0]++

	for code, tx := range map[protocol.Code]protocol.Tx{
		protocol.CodeMalformed:          good[:len(good)-1],
		protocol.CodeUnsupportedVersion: future,
		protocol.CodeTooLarge:           build(network, now+25*protocol.Second, n.Genesis.Params.MaxPayload+1),
		protocol.CodeWrongNetwork:       build(protocol.Hash{1}, now+25*protocol.Second, 8),
		protocol.CodeExpired:            build(network, now-60*protocol.Second, 8),
		protocol.CodeExpiryTooFar:       build(network, now+3600*protocol.Second, 8),
		protocol.CodeBadSignature:       forged,
	} {
		t.Run(code.String(), func(t *testing.T) {
			for _, operator := range n.Genesis.Operators {
				if got := postRefusal(t, operator.ClientURL, tx); got != code {
					t.Errorf("%s answered %v over HTTP", operator.Name, got)
				}
				if got := streamRefusal(t, operator.ClientURL, tx); got != code {
					t.Errorf("%s answered %v on the stream", operator.Name, got)
				}
			}
			if _, err := l.client.Submit(within(t), tx); protocol.CodeOf(err) != code || client.Final(err) != (code.Final() || code == protocol.CodeExpired) {
				t.Errorf("the client answered %v", err)
			}
		})
	}

	// The forged copy has the real transaction's ID, and must not have displaced it.
	receipt, err := l.client.Submit(within(t), good)
	must(t, err)
	if _, ref := good.Names(network); receipt.Entry.Ref != ref {
		t.Error("the forged copy took the position")
	}
	l.awaitProgress(t)
	l.finish(t, n)
}

func TestBadSignatureOnATrustedConnectionSparesItsNeighbours(t *testing.T) {
	n := startNetwork(t)
	l := startLoad(t, n)
	l.awaitProgress(t)
	forged := sign(t, l.client, 1<<40, "forged")
	forged[len(forged)-20] ^= 1
	outcomes := make(chan client.Outcome, 2)
	must(t, l.client.Send(client.Batch{Txs: []protocol.Tx{forged, sign(t, l.client, 1<<41, "sound")}, Done: func(done []client.Outcome) {
		for _, outcome := range done {
			outcomes <- outcome
		}
	}}))
	for range 2 {
		outcome := <-outcomes
		if want := []protocol.Code{protocol.CodeBadSignature, 0}[outcome.Index]; protocol.CodeOf(outcome.Err) != want {
			t.Errorf("transaction %d got %v", outcome.Index, outcome.Err)
		}
	}
	l.awaitProgress(t)
	l.finish(t, n)
}

func postRefusal(t *testing.T, url string, tx protocol.Tx) protocol.Code {
	body := fmt.Appendf(nil, `{"transaction": "%x"}`, []byte(tx))
	request, err := http.NewRequestWithContext(within(t), http.MethodPost, url+"/v1/transactions", bytes.NewReader(body))
	must(t, err)
	response, err := http.DefaultClient.Do(request)
	must(t, err)
	defer response.Body.Close()
	var answer struct{ Error protocol.Error }
	must(t, json.NewDecoder(response.Body).Decode(&answer))
	return answer.Error.Code
}

func streamRefusal(t *testing.T, url string, tx protocol.Tx) protocol.Code {
	ctx := within(t)
	socket, _, err := websocket.Dial(ctx, url+protocol.StreamPath, nil) //nolint:bodyclose // The library closes it.
	must(t, err)
	defer func() { _ = socket.CloseNow() }()
	must(t, socket.Write(ctx, websocket.MessageBinary, (&protocol.Submit{Txs: []protocol.Tx{tx}}).AppendFrame(nil)))
	var decoder protocol.StreamDecoder
	for {
		_, message, err := socket.Read(ctx)
		must(t, err)
		frame, err := decoder.Decode(message)
		must(t, err)
		switch frame := frame.(type) {
		case *protocol.Error:
			return frame.Code
		case *protocol.Refusals:
			return frame.Items[0].Code
		}
	}
}
