package tune

import (
	"math"
	"testing"
	"testing/fstest"
)

func TestTheLowestLimitOfAControlGroupCounts(t *testing.T) {
	for name, c := range map[string]struct {
		groups string
		files  map[string]string
		want   uint64
	}{
		"none":      {"0::/a\n", map[string]string{"a/memory.max": "max\n"}, math.MaxUint64},
		"container": {"0::/\n", map[string]string{"memory.max": "2000\n", "memory.high": "max\n"}, 2000},
		"slice":     {"0::/a/b\n", map[string]string{"a/b/memory.max": "3000\n", "a/memory.high": "1000\n", "c/memory.max": "5\n"}, 1000},
		"version 1": {"5:cpu,cpuacct:/x\n4:memory:/docker/x\n", map[string]string{"memory/memory.limit_in_bytes": "4000\n"}, 4000},
		"joined":    {"4:cpu,memory:/x\n", map[string]string{"cpu,memory/x/memory.limit_in_bytes": "5000\n"}, 5000},
	} {
		root := fstest.MapFS{"proc/self/cgroup": {Data: []byte(c.groups)}}
		for file, text := range c.files {
			root["sys/fs/cgroup/"+file] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := groupLimit(root); got != c.want {
			t.Errorf("%s: the limit is %d, not %d", name, got, c.want)
		}
	}
}

func TestAContainerKeepsRoomForSockets(t *testing.T) {
	root := fstest.MapFS{"proc/self/cgroup": {Data: []byte("0::/\n")}, "sys/fs/cgroup/memory.max": {Data: []byte("4000\n")}}
	if room := groupRoom(root); room != 3000 {
		t.Errorf("the process may take %d of 4000", room)
	}
}
