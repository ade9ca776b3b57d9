package cli

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tidewater/internal/localnet"
)

func TestNoErrorShowsAPassword(t *testing.T) {
	dir := t.TempDir()
	if _, err := localnet.Create("", dir, localnet.Options{Operators: 5}); err != nil {
		t.Fatal(err)
	}
	t.Chdir(dir)
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	host := server.Listener.Addr().String()
	runCommand(t, "keygen", "a.key")
	for _, url := range []string{"http://ann:s3cret@" + host, "http://ann:s3cret/@" + host, "http://ann:s3cret,s3cret@" + host} {
		for _, line := range []string{
			"submit --via URL x", "feed --via URL", "audit --via URL", "feed URL", "feed -g URL",
			"card --key a.key --network n --name a --peer-address a.example:1 --client-url URL",
		} {
			line = strings.Replace(line, "URL", url, 1)
			if status, output := runCommand(t, strings.Fields(line)...); status == 0 || strings.Contains(output, "s3cret") {
				t.Errorf("%s gave status %d and: %s", line, status, output)
			}
		}
	}
}
