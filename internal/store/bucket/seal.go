package bucket

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"io"
	"io/fs"
	"path/filepath"

	"tidewater/internal/store/disk"
)

// An object is a volume and then its seal: an HMAC of its name and bytes, under a secret that never leaves the data folder.
// So a node knows its own volumes after a restart, at the cost of a hash, and the place cannot make one up.
const (
	secretFile = "seal"
	sealBytes  = sha256.Size
)

type secret []byte

// loadSecret makes a new secret if the folder has none. With an error, it is one for this run alone.
func loadSecret(fsys disk.FS, dir string) (_ secret, isNew bool, _ error) {
	path, made := filepath.Join(dir, secretFile), []byte(rand.Text())
	if stored, err := disk.ReadFile(fsys, path, 1024); err == nil && len(stored) >= len(made) && stored[0] != 0 { // A bad sector reads as zeros.
		return stored, false, nil
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, disk.ErrTooLong) {
		return made, false, err
	}
	return made, true, disk.Replace(fsys, path, func(w io.Writer) error { _, err := w.Write(made); return err })
}

func (s secret) sealer(name string) hash.Hash {
	sealer := hmac.New(sha256.New, s)
	sealer.Write([]byte(name))
	return sealer
}

// writer returns the last field of some volumes' names. Releases up to 0.7.0 used the empty nonce.
func (s secret) writer(nonce string) uint32 { return binary.BigEndian.Uint32(s.sealer(nonce).Sum(nil)) }
