package main

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

func (r release) writeTypeScript() error {
	dir := filepath.Join(root, "sdk/typescript")
	if _, err := output(dir, nil, "npm", "ci", "--ignore-scripts"); err != nil {
		return err
	}
	name, err := output(dir, nil, "npm", "pack", "--silent", "--pack-destination", r.out)
	if err != nil {
		return err
	}
	return resetModes(filepath.Join(r.out, name))
}

// writeWheel builds in a copy, since setuptools leaves files beside the source.
func (r release) writeWheel() error {
	source, err := os.MkdirTemp("", "tidewater-wheel-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(source)
	if err := os.CopyFS(source, os.DirFS(filepath.Join(root, "sdk/python"))); err != nil {
		return err
	}
	_, err = output(source, []string{fmt.Sprint("SOURCE_DATE_EPOCH=", r.date.Unix())},
		"python3", "-m", "pip", "wheel", "--no-index", "--no-deps", "--no-build-isolation", "--wheel-dir", r.out, ".")
	return err
}

var compilers = map[string]string{"amd64": "x86_64-linux-gnu-gcc", "arm64": "aarch64-linux-gnu-gcc"}

// writeLibrary packs the C library, shared and static, with its header.
func (r release) writeLibrary(arch string) error {
	built, err := os.MkdirTemp("", "tidewater-library-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(built)
	shared, static := filepath.Join(built, "libtidewater.so"), filepath.Join(built, "libtidewater.a")
	for mode, path := range map[string]string{"c-shared": shared, "c-archive": static} {
		if _, err := output(root, []string{"CGO_ENABLED=1", "CC=" + compilers[arch], "GOOS=linux", "GOARCH=" + arch},
			"go", "build", "-trimpath", "-buildmode="+mode, "-o", path, "./sdk/c"); err != nil {
			return err
		}
	}
	var packed bytes.Buffer
	zipped := gzip.NewWriter(&packed)
	archive := tar.NewWriter(zipped)
	for _, path := range []string{shared, static, filepath.Join(root, "sdk/c/tidewater.h"), filepath.Join(root, "LICENSE")} {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if err := archive.WriteHeader(&tar.Header{Name: "libtidewater/" + filepath.Base(path), Size: int64(len(content)), Mode: 0o644, ModTime: r.date}); err != nil {
			return err
		}
		if _, err := archive.Write(content); err != nil {
			return err
		}
	}
	name := fmt.Sprintf("libtidewater_%s_linux_%s.tar.gz", r.version, arch)
	return errors.Join(archive.Close(), zipped.Close(), os.WriteFile(filepath.Join(r.out, name), packed.Bytes(), 0o644))
}
