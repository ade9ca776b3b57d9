package test

import (
	"net/http"
	"testing"
)

func TestAnOperatorRunsWithItsDataLimited(t *testing.T) {
	n := startNetwork(t)
	must(t, n.Stop(0))
	limited := startBackground(t, n.Dir(0), "sh", "-c", `ulimit -d 4194304 && exec "$0" start --memory 4GiB`, binary)
	n.await(t, 0, "/health/ready", http.StatusOK, "")
	limited.interrupt(t)
}
