package pass

// recent keeps at least the limit values that were last used, and at most twice as many.
type recent[V any] struct {
	limit      int
	young, old map[uint64]*V
}

func (r *recent[V]) get(key uint64) *V {
	if value := r.young[key]; value != nil {
		return value
	}
	value := r.old[key]
	if value != nil {
		delete(r.old, key)
		r.put(key, value)
	}
	return value
}

func (r *recent[V]) put(key uint64, value *V) *V {
	if r.young == nil || len(r.young) >= r.limit {
		r.young, r.old = map[uint64]*V{}, r.young
	}
	r.young[key] = value
	return value
}

func (r *recent[V]) len() int { return len(r.young) + len(r.old) }

// taken remembers the units that have been paid for, by secret hashes, so that nobody can spend a pass by replaying its
// calls. One that it has forgotten is paid for once more. Its length is a power of two.
type taken []uint32

func (t taken) has(hash uint64) bool { return t[hash&uint64(len(t)-1)] == uint32(hash>>32)|1 }

func (t taken) add(hash uint64) { t[hash&uint64(len(t)-1)] = uint32(hash>>32) | 1 }
