package owner

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"tidewater/internal/core/rules"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/disk"
	"tidewater/protocol"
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

func put(t *testing.T, fsys disk.FS, name, text string) {
	t.Helper()
	if err := disk.Replace(fsys, name, func(w io.Writer) error { _, err := io.WriteString(w, text); return err }); err != nil {
		t.Fatal(err)
	}
}

func TestTheCopyStandsInOnlyForTheSameOwnerAndRelease(t *testing.T) {
	o := Owner{Operator: 3}
	for _, text := range []string{"unreadable", "", "\x00\x00"} {
		for _, c := range []struct {
			by      Owner
			version int
			refusal string
		}{
			{o, leastVersion, ""},
			{o, Version, ""},
			{o, Version + 1, "later release"},
			{Owner{Operator: 2}, Version, "another operator"},
			{Owner{protocol.Hash{1}, 3}, Version, "another operator"},
		} {
			memory := disk.NewMemory(1)
			if err := errors.Join(c.by.Claim(memory, "data"), c.by.Mark(memory, "data", c.version)); err != nil {
				t.Fatal(err)
			}
			put(t, memory, "data/owner", text)
			var fsys disk.FS = memory
			if text == "unreadable" {
				fsys = feedtest.BadSector{FS: memory, Name: "data/owner"}
			}
			err := o.Claim(fsys, "data")
			memory.Crash()
			mended, _ := readFile(memory, "data/owner")
			if c.refusal == "" && (err != nil || mended != o.claim(c.version)) ||
				c.refusal != "" && (err == nil || !strings.Contains(err.Error(), c.refusal) || mended.version > 0) {
				t.Errorf("with the file %q and %+v, it writes %v: %v", text, c, mended, err)
			}
		}
	}
}

func TestAClaimPutsTheCopyInStep(t *testing.T) {
	o := Owner{Operator: 3}
	for _, text := range []string{"", "damaged", fmt.Sprintf(header, 1, o.Network, 3), fmt.Sprintf(header, Version, o.Network, 2)} {
		for _, full := range []bool{false, true} {
			fsys := disk.NewMemory(1)
			put(t, fsys, "data/owner", fmt.Sprintf(header, Version, o.Network, 3))
			put(t, fsys, "data/"+copyFile, text)
			if full {
				fsys.SetCapacity(fsys.Used())
			}
			err := o.Claim(fsys, "data")
			fsys.Crash()
			if copied, _ := readFile(fsys, "data/"+copyFile); err != nil || copied != o.claim(Version) && (!full || copied.version > 0) {
				t.Errorf("with the copy %q, and a full disk: %v, it leaves %v: %v", text, full, copied, err)
			}
		}
	}
}

func TestADamagedOwnerFileStopsAStartOnlyIfItHasNoCopy(t *testing.T) {
	fsys, o := disk.NewMemory(1), Owner{}
	if err := o.Claim(fsys, "data"); err != nil {
		t.Fatal(err)
	}
	put(t, fsys, "data/owner", "damaged")
	fsys.SetCapacity(fsys.Used())
	if err := o.Claim(fsys, "data"); err != nil {
		t.Errorf("on a full disk it gives %v", err)
	}
	bad := feedtest.BadSector{FS: fsys, Name: "data/" + copyFile}
	if _, err := o.Check(bad, "data"); err == nil || !strings.Contains(err.Error(), "delete that one file") {
		t.Errorf("with no copy it gives %v", err)
	}
	if err := fsys.Remove("data/owner"); err != nil {
		t.Fatal(err)
	}
	if _, err := o.Check(bad, "data"); err != nil {
		t.Errorf("after that advice it gives %v", err)
	}
}

func FuzzCheck(f *testing.F) {
	o := Owner{Operator: 3}
	f.Add("damaged", fmt.Sprintf(header, 4, o.Network, 3))
	f.Fuzz(func(t *testing.T, file, copied string) {
		fsys := disk.NewMemory(1)
		put(t, fsys, "data/owner", file)
		put(t, fsys, "data/"+copyFile, copied)
		if version, err := o.Check(fsys, "data"); err == nil && version > 0 && !strings.Contains(file+copied, o.Network.String()) {
			t.Error("it takes a folder that does not name its network")
		}
	})
}

func TestARefusalSaysIfTheCopyDisagrees(t *testing.T) {
	fsys, o := disk.NewMemory(1), Owner{Operator: 2}
	if err := o.Claim(fsys, "data"); err != nil {
		t.Fatal(err)
	}
	put(t, fsys, "data/owner", fmt.Sprintf(header, leastVersion, o.Network, 3))
	for _, asker := range []Owner{o, {Operator: 4}} {
		if _, err := asker.Check(fsys, "data"); err == nil || strings.Contains(err.Error(), copyFile) != (asker == o) {
			t.Errorf("operator %d got %v", asker.Operator, err)
		}
	}
}
