package owner

import (
	"errors"
	"fmt"
	"io"
	"testing"

	"tidewater/internal/core/rules"
	"tidewater/internal/store/disk"
)

func TestAnUpgradeClaimsAFullDisk(t *testing.T) {
	fsys, o := disk.NewMemory(1), Owner{Operator: 3}
	if err := disk.Replace(fsys, "data/owner", func(w io.Writer) error {
		_, err := fmt.Fprintf(w, header, 1, o.Network, o.Operator)
		return err
	}); err != nil {
		t.Fatal(err)
	}
	fsys.SetCapacity(fsys.Used())
	if err := o.Claim(fsys, "data"); err != nil {
		t.Fatal(err)
	}
	fsys.Crash()
	if version, err := o.Check(fsys, "data"); version != leastVersion || err != nil {
		t.Fatalf("it has version %d: %v", version, err)
	}
}

func TestAFolderKeepsTheMarkOfTheNewestRulesWhenItIsClaimedAgain(t *testing.T) {
	fsys, o, marked := disk.NewMemory(1), Owner{}, rules.Known[len(rules.Known)-1].DataVersion
	if err := errors.Join(o.Claim(fsys, "data"), o.Mark(fsys, "data", marked), o.Claim(fsys, "data")); err != nil {
		t.Fatal(err)
	}
	if version, err := o.Check(fsys, "data"); version != marked || err != nil {
		t.Fatalf("it has version %d: %v", version, err)
	}
}
