package s3_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"tidewater/internal/localnet"
	"tidewater/internal/store/bucket/buckettest"
	"tidewater/internal/store/bucket/s3"
)

func check(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, address, region, key string) *s3.Place {
	place, err := s3.New(s3.Config{URL: address, Region: region, Key: func() (s3.Key, error) { return s3.ParseKey(key) }})
	check(t, err)
	return place
}

// behind returns a place at a server that the test plays.
func behind(t *testing.T, serve http.HandlerFunc) *s3.Place {
	server := httptest.NewServer(serve)
	t.Cleanup(server.Close)
	return open(t, server.URL+"/history/a/b", "us-east-1", buckettest.KeyFile)
}

func writing(data []byte, end error) func(io.Writer) error {
	return func(w io.Writer) error {
		if _, err := w.Write(data); err != nil {
			return err
		}
		return end
	}
}

func TestSeaweedFS(t *testing.T) {
	port, err := localnet.FreePorts(buckettest.ServerPorts)
	check(t, err)
	address, ctx, large := buckettest.Server(t, port), t.Context(), make([]byte, 20<<20)
	place := open(t, address+"/a/b", "", buckettest.KeyFile)
	_, _ = rand.NewChaCha8([32]byte{}).Read(large)
	target, _ := url.Parse(strings.TrimSuffix(address, "/history"))
	proxy := httputil.NewSingleHostReverseProxy(target)
	listed := func(t *testing.T, prefix, after string, most int) string {
		objects, err := place.List(ctx, prefix, after, most)
		check(t, err)
		return fmt.Sprint(objects)
	}

	t.Run("parts are joined, though each first meets a refusal or a cut", func(t *testing.T) {
		var tried [4]atomic.Bool
		flaky := behind(t, func(w http.ResponseWriter, r *http.Request) {
			switch part := r.URL.Query().Get("partNumber"); {
			case part == "" || tried[part[0]-'0'].Swap(true):
				proxy.ServeHTTP(w, r)
			case part == "2":
				_, _ = io.CopyN(io.Discard, r.Body, 1<<20)
				panic(http.ErrAbortHandler)
			default:
				http.Error(w, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
			}
		})
		check(t, flaky.Put(ctx, "whole", writing(large, nil)))
		got := make([]byte, 2<<20)
		if check(t, place.ReadAt(ctx, "whole", got, 7<<20)); !bytes.Equal(got, large[7<<20:9<<20]) {
			t.Error("it reads other bytes")
		}
		if place.ReadAt(ctx, "whole", got, 19<<20) == nil || place.ReadAt(ctx, "absent", got, 0) == nil {
			t.Error("it reads what is not there")
		}
	})
	t.Run("trap: half an upload leaves no object", func(t *testing.T) {
		full := behind(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Get("partNumber") == "2" {
				http.Error(w, "<Error><Code>QuotaExceeded</Code></Error>", http.StatusInsufficientStorage)
			} else {
				proxy.ServeHTTP(w, r)
			}
		})
		failingLate := behind(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost && r.URL.Query().Has("uploadId") {
				fmt.Fprint(w, "  \n<Error><Code>InternalError</Code></Error>") // with status 200, as S3 may
			} else {
				proxy.ServeHTTP(w, r)
			}
		})
		for i, err := range []error{place.Put(ctx, "half", writing(large, io.ErrUnexpectedEOF)), place.Put(ctx, "half", writing(large, io.EOF)),
			full.Put(ctx, "half", writing(large, nil)), failingLate.Put(ctx, "half", writing(large, nil))} {
			if got := listed(t, "h", "ha", 10); err == nil || got != "[]" {
				t.Errorf("upload %d ends with %v, and leaves %s", i, err, got)
			}
		}
	})
	t.Run("a listing goes on from a name", func(t *testing.T) {
		for i := range 12 {
			check(t, place.Put(ctx, fmt.Sprintf("list/%02d-x", i), writing(large[:i+1], nil)))
		}
		const want = "[{list/04-x 5} {list/05-x 6} {list/06-x 7}]"
		if got, last := listed(t, "list/", "list/04", 3), listed(t, "list/", "list/11", 3); got != want || last != "[{list/11-x 12}]" {
			t.Errorf("it lists %s and %s", got, last)
		}
	})
	t.Run("a wrong key is named as the cause", func(t *testing.T) {
		wrong := open(t, address, "", strings.Replace(buckettest.KeyFile, buckettest.Secret, "another", 1))
		if err := wrong.Put(ctx, "x", writing(large[:1], nil)); err == nil || !strings.Contains(err.Error(), "SignatureDoesNotMatch") {
			t.Error(err)
		}
	})
}

