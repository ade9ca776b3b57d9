package s3

import (
	"context"
	"io"
	"net/http"
	"time"
)

const (
	// requestTime bounds a read or a listing. uploadTime bounds one part, or joining the parts, which S3 says can take minutes.
	requestTime = 30 * time.Second
	uploadTime  = 5 * time.Minute
	// abortTime is short, since a node that is stopping waits for it.
	abortTime   = time.Second
	answerBytes = 8 << 20
)

// bounded limits each answer in time and in bytes. The library limits neither.
type bounded struct{ http.RoundTripper }

func (b bounded) RoundTrip(request *http.Request) (*http.Response, error) {
	limit := requestTime
	if request.Method == http.MethodPut || request.Method == http.MethodPost && request.URL.Query().Has("uploadId") {
		limit = uploadTime
	} else if request.Method == http.MethodDelete {
		limit = abortTime
	}
	ctx, cancel := context.WithTimeout(request.Context(), limit)
	response, err := b.RoundTripper.RoundTrip(request.WithContext(ctx))
	if err != nil {
		cancel()
		return nil, err
	}
	response.Body = body{http.MaxBytesReader(nil, response.Body, answerBytes), cancel}
	return response, nil
}

type body struct {
	io.ReadCloser
	cancel context.CancelFunc
}

func (b body) Close() error {
	defer b.cancel()
	return b.ReadCloser.Close()
}
