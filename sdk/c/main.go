// The C library wraps the Go client, and tidewater.h describes it. From the root of a checkout:
//
//	go build -buildmode=c-shared -o out/libtidewater.so ./sdk/c
//
//nolint:revive // the exported functions have C's names
package main

// #include "exports.h"
import "C"

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"unsafe"

	"tidewater/client"
	"tidewater/protocol"
)

func main() {}

// invalidError is the caller's slip.
type invalidError struct{ error }

func (e invalidError) Unwrap() error { return e.error }

func invalid(format string, args ...any) error { return invalidError{fmt.Errorf(format, args...)} }

var errTimeout = errors.New("the feed had no new page in time")

// answer runs the body of an exported function, and gives C its error.
func answer(out *C.tw_error, body func() error) C.tw_status {
	err := body()
	if err != nil && out != nil {
		*out = C.tw_error{}
		if code := protocol.CodeOf(err); code != 0 {
			putText(out.code[:], code.String())
		}
		putText(out.message[:], err.Error())
	}
	return statusOf(err)
}

func statusOf(err error) C.tw_status {
	switch {
	case err == nil:
		return C.TW_OK
	case errors.As(err, new(invalidError)):
		return C.TW_INVALID
	case errors.Is(err, client.ErrUnknown):
		return C.TW_UNKNOWN
	case errors.Is(err, client.ErrNever):
		return C.TW_NEVER
	case errors.Is(err, client.ErrNotSent):
		return C.TW_NOT_SENT
	case errors.Is(err, errTimeout):
		return C.TW_TIMEOUT
	}
	return C.TW_FAILED
}

// putText copies as many whole characters as leave the last byte zero.
func putText(to []C.char, text string) {
	copy(unsafe.Slice((*byte)(unsafe.Pointer(&to[0])), len(to)), strings.ToValidUTF8(text[:min(len(text), len(to)-1)], ""))
}

// needed refuses a NULL pointer.
func needed[T any](name string, pointer *T) error {
	if pointer == nil {
		return invalid("%s is NULL", name)
	}
	return nil
}

// array views C's memory.
func array[T any](name string, first *T, count C.size_t) ([]T, error) {
	switch {
	case count == 0:
		return nil, nil
	case count > math.MaxInt32:
		return nil, invalid("%s cannot have a length of %d", name, count)
	case first == nil:
		return nil, needed(name, first)
	}
	return unsafe.Slice(first, count), nil
}

// give stores a pointer to C's memory in the caller's variable. A plain store would show
// the collector what that held before, which may be anything.
func give[T any](to **T, pointer *T) {
	*(*uintptr)(unsafe.Pointer(to)) = uintptr(unsafe.Pointer(pointer))
}

func bytesOf(hash *C.tw_hash) *[32]byte { return (*[32]byte)(unsafe.Pointer(&hash.bytes)) }

func hashOf(bytes [32]byte) (hash C.tw_hash) {
	*bytesOf(&hash) = bytes
	return hash
}

func entryOf(e protocol.Entry) C.tw_entry {
	return C.tw_entry{position: C.uint64_t(e.Position), batch: C.uint64_t(e.Batch), time_ms: C.int64_t(e.Time / protocol.Millisecond), id: hashOf(e.ID)}
}
