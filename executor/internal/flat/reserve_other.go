//go:build !linux

package flat

func reserve[T any](_ *T, size int) ([]byte, error) { return make([]byte, size), nil }
