package tcp

// Eager is a connection that can be written to without waiting.
type Eager interface {
	// TryWrite returns how much the kernel took. It leaves any error for the next Write to find.
	TryWrite(b []byte) int
}
