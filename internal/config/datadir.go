package config

import (
	"fmt"
	"os"
	"slices"

	"tidewater/internal/core/rules"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/owner"
)

// Owner names the operator in its data and its notes.
func (o *Operator) Owner() owner.Owner {
	return owner.Owner{Network: o.Genesis.Network(), Operator: o.Number}
}

// CheckData reports whether DataDir has none of the operator's data yet. It fails
// if the folder may not be used, or if its name is a slip: an operator that
// starts without its data has a lost disk, and a few of those halt a network.
//
// A slip and an empty disk differ in that after a slip the data is still there, in
// one of the folders given as known: the default one, and the one last used.
func (o *Operator) CheckData(known ...string) (empty bool, err error) {
	self := o.Owner()
	version, err := self.Check(disk.OS{}, o.DataDir)
	if err != nil {
		return false, fmt.Errorf("data_dir: %w", err)
	}
	if version > 0 {
		return false, nil
	}
	// Nobody makes an empty folder by mistyping it.
	entries, err := os.ReadDir(o.DataDir)
	entries = slices.DeleteFunc(entries, func(entry os.DirEntry) bool { return entry.Name() == "lost+found" })
	if err == nil && len(entries) == 0 {
		return true, nil
	}
	for _, other := range known {
		if other != "" && self.Holds(disk.OS{}, other) {
			return false, fmt.Errorf("data_dir: %s has none of this operator's data, but %s has; correct the setting, or to start with no data on purpose, name an empty folder that exists",
				o.DataDir, other)
		}
	}
	return true, nil
}

// OldRules says what to do if the data folder is from a network whose rules admit no calls. Otherwise it is empty.
func (o *Operator) OldRules() string {
	edition, least := rules.Known.AdmitsFrom()
	if version, _ := o.Owner().Check(disk.OS{}, o.DataDir); version == 0 || version >= least {
		return ""
	}
	return fmt.Sprintf("data_dir: %s has no block of edition %d of the rules, and this release takes no calls under earlier ones; "+
		"to keep trading, approve edition %[2]d on release 0.6.0 first, or else upgrade all operators and run tidewater rules approve", o.DataDir, edition)
}
