package record

import (
	"bytes"
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"testing"
	"time"
)

var (
	id  = [32]byte{1, 2, 3, 4, 5, 6, 7, 31: 8}
	ref = [32]byte{1, 2, 3, 4, 5, 6, 9, 31: 10}
)

// roundTrip writes items in two sittings, and reads them back from the folder and over HTTP.
func roundTrip[T any](t *testing.T, stream Stream[T], items ...T) {
	t.Helper()
	folder := t.TempDir()
	for _, some := range [][]T{items[:1], items[1:]} {
		w, err := stream.Append(folder)
		if err != nil {
			t.Fatal(err)
		}
		w.Write(some...)
		if err := w.Close(); err != nil {
			t.Fatal(err)
		}
	}
	server := httptest.NewServer(Handler(folder))
	defer server.Close()
	for _, source := range []Source{Source(folder), Source(server.URL)} {
		var got []T
		err := stream.Read(t.Context(), source, func(item *T) error {
			got = append(got, *item)
			return nil
		})
		if err != nil || !reflect.DeepEqual(got, items) {
			t.Fatalf("%s from %s: %v\n got %+v\nwant %+v", stream.name, source, err, got, items)
		}
	}
}

func TestEveryStreamReadsBack(t *testing.T) {
	place, ms := Place{Position: 1 << 40, Batch: 7, Stamp: 1 << 55}, time.Millisecond
	roundTrip(t, Txs,
		Tx{id, ref, ProbeSecond, Receipted, true, true, true, true, true, 3, 1 << 41, 9, 77, 4, time.Hour, time.Hour + ms, time.Hour + ms, 2 * time.Hour, place, 5, ms, 8},
		Tx{Kind: Malformed, Maker: -1, Answered: Never})
	roundTrip(t, Frames, Frame{1, 7, 9, []Time{Never, ms, Never, -ms, 0}}, Frame{0, 7, 0, []Time{time.Microsecond}})
	roundTrip(t, Certificates, Certificate{ms, []byte("first")}, Certificate{0, []byte("other")})
	roundTrip(t, Feed(2), Page{ms, []Entry{{id, ref, place}, {ref, id, Place{}}}})
	roundTrip(t, Lookups, Lookup{id, ms, 2 * ms, Receipted, place, place, true}, Lookup{ID: id, Answered: Never, Held: place})
	roundTrip(t, Races, Race{id, ref, ref, id, id, ref, ms, 2 * ms, []Time{Never, ms}})
	roundTrip(t, Samples, Sample{time.UnixMicro(1 << 50), ms, time.Second, 1, 2, 3, Counters{Frames: 900, LateFrames: 3, Voting: ms}})
}

func TestAStreamThatIsCutShortIsAnError(t *testing.T) {
	folder := t.TempDir()
	w, err := Txs.Append(folder)
	if err != nil {
		t.Fatal(err)
	}
	w.Write(Tx{})
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	whole, _ := os.ReadFile(filepath.Join(folder, Txs.name))
	for size := len(header) + 1; size < len(whole); size++ {
		if Txs.decode(bytes.NewReader(whole[:size]), func(*Tx) error { return nil }) == nil {
			t.Fatalf("%d of %d bytes passed for a whole stream", size, len(whole))
		}
	}
}

func TestHandlerServesOnlyTheRecord(t *testing.T) {
	parent := t.TempDir()
	folder := filepath.Join(parent, "record")
	err := errors.Join(os.Mkdir(folder, 0o755),
		os.WriteFile(filepath.Join(parent, "outside.bin"), nil, 0o644), os.WriteFile(filepath.Join(folder, "notes.txt"), nil, 0o644))
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(Handler(folder))
	defer server.Close()
	if _, err := Source(server.URL).Generator(t.Context()); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("an unfinished folder: %v", err)
	}
	if err := (Generator{Txs: 3}).Save(folder); err != nil {
		t.Fatal(err)
	}
	if generator, err := Source(server.URL).Generator(t.Context()); err != nil || generator.Txs != 3 {
		t.Fatalf("a finished folder: %+v, %v", generator, err)
	}
	for path, method := range map[string]string{"/": "GET", "/notes.txt": "GET", "/..%2foutside.bin": "GET", "/generator.json": "PUT"} {
		answer := httptest.NewRecorder()
		Handler(folder).ServeHTTP(answer, httptest.NewRequest(method, path, nil))
		if answer.Code == http.StatusOK {
			t.Errorf("%s %s was served", method, path)
		}
	}
}

func fuzzStream[T any](t *testing.T, stream Stream[T], item []byte) {
	var first, second T
	in := &codec{buf: item, reading: true}
	if stream.walk(in, &first); in.damaged {
		return
	}
	out := new(codec)
	stream.walk(out, &first)
	back := &codec{buf: out.buf, reading: true}
	if stream.walk(back, &second); back.damaged || len(back.buf) > 0 {
		t.Fatalf("%s cannot read what it wrote of %+v", stream.name, first)
	}
}

func FuzzItems(f *testing.F) {
	f.Add(make([]byte, 200))
	f.Add(bytes.Repeat([]byte{2}, 200))
	f.Fuzz(func(t *testing.T, item []byte) {
		fuzzStream(t, Txs, item)
		fuzzStream(t, Frames, item)
		fuzzStream(t, Certificates, item)
		fuzzStream(t, Feed(0), item)
		fuzzStream(t, Lookups, item)
		fuzzStream(t, Races, item)
		fuzzStream(t, Samples, item)
	})
}

func TestWritersSideBySideLoseNothing(t *testing.T) {
	const writers, each = 4, 20_000
	folder := t.TempDir()
	w, err := Txs.Append(folder)
	if err != nil {
		t.Fatal(err)
	}
	var writing sync.WaitGroup
	for site := range writers {
		writing.Go(func() {
			for i := range each {
				w.Write(Tx{Site: site, Index: i})
			}
		})
	}
	writing.Wait()
	var next [writers]int
	err = errors.Join(w.Close(), Txs.Read(t.Context(), Source(folder), func(tx *Tx) error {
		if tx.Index == next[tx.Site] {
			next[tx.Site]++
		}
		return nil
	}))
	if err != nil || next != [writers]int{each, each, each, each} || w.Count() != writers*each {
		t.Fatalf("read %v in order, of %d: %v", next, w.Count(), err)
	}
	if w.Write(Tx{}); w.Flush() == nil {
		t.Fatal("a failed write went unreported")
	}
}
