//go:build !amd64 || race

package prefetch

// Load is documented in load_amd64.go.
func Load[T any](p *T) { FarLine(p) }
