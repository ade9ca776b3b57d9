package node

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// A follower's folder has a feed and no owner.
func TestAnOperatorLeavesAloneTheFeedOfAnotherNetwork(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.await(0, n.submit())
	n.must(n.stop(0))
	config := n.configs[0]
	n.must(config.FS.Remove(filepath.Join(config.DataDir, wal.OwnerFile)))

	var err error
	config.Genesis, err = protocol.NewGenesis(protocol.Genesis{Name: "another", Operators: config.Genesis.Operators})
	n.must(err)
	config.Claimed = func() error { return errors.New("it claimed the folder") }
	if err := Run(n.ctx, config); err == nil || !strings.Contains(err.Error(), "the feed of another network") {
		t.Fatalf("it ended with %v", err)
	}
	if names, _ := config.FS.List(config.DataDir); slices.Contains(names, wal.OwnerFile) {
		t.Fatalf("the folder has %v", names)
	}
	n.start(0)
	n.await(0, "/v1/positions/0")
}