func TestAListingGoesOnThroughShortPages(t *testing.T) {
	place := behind(t, func(w http.ResponseWriter, r *http.Request) {
		token := r.URL.Query().Get("continuation-token") + "x"
		fmt.Fprintf(w, "<R><IsTruncated>true</IsTruncated><NextContinuationToken>%s</NextContinuationToken><Contents><Key>a/b/%[1]s</Key></Contents></R>", token)
	})
	if objects, err := place.List(t.Context(), "", "", 3); fmt.Sprint(objects, err) != "[{x 0} {xx 0} {xxx 0}] <nil>" {
		t.Error(objects, err)
	}
}

func TestEveryCallFailsAtAServerThatMisbehaves(t *testing.T) {
	elsewhere := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("a redirect was followed") }))
	t.Cleanup(elsewhere.Close)
	for name, serve := range map[string]func(w http.ResponseWriter, r *http.Request, giveUp func()){
		"a redirect": func(w http.ResponseWriter, r *http.Request, _ func()) {
			http.Redirect(w, r, elsewhere.URL, http.StatusTemporaryRedirect)
		},
		"an echo of the key": func(w http.ResponseWriter, r *http.Request, _ func()) {
			http.Error(w, "<Error><Code>AccessDenied</Code><Message>"+r.Header.Get("Authorization")+"</Message></Error>", http.StatusForbidden)
		},
		"an endless answer": func(w http.ResponseWriter, _ *http.Request, _ func()) {
			w.Header().Set("Last-Modified", "Fri, 08 Jan 2027 00:00:00 GMT")
			for _, err := fmt.Fprint(w, "<R>"); err == nil; {
				_, err = w.Write(bytes.Repeat([]byte("x"), 1<<16))
			}
		},
		"silence": func(_ http.ResponseWriter, r *http.Request, giveUp func()) {
			giveUp()
			<-r.Context().Done()
		},
	} {
		for _, call := range []func(context.Context, *s3.Place) error{
			func(ctx context.Context, p *s3.Place) error { _, err := p.List(ctx, "", "", 10); return err },
			func(ctx context.Context, p *s3.Place) error { return p.ReadAt(ctx, "x", make([]byte, 10), 10) },
			func(ctx context.Context, p *s3.Place) error { return p.Put(ctx, "x", writing([]byte("x"), nil)) },
		} {
			ctx, giveUp := context.WithCancel(t.Context())
			err := call(ctx, behind(t, func(w http.ResponseWriter, r *http.Request) { serve(w, r, giveUp) }))
			if err == nil || strings.Contains(err.Error(), buckettest.KeyID) || (name == "silence") != errors.Is(err, context.Canceled) {
				t.Errorf("after %s: %v", name, err)
			}
		}
	}
}

func TestARefusalNamesTheRegionThatTheServiceGives(t *testing.T) {
	for status, answer := range map[int]func(http.Header) string{
		http.StatusBadRequest: func(http.Header) string {
			return "<Error><Code>AuthorizationHeaderMalformed</Code><Region>eu-north-1</Region></Error>"
		},
		http.StatusMovedPermanently: func(h http.Header) string {
			h.Set("x-amz-bucket-region", "eu-north-1")
			return "<Error><Code>PermanentRedirect</Code></Error>"
		},
	} {
		place := behind(t, func(w http.ResponseWriter, _ *http.Request) { http.Error(w, answer(w.Header()), status) })
		if _, err := place.List(t.Context(), "", "", 1); err == nil || !strings.Contains(err.Error(), `region as "eu-north-1"`) {
			t.Errorf("after status %d: %v", status, err)
		}
	}
}

// New sends nothing, so no host is asked.
func TestABucketsOwnHostIsRefused(t *testing.T) {
	for host, refused := range map[string]bool{
		"venue.s3.eu-west-1.amazonaws.com": true, "venue.s3.amazonaws.com": true, "a.b.s3-eu-west-1.amazonaws.com:443": true,
		"s3.eu-west-1.amazonaws.com": false, "s3.amazonaws.com": false, "bucket.vpce-1a.s3.eu-west-1.vpce.amazonaws.com": false, "eu.s3.example.com": false,
	} {
		_, err := s3.New(s3.Config{URL: "https://" + host + "/alpha"})
		if (err != nil) != refused || refused && !strings.Contains(err.Error(), "goes in its path") {
			t.Errorf("%s gives %v", host, err)
		}
	}
}

func FuzzParseKey(f *testing.F) {
	f.Add("[default]\r\n# a remark\r\nAWS_ACCESS_KEY_ID=\"a\"\r\naws_secret_access_key = ", "\r\naws_session_token = b=\r\n")
	f.Add("aws_access_key_id = a\nsecret = ", "")
	f.Fuzz(func(t *testing.T, before, after string) {
		key, err := s3.ParseKey(before + buckettest.Secret + after)
		if printed := fmt.Sprintf("%v %#v", err, key); strings.Contains(printed, buckettest.Secret) {
			t.Error(printed)
		}
	})
}
