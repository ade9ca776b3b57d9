package cli

import (
	"io"
	"regexp"
)

// credentials runs to the last @, since a password may hold anything.
var credentials = regexp.MustCompile(`://[^\s"]*@`)

func withoutCredentials(text string) string { return credentials.ReplaceAllLiteralString(text, "://") }

// discreetWriter takes the user and password out of every URL. All errors and logs
// pass through one, each in a single write, so no message has to think of it.
type discreetWriter struct{ io.Writer }

func (w discreetWriter) Write(p []byte) (int, error) {
	if _, err := io.WriteString(w.Writer, withoutCredentials(string(p))); err != nil {
		return 0, err
	}
	return len(p), nil
}
