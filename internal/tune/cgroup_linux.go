package tune

import (
	"io/fs"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
)

// groupRoom returns what a control group leaves the process. The group also pays for its sockets,
// which take about 4 KiB for each 16 KiB that it spends on a stream, and their buffers.
func groupRoom(root fs.FS) uint64 { return groupLimit(root) / 4 * 3 }

// groupLimit returns the lowest memory limit of this process's control group and those
// above it, which is how containers and systemd limit it. Sysinfo knows only the machine.
func groupLimit(root fs.FS) uint64 {
	limit := uint64(math.MaxUint64)
	groups, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(groups)) {
		_, line, _ = strings.Cut(strings.TrimSpace(line), ":")
		controller, group, _ := strings.Cut(line, ":")
		var files []string
		if controller == "" { // version 2 names none
			files = []string{"memory.max", "memory.high"}
		} else if slices.Contains(strings.Split(controller, ","), "memory") {
			files = []string{"memory.limit_in_bytes"}
		}
		// A container may see its own group at the top, under the host's name for it.
		for group = path.Join("/", group); ; group = path.Dir(group) {
			for _, file := range files {
				text, _ := fs.ReadFile(root, path.Join("sys/fs/cgroup", controller, group, file))
				if bytes, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil && bytes > 0 {
					limit = min(limit, bytes)
				}
			}
			if group == "/" {
				break
			}
		}
	}
	return limit
}
