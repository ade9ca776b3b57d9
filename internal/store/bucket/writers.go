package bucket

import (
	"crypto/rand"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"tidewater/internal/store/disk"
)

// No two uploads that may overlap have one name, so neither replaces the other. A copy of the folder has the same secret, and
// an upload that failed may yet arrive. So a node takes a new writer at each start and after each failure, from a random nonce.
const (
	writersFile = "writers"
	// maxWriters bounds those that a folder knows for its own. Older volumes count as another node's: they are checked
	// by their certificates, and uploaded again before the disk gives them up.
	maxWriters      = 1024
	maxWritersBytes = 64 * maxWriters
)

// writers is safe for concurrent use.
type writers struct {
	fsys   disk.FS
	path   string
	secret secret

	mu     sync.Mutex
	nonce  string   // Of the next upload.
	nonces []string // Of those that succeeded, the oldest first.
	own    []uint32 // Their writers.
}

// loadWriters takes a file that cannot be read for an empty one.
func loadWriters(fsys disk.FS, dir string, s secret) *writers {
	w := &writers{fsys: fsys, path: filepath.Join(dir, writersFile), secret: s, nonce: rand.Text()}
	text, _ := disk.ReadFile(fsys, w.path, maxWritersBytes)
	w.set(strings.Fields(string(text)))
	return w
}

func (w *writers) set(nonces []string) {
	w.nonces, w.own = nonces[max(len(nonces)-maxWriters, 0):], []uint32{w.secret.writer("")}
	for _, nonce := range w.nonces {
		w.own = append(w.own, w.secret.writer(nonce))
	}
}

func (w *writers) next() uint32 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.secret.writer(w.nonce)
}

// all returns those whose volumes have this folder's seal.
func (w *writers) all() []uint32 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.own
}

func (w *writers) owns(v volume) bool { return slices.Contains(w.all(), v.writer) }

// failed is told of an upload whose outcome is not known.
func (w *writers) failed() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.nonce = rand.Text()
}

// succeeded records the writer. If that fails, a later start takes its volumes for another node's.
func (w *writers) succeeded() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if slices.Contains(w.nonces, w.nonce) {
		return nil
	}
	w.set(append(w.nonces, w.nonce))
	return disk.Replace(w.fsys, w.path, func(out io.Writer) error {
		_, err := io.WriteString(out, strings.Join(w.nonces, "\n")+"\n")
		return err
	})
}
