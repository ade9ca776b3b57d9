//go:build !amd64 || race

package simd

// Load is documented in load_amd64.go.
func Load[T any](p *T) { Touch(p) }
