//go:build !amd64

package simd

// TouchToWrite is documented in write_amd64.go.
func TouchToWrite[T any](*T, int) {}
