package client_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"tidewater/client"
	"tidewater/protocol"
)

func TestARelaysPasswordIsSentAndNeverShown(t *testing.T) {
	f := newFakeNetwork(t, 5)
	behind, _ := url.Parse(f.genesis.Operators[0].ClientURL)
	proxy := httputil.NewSingleHostReverseProxy(behind)
	guard := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if user, password, _ := r.BasicAuth(); user != "ann" || password != "s3cret/" {
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(guard.Close)
	host := guard.Listener.Addr().String()

	c := f.dial(t, client.Config{Relays: []string{"http://ann:s3cret%2F@" + host}})
	if _, err := c.Receipt(within(t), f.mustSubmit(t, c, f.tx(t)).Entry.ID); err != nil {
		t.Error(err)
	}
	for _, relay := range []string{
		"http://ann:s3cret@" + host, "http://s3cret@" + host, "ftp://ann:s3cret@" + host, "ann:s3cret@" + host,
		"http://ann:s3cret/@" + host, "http://ann:s3cret%zz@" + host, "http://ann:s3cret",
	} {
		c, err := client.New(client.Config{Genesis: f.genesis, Relays: []string{relay}})
		shown := fmt.Sprint(err)
		if err == nil {
			_, err = c.Receipt(within(t), protocol.ID{})
			shown = fmt.Sprint(err, c.Wait(within(t)), c.Status())
			c.Close()
		}
		if err == nil || strings.Contains(shown, "s3cret") {
			t.Errorf("%s gave: %s", relay, shown)
		}
	}
}
