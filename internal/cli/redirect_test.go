package cli

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAnAuditFollowsNoRedirect(t *testing.T) {
	elsewhere := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("an operator chose whom the auditor calls") }))
	defer elsewhere.Close()
	operator := httptest.NewServer(http.RedirectHandler(elsewhere.URL, http.StatusFound))
	defer operator.Close()
	run := &auditRun{auditCommand: &auditCommand{}}
	if _, err := run.open(t.Context(), operator.URL, 1); err == nil {
		t.Error("a redirect passed for reports")
	}
}
