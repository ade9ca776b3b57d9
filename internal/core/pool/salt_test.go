package pool

// By its salt, a table finds a few buckets full. These tests count on finding none, so they all have one salt.
func init() {
	drawSalt = func() salt { return salt{0x9e3779b97f4a7c15, 0xc2b2ae3d27d4eb4f} }
}
