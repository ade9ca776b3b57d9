package verify

import (
	"encoding/binary"

	"tidewater/protocol/prefetch"
)

// leastKeysToCache spares a program that checks only certificates the cache's 1.4 MB.
const leastKeysToCache = 128

// keyCache remembers decoded keys for the lanes. A key's own bytes choose its slot.
// Whoever takes another's slot costs it one decoding.
type keyCache struct{ slots *[cachedKeys]decodedKey }

type decodedKey struct {
	encoding [32]byte
	point    affine
	state    slotState
}

// slotState lets a key that comes again outlast one that comes once, as most do.
type slotState uint8

const (
	empty slotState = iota
	stored
	found // since another key last wanted the slot
)

func (c *keyCache) slot(encoding *[32]byte) *decodedKey {
	return &c.slots[binary.LittleEndian.Uint16(encoding[:])%cachedKeys]
}

// find returns nil for a key that it lacks.
func (c *keyCache) find(encoding *[32]byte) *affine {
	if c.slots == nil {
		return nil
	}
	k := c.slot(encoding)
	if k.state == empty || k.encoding != *encoding {
		return nil
	}
	k.state = found
	return &k.point
}

func (c *keyCache) offer(encoding *[32]byte, point *affine) {
	if c.slots == nil {
		return
	}
	if k := c.slot(encoding); k.state == found {
		k.state = stored
	} else {
		*k = decodedKey{*encoding, *point, stored}
	}
}

// expect starts to fetch a key's slot. Each find would otherwise wait for memory in turn.
func (c *keyCache) expect(encoding *[32]byte) {
	if c.slots != nil {
		prefetch.Value(c.slot(encoding))
	}
}
