package follower

import (
	"net/http"
	"testing"

	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
)

func TestAFollowerPassesOnAdviceAndItsEnd(t *testing.T) {
	network := doortest.Start(t, nil)
	network.KeepSealing()
	first := start(t, Config{Genesis: network.Genesis})
	second := start(t, Config{Genesis: network.Genesis, Upstreams: []string{first.url}})
	for _, state := range []desk.State{{Advice: 500}, {}} {
		network.SetState(state)
		doortest.Eventually(t, "a follower's client hears what the operators ask", func() bool {
			second.client.Status() // an idle client hears nothing unless it asks
			rate, _ := second.client.Advice()
			var status desk.Status
			second.ask(t, http.MethodGet, "/v1/status", "", &status)
			return rate == state.Advice && (status.AccountAdvice == 500) == (rate == 500)
		})
	}
}
