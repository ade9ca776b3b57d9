// Command release builds all that a release ships. From the root of a checkout:
//
//	go run -C deploy/release .
//
// It is a module of its own, so that programs which import the client need none of its tools.
package main

import (
	"crypto/sha256"
	"debug/buildinfo"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"
)

// root is the checkout, as seen from this folder.
const root = "../.."

type release struct {
	out             string
	version, commit string
	// date is the commit's, so that one commit always gives the same bytes.
	date time.Time
}

func main() {
	out := flag.String("out", filepath.Join(root, "out", "release"), "the folder to write, which must be empty or absent")
	arches := flag.String("arch", "amd64,arm64", "the processors to build for")
	flag.Parse()
	syscall.Umask(0o022) // a wheel keeps its files' modes
	if err := run(*out, strings.Split(*arches, ",")); err != nil {
		fmt.Fprintln(os.Stderr, "release:", err)
		os.Exit(1)
	}
}

func run(out string, arches []string) error {
	r, err := begin(out)
	if err != nil {
		return err
	}
	for _, arch := range arches {
		for _, write := range []func(string) error{r.writeProgram, r.writePackage, r.writeImage, r.writeRollup, r.writeLibrary} {
			if err := write(arch); err != nil {
				return fmt.Errorf("%s: %w", arch, err)
			}
		}
	}
	if err := errors.Join(r.writeTypeScript(), r.writeWheel()); err != nil {
		return err
	}
	return r.writeChecksums()
}

func begin(out string) (r release, err error) {
	if r.out, err = filepath.Abs(out); err != nil {
		return r, err
	}
	if old, err := os.ReadDir(r.out); len(old) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return r, fmt.Errorf("%s is not an empty folder; delete it, or name another with -out", r.out)
	}
	head, err := output(root, nil, "git", "log", "-1", "--format=%H %cI")
	if err != nil {
		return r, err
	}
	commit, date, _ := strings.Cut(head, " ")
	if r.date, err = time.Parse(time.RFC3339, date); err != nil {
		return r, err
	}
	// A test holds this version to protocol.ReleaseVersion.
	text, err := os.ReadFile(filepath.Join(root, "sdk/typescript/package.json"))
	if err != nil {
		return r, err
	}
	var client struct{ Version string }
	if err := json.Unmarshal(text, &client); err != nil {
		return r, err
	}
	r.version, r.commit = client.Version, commit
	return r, os.MkdirAll(r.out, 0o755)
}

func (r release) path(arch, suffix string) string {
	return filepath.Join(r.out, fmt.Sprintf("tidewater_%s_linux_%s%s", r.version, arch, suffix))
}

func (r release) writeProgram(arch string) error {
	if _, err := output(root, []string{"CGO_ENABLED=0", "GOOS=linux", "GOARCH=" + arch},
		"go", "build", "-trimpath", "-buildvcs=true", "-o", r.path(arch, ""), "./cmd/tidewater"); err != nil {
		return err
	}
	built, err := buildinfo.ReadFile(r.path(arch, ""))
	if err == nil && !slices.Contains(built.Settings, debug.BuildSetting{Key: "vcs.modified", Value: "false"}) {
		return errors.New("the program would not name its commit; build in a clone with no uncommitted changes, and not in a git worktree")
	}
	return err
}

func (r release) writeRollup(arch string) error {
	path := filepath.Join(r.out, fmt.Sprintf("tidewater-evm_%s_linux_%s", r.version, arch))
	_, err := output(filepath.Join(root, "evm"), []string{"CGO_ENABLED=0", "GOOS=linux", "GOARCH=" + arch}, "go", "build", "-trimpath", "-o", path, ".")
	return err
}

func (r release) writeChecksums() error {
	files, err := os.ReadDir(r.out)
	if err != nil {
		return err
	}
	var sums []byte
	for _, file := range files {
		content, err := os.ReadFile(filepath.Join(r.out, file.Name()))
		if err != nil {
			return err
		}
		sums = fmt.Appendf(sums, "%x  %s\n", sha256.Sum256(content), file.Name())
	}
	fmt.Printf("Wrote %s:\n%s", r.out, sums)
	return os.WriteFile(filepath.Join(r.out, "SHA256SUMS"), sums, 0o644)
}

func output(dir string, env []string, program string, arguments ...string) (string, error) {
	var complaints strings.Builder
	command := exec.Command(program, arguments...)
	command.Dir, command.Stderr = dir, &complaints
	command.Env = append(command.Environ(), env...)
	text, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s %s: %w\n%s%s", program, arguments[0], err, text, &complaints)
	}
	return strings.TrimSpace(string(text)), nil
}
