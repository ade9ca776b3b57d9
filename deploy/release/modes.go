package main

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"os"
)

// resetModes gives one mode to every file of a gzipped archive. npm keeps those that the builder's umask gave.
func resetModes(path string) error {
	packed, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	unzipped, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return err
	}
	var repacked bytes.Buffer
	zipped := gzip.NewWriter(&repacked)
	for from, to := tar.NewReader(unzipped), tar.NewWriter(zipped); ; {
		header, err := from.Next()
		if errors.Is(err, io.EOF) {
			return errors.Join(to.Close(), zipped.Close(), os.WriteFile(path, repacked.Bytes(), 0o644))
		} else if err != nil {
			return err
		}
		header.Mode = 0o644
		if err := to.WriteHeader(header); err != nil {
			return err
		}
		if _, err := io.CopyN(to, from, header.Size); err != nil {
			return err
		}
	}
}
