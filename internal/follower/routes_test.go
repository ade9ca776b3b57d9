package follower

import (
	"net/http"
	"testing"

	"tidewater/internal/door/doortest"
	"tidewater/protocol"
)

func TestAFollowerThatIsBehindDeniesNothingInItsOwnCalls(t *testing.T) {
	network := doortest.Start(t, nil) // no block is final, so the follower stays behind
	f := start(t, Config{Genesis: network.Genesis, From: 3, Support: true})
	some := protocol.ID{0: 1, 31: 1}.String()
	for _, path := range []string{
		"/v1/refs/" + some,
		protocol.CallsPath + "?from=1&account=" + some,
		protocol.CallsPath + "?before=2&account=" + some,
	} {
		if code := f.call(t, http.MethodGet, path, ""); code != protocol.CodeBehind {
			t.Errorf("%s is %v, not behind", path, code)
		}
	}
}
