package config

import (
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// A secret is kept from the accounts from one of these numbers on. Services often share a TLS key on purpose.
const (
	allAccounts = 1
	people      = 1000
)

// readSecret refuses a file that others can read. It lets a group of this process read, as when Kubernetes mounts a secret, unless that is shared.
func readSecret(path string, keptFrom int) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	mode, stat := info.Mode().Perm(), info.Sys().(*syscall.Stat_t)
	groups, _ := os.Getgroups()
	if mode&0o037 != 0 || mode&0o040 != 0 && (!slices.Contains(append(groups, os.Getegid()), int(stat.Gid)) ||
		isShared(os.DirFS("/etc"), int(stat.Gid), int(stat.Uid), os.Geteuid(), keptFrom)) {
		return nil, fmt.Errorf("the private key %s is open to other users (mode %04o); give it to this process's user, and run: chmod 600 %s", path, mode, path)
	}
	return ReadText(path)
}

// isShared reports whether a file's group may have an account besides its owner and its reader. A directory service may
// have members that etc does not list. So unless root set the file up, the group must be named after one of the two.
func isShared(etc fs.FS, group, owner, reader, keptFrom int) bool {
	var name string
	var members []string
	for _, row := range readTable(etc, "group") {
		if row[2] == strconv.Itoa(group) {
			name, members = row[0], append(members, strings.Split(row[3], ",")...)
		}
	}
	private := owner == 0
	for _, row := range readTable(etc, "passwd") {
		switch user, _ := strconv.Atoi(row[2]); {
		case user == owner || user == reader:
			private = private || row[0] == name
		case user >= keptFrom && (row[3] == strconv.Itoa(group) || slices.Contains(members, row[0])):
			return true
		}
	}
	return !private
}

// readTable returns the rows of passwd or group, which a container may lack.
func readTable(etc fs.FS, name string) (rows [][]string) {
	text, _ := fs.ReadFile(etc, name)
	for line := range strings.Lines(string(text)) {
		if row := strings.Split(strings.TrimSpace(line), ":"); len(row) >= 4 {
			rows = append(rows, row)
		}
	}
	return rows
}
