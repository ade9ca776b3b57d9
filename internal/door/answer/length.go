package answer

import (
	"io"
	"net/http"
	"strconv"

	"tidewater/internal/door/deskapi"
)

// StateLength lets a caller that speaks HTTP/1.0 tell a long answer from one that was cut short. That version
// has no chunks, so the length must come first: it is found by a trial run of write, which sends nothing.
func StateLength(w http.ResponseWriter, r *http.Request, write func(io.Writer) error) error {
	if !deskapi.Unchunked(r) {
		return nil
	}
	trial := counter{pause: r.Context().Err}
	if own, guarded := w.(*place); guarded {
		trial.pause = own.nextPermit
	}
	if err := write(&trial); err != nil {
		return err
	}
	w.Header().Set("Content-Length", strconv.FormatInt(trial.bytes, 10))
	return nil
}

// counter pauses after each write, as a real answer does.
type counter struct {
	bytes int64
	pause func() error
}

func (c *counter) Write(b []byte) (int, error) {
	c.bytes += int64(len(b))
	return len(b), c.pause()
}
