package main

import (
	"bytes"
	"os"
	"path/filepath"

	"github.com/goreleaser/nfpm/v2"
	"github.com/goreleaser/nfpm/v2/deb"
	"github.com/goreleaser/nfpm/v2/files"
)

// writePackage makes a Debian package that starts and restarts nothing, since operators must take turns.
func (r release) writePackage(arch string) error {
	units, err := os.MkdirTemp("", "tidewater-units-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(units)
	var contents files.Contents
	add := func(from, to string, mode os.FileMode) {
		contents = append(contents, &files.Content{Source: from, Destination: to, FileInfo: &files.ContentFileInfo{Mode: mode}})
	}
	add(r.path(arch, ""), "/usr/bin/tidewater", 0o755)
	add(filepath.Join(root, "LICENSE"), "/usr/share/doc/tidewater/copyright", 0o644)
	for _, name := range []string{"tidewater.toml", "door.toml", "nginx.conf", "haproxy.cfg", "monitoring"} {
		add(filepath.Join(root, "deploy", name), "/usr/share/tidewater/"+name, 0o644)
	}
	for _, name := range []string{"tidewater.service", "tidewater-door@.service", "tidewater-follower.service"} {
		unit, err := os.ReadFile(filepath.Join(root, "deploy", name))
		if err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(units, name), bytes.ReplaceAll(unit, []byte("/usr/local/bin/"), []byte("/usr/bin/")), 0o644); err != nil {
			return err
		}
		add(filepath.Join(units, name), "/usr/lib/systemd/system/"+name, 0o644)
	}
	var built bytes.Buffer
	if err := deb.Default.Package(nfpm.WithDefaults(&nfpm.Info{
		Name: "tidewater", Version: r.version, Arch: arch, Section: "net", Priority: "optional", License: "Apache-2.0", MTime: r.date,
		Maintainer: "Tidewater", Description: "fair transaction sequencer for operators who do not trust each other",
		Overridables: nfpm.Overridables{Depends: []string{"passwd"}, Recommends: []string{"ca-certificates"}, Contents: contents,
			Scripts: nfpm.Scripts{PostInstall: "postinst"}},
	}), &built); err != nil {
		return err
	}
	return os.WriteFile(r.path(arch, ".deb"), built.Bytes(), 0o644)
}
