package links

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"testing"
	"testing/fstest"
)

const index, bugIndex = "journal/README.md", "journal/bugs.md"

var (
	// Only the tables of current decisions have three columns.
	decision = regexp.MustCompile(`(?m)^\|[^|\n]*\|([^|\n]*)\|([^|\n]*)\|$`)
	outdated = regexp.MustCompile(`\A# .*\n\n> \*\*(Replaced|Partly replaced|Not used\.)\*\*`)
)

// indexFaults returns the entries that the index omits, and those on which it and the entry disagree.
func indexFaults(t *testing.T, root fs.FS) (found []string) {
	t.Helper()
	page := read(t, root, index)
	listed := slices.Concat(targets(index, page), targets(bugIndex, read(t, root, bugIndex)), []string{index})
	var current, replaced []string
	for _, row := range decision.FindAllSubmatch(page, -1) {
		current, replaced = append(current, targets(index, row[1])...), append(replaced, targets(index, row[2])...)
	}
	entries, _ := fs.Glob(root, "journal/*.md") // the pattern is valid
	for _, name := range entries {
		switch marked := outdated.Match(read(t, root, name)); {
		case !slices.Contains(listed, name):
			found = append(found, name+" is not listed")
		case marked && (slices.Contains(current, name) || !slices.Contains(replaced, name)):
			found = append(found, name+" says that it is replaced, but the index does not")
		case !marked && slices.Contains(replaced, name):
			found = append(found, name+" is replaced, but does not say so")
		}
	}
	return found
}

func TestTheJournalsIndexIsWhole(t *testing.T) {
	for _, fault := range indexFaults(t, os.DirFS("../..")) {
		t.Errorf("%s: see \"Adding an entry\" in %s", fault, index)
	}
}

func TestFaultsOfTheIndexAreFound(t *testing.T) {
	plain, marked := &fstest.MapFile{Data: []byte("# Title\n")}, &fstest.MapFile{Data: []byte("# Title\n\n> **Replaced** by")}
	got := indexFaults(t, fstest.MapFS{
		index:    {Data: []byte("| Now | [a](a.md) | [b](b.md), [c](c.md) |\n\n| [d](d.md) | [bugs](bugs.md) |\n")},
		bugIndex: {Data: []byte("[e](e.md)")},

		"journal/a.md": plain, "journal/b.md": marked, "journal/c.md": plain,
		"journal/d.md": marked, "journal/e.md": plain, "journal/f.md": plain,
	})
	want := []string{
		"journal/c.md is replaced, but does not say so",
		"journal/d.md says that it is replaced, but the index does not",
		"journal/f.md is not listed",
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
