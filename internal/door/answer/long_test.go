package answer

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
)

// unread is a caller that takes nothing until the channel closes.
type unread struct {
	http.ResponseWriter
	until chan struct{}
}

func (u unread) Write(b []byte) (int, error) {
	<-u.until
	return u.ResponseWriter.Write(b)
}

func TestOnlyALongAnswerThatIsBeingSentTakesAPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		until := make(chan struct{})
		defer close(until)
		pages := (&Places{Limit: 1}).GuardLong(func(r *http.Request) (any, error) {
			switch r.URL.Path {
			case "/long":
				return strings.Repeat("x", shortBytes), nil
			case "/waiting":
				<-until
			}
			return "", nil
		})
		request := func(path string) *http.Request {
			return httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil)
		}
		for _, step := range []struct {
			stuck, path string
			served      bool
		}{{"/waiting", "/long", true}, {"/short", "/long", true}, {"/long", "/short", true}, {"/long", "/long", false}} {
			go pages.ServeHTTP(unread{httptest.NewRecorder(), until}, request(step.stuck))
			synctest.Wait()
			w := httptest.NewRecorder()
			if pages.ServeHTTP(w, request(step.path)); w.Code == http.StatusOK != step.served {
				t.Errorf("beside a stuck %s, %s gets status %d", step.stuck, step.path, w.Code)
			}
		}
	})
}
