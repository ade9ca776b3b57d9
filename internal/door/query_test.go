package door_test

import (
	"net/http"
	"testing"

	"tidewater/internal/door/doortest"
	"tidewater/protocol"
)

func TestNoPartOfAQueryIsIgnored(t *testing.T) {
	network := doortest.Start(t, nil)
	network.Seal(signMany(network, 1, 3, 8)...)
	for _, path := range []string{
		"/v1/feed?account=12", "/v1/feed?From=2", "/v1/feed?from=0&to=1", "/v1/positions/0?limit=2", "/v1/certificate?height=1",
		"/v1/doors?near=me", "/health/ready?lag=1", "/v1/stream?from=2", "/v1/stream?ordered=true", "/v1/stream?quiet", "/v1/stream?advice=0",
	} {
		expectFailure(t, http.MethodGet, network.URL()+path, "", protocol.CodeMalformed)
	}
	expectFailure(t, http.MethodPost, network.URL()+"/v1/transactions?wait=false&after=12", bodyOf(network.Sign(0, 8)), protocol.CodeMalformed)
	if len(network.Pending()) > 0 {
		t.Error("a transaction was admitted without the condition in its query")
	}
}

func TestTheQueryOfAnEarlierClientIsAccepted(t *testing.T) {
	if tally := expect[*protocol.Tally](connectTo(t, doortest.Start(t, nil), "?quiet=1&ordered=1&never=1")); tally.Submits != 0 {
		t.Errorf("a new stream has a tally of %d", tally.Submits)
	}
}
