package main

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// loadSecret returns the gateway's secret, and makes one if the folder has no whole one. Losing it costs users only their credit.
func loadSecret(dir string) (string, error) {
	path, fresh := filepath.Join(dir, "gateway.secret"), rand.Text()
	saved, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(saved) < len(fresh) {
		return fresh, os.WriteFile(path, []byte(fresh), 0o600)
	}
	return string(saved), err
}
