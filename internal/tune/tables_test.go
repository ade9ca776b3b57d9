package tune

import "testing"

func TestTablesFollowTheMemory(t *testing.T) {
	for mebibytes, want := range map[int64]int{0: 64, 1 << 20: 64, 4096: 64, 3072: 64, 2048: 32, 975: 16, 512: 8, 256: 4, 100: 4} {
		if got := TableSize(64, mebibytes<<20); got != want {
			t.Errorf("with %d MiB a table of 64 has %d, not %d", mebibytes, got, want)
		}
	}
}
