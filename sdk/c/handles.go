package main

// #include "exports.h"
import "C"

import (
	"fmt"
	"sync"
)

const maxHandles = 1 << 22

// handles holds what C has open. Unlike cgo.Handle, it answers a wrong id with an error. No id is used twice.
var handles = struct {
	sync.RWMutex
	open map[C.uint64_t]any
	last C.uint64_t
}{open: map[C.uint64_t]any{}}

// open gives C what build makes. It takes the place first, so that nothing is sent and then refused.
func open[T any](id *C.uint64_t, build func() (T, error)) error {
	handles.Lock()
	if len(handles.open) >= maxHandles {
		handles.Unlock()
		return fmt.Errorf("%d handles are open, which is the limit; pass each to tw_free", maxHandles)
	}
	handles.last++
	place := handles.last
	handles.open[place] = nil
	handles.Unlock()

	value, err := build()
	handles.Lock()
	defer handles.Unlock()
	if err != nil {
		delete(handles.open, place)
		return err
	}
	handles.open[place], *id = value, place
	return nil
}

func find[T any](kind string, id C.uint64_t) (T, error) {
	handles.RLock()
	defer handles.RUnlock()
	value, ok := handles.open[id].(T)
	if !ok {
		return value, invalid("%d is not an open %s", id, kind)
	}
	return value, nil
}

//export go_tw_free
func go_tw_free(id C.uint64_t) {
	handles.Lock()
	value := handles.open[id]
	delete(handles.open, id)
	handles.Unlock()
	if closer, ok := value.(interface{ Close() }); ok {
		closer.Close()
	}
}
