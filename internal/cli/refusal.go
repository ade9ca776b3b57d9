package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// refuseRedirect keeps a node from choosing whom this program calls.
func refuseRedirect(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }

// refusal gives the cause of a failed call in the words of the node, or of a proxy in front of it.
func refusal(response *http.Response) error {
	if to := response.Header.Get("Location"); to != "" {
		return fmt.Errorf("it redirects to %s, and no redirect is followed", printable(to))
	}
	if strings.HasPrefix(response.Header.Get("Content-Type"), "text/html") { // a proxy's page, which repeats the status
		return errors.New(printable(response.Status))
	}
	text, _ := io.ReadAll(io.LimitReader(response.Body, 4<<10)) // the status alone says something
	var answer struct{ Error nodeError }
	if json.Unmarshal(text, &answer) == nil && answer.Error.Code != "" {
		return answer.Error
	}
	return fmt.Errorf("%s: %s", printable(response.Status), printable(strings.Join(strings.Fields(string(text)), " ")))
}

// nodeError is a node's refusal. Its code may be one that this release does not know.
type nodeError struct{ Code, Message string }

func (e nodeError) Error() string { return printable(e.Code) + ": " + printable(e.Message) }
