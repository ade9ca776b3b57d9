package test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
)

func TestAnAuditSendsItsPasswordAndNeverShowsIt(t *testing.T) {
	n := startNetwork(t)
	operator, err := url.Parse(n.Genesis.Operators[0].ClientURL)
	must(t, err)
	proxy := httputil.NewSingleHostReverseProxy(operator)
	guard := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, password, _ := r.BasicAuth(); password != "s3cret" {
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	defer guard.Close()
	at := "@" + guard.Listener.Addr().String()
	succeed(t, n.dir, "submit", "--via", "http://ann:s3cret"+at, "x")
	eventually(t, "an audit passes the guard", func() bool {
		_, err := run(t, n.dir, "audit", "--via", "http://ann:s3cret"+at)
		return err == nil
	})
	for _, wrong := range []string{"http://ann:s3cret2" + at, "http://ann:s3cret/" + at} {
		if output, err := run(t, n.dir, "audit", "--reports", wrong); err == nil || strings.Contains(output+err.Error(), "s3cret") {
			t.Errorf("%s gave %s%v", wrong, output, err)
		}
	}
}
