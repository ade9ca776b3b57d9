package support

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tidewater/internal/door/answer"
	"tidewater/internal/store/catchup"
	"tidewater/protocol"
)

// sdk/typescript/test/follower.test.js uses the page in Chromium, on a real network.

func TestARefusalNamesItsCause(t *testing.T) {
	occupied := &Explainer{Reports: new(catchup.Followed)}
	occupied.working.Lock()
	for cause, explainer := range map[string]*Explainer{"--keep-reports": {}, "one explanation at a time": occupied} {
		mux, got := http.NewServeMux(), httptest.NewRecorder()
		Route(mux, explainer, func(call answer.Call) answer.Call { return call })
		mux.ServeHTTP(got, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/explanations/"+protocol.ID{}.String(), nil))
		if !strings.Contains(got.Body.String(), cause) {
			t.Errorf("got %s, not %q", got.Body, cause)
		}
	}
}

func FuzzParseIDs(f *testing.F) {
	a, b := protocol.ID{0xa}.String(), protocol.ID{0xb}.String()
	for _, pair := range [][2]string{{a, ""}, {a, b}, {a, strings.ToUpper(a)}, {"", b}, {a, b + "0"}} {
		f.Add(pair[0], pair[1])
	}
	f.Fuzz(func(t *testing.T, first, second string) {
		ids, err := parseIDs(first, second)
		if err != nil {
			if protocol.CodeOf(err) != protocol.CodeMalformed {
				t.Fatal(err)
			}
			return
		}
		if !strings.EqualFold(ids[0].String(), first) || second != "" && (ids[0] == ids[1] || !strings.EqualFold(ids[1].String(), second)) {
			t.Fatalf("got %v", ids)
		}
	})
}
