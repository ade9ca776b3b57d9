package disk

import (
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"syscall"
)

// sectorBytes is the unit in which a crash scatters unsynced writes. It is
// smaller than any real sector, so that short tests meet the case.
const sectorBytes = 64

// inode is a file's current contents, and how to get back to its durable ones.
type inode struct {
	data     []byte
	unsynced []edit
	holes    map[int]bool // The sectors that were punched. Nothing writes such a file again.
}

// edit is a write, or a truncation to offset.
type edit struct {
	truncate   bool
	offset     int
	written    []byte
	replaced   []byte
	sizeBefore int
}

func (n *inode) resize(size int) {
	n.data = append(n.data[:min(size, len(n.data))], make([]byte, max(0, size-len(n.data)))...)
}

func (n *inode) put(offset int, data []byte) {
	n.resize(max(len(n.data), offset+len(data)))
	copy(n.data[offset:], data)
}

func (n *inode) write(offset int, data []byte) {
	size := len(n.data)
	replaced := n.data[min(offset, size):min(offset+len(data), size)]
	n.unsynced = append(n.unsynced, edit{false, offset, slices.Clone(data), slices.Clone(replaced), size})
	n.put(offset, data)
}

func (n *inode) truncate(offset int) {
	size := len(n.data)
	n.unsynced = append(n.unsynced, edit{true, offset, nil, slices.Clone(n.data[min(offset, size):]), size})
	n.resize(offset)
}

func (n *inode) crash(random *rand.Rand) {
	edits := n.unsynced
	if len(edits) == 0 {
		return
	}
	n.unsynced = nil
	for _, e := range slices.Backward(edits) {
		n.put(e.offset, e.replaced)
		n.resize(e.sizeBefore)
	}
	switch random.IntN(3) {
	case 0: // All is lost.
	case 1: // A tail is lost.
		last := random.IntN(len(edits))
		edits[last].written = edits[last].written[:random.IntN(len(edits[last].written)+1)]
		for _, e := range edits[:last+1] {
			n.redo(e, func() bool { return true })
		}
	case 2: // The disk wrote sectors in an order of its own.
		for _, e := range edits {
			n.redo(e, func() bool { return random.IntN(4) != 0 })
		}
	}
}

func (n *inode) redo(e edit, survives func() bool) {
	if e.truncate && survives() {
		n.resize(e.offset)
	}
	for offset, rest := e.offset, e.written; len(rest) > 0; {
		length := min(len(rest), sectorBytes-offset%sectorBytes)
		if survives() {
			n.put(offset, rest[:length])
		}
		offset, rest = offset+length, rest[length:]
	}
}

type handle struct {
	memory  *Memory
	name    string
	file    *inode
	process int
}

// use runs an action under the file system's lock, unless the handle is dead.
func (h *handle) use(action func() error) error {
	h.memory.mu.Lock()
	defer h.memory.mu.Unlock()
	if h.process != h.memory.process {
		return &fs.PathError{Op: "use", Path: h.name, Err: fs.ErrClosed}
	}
	return action()
}

func (h *handle) ReadAt(p []byte, offset int64) (n int, err error) {
	err = h.use(func() error {
		if offset >= 0 && offset < int64(len(h.file.data)) {
			n = copy(p, h.file.data[offset:])
		}
		if n < len(p) {
			return io.EOF
		}
		return nil
	})
	return n, err
}

func (h *handle) WriteAt(p []byte, offset int64) (n int, err error) {
	err = h.use(func() error {
		m := h.memory
		takesEffect, err := m.step("write", h.name)
		if !takesEffect {
			return err
		}
		n = len(p)
		if err != nil && m.random.IntN(2) == 0 {
			n = m.random.IntN(n + 1)
		}
		if m.capacity > 0 {
			room := int64(len(h.file.data)) - offset + max(0, m.capacity-m.used())
			if int64(n) > room {
				n, err = int(max(0, room)), &fs.PathError{Op: "write", Path: h.name, Err: syscall.ENOSPC}
			}
		}
		if n > 0 {
			h.file.write(int(offset), p[:n])
		}
		return err
	})
	return n, err
}

func (h *handle) Size() (size int64, err error) {
	err = h.use(func() error {
		size = int64(len(h.file.data))
		return nil
	})
	return size, err
}

func (h *handle) Truncate(size int64) error {
	return h.use(func() error {
		takesEffect, err := h.memory.step("truncate", h.name)
		if takesEffect {
			h.file.truncate(int(size))
		}
		return err
	})
}

func (h *handle) Sync() error {
	return h.use(func() error {
		takesEffect, err := h.memory.step("sync", h.name)
		if takesEffect {
			h.file.unsynced = nil
		}
		return err
	})
}

// Punch is durable at once, which is the worst for what it frees.
func (h *handle) Punch(from, to int64) error {
	return h.use(func() error {
		takesEffect, err := h.memory.step("punch", h.name)
		if h.file.holes == nil {
			h.file.holes = map[int]bool{}
		}
		for sector := int(from+sectorBytes-1) / sectorBytes; takesEffect && sector < min(int(to), len(h.file.data))/sectorBytes; sector++ {
			clear(h.file.data[sector*sectorBytes:][:sectorBytes])
			h.file.holes[sector] = true
		}
		return err
	})
}

func (h *handle) Evict(int64) error { return nil }

func (h *handle) BypassCache() {}

func (h *handle) CheckName() error {
	return h.use(func() error {
		if h.memory.names[h.name] != h.file {
			return &fs.PathError{Op: "find", Path: h.name, Err: ErrDetached}
		}
		return nil
	})
}

func (h *handle) Close() error {
	return h.use(func() error {
		h.process = -1
		return nil
	})
}
