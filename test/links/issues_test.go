package links

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

const knownIssues = "docs/known-issues.md"

var (
	function  = regexp.MustCompile(`(?ms)^func (\w+)\(.*?^}`)
	namedTest = regexp.MustCompile("`(Test\\w+)")
)

// issuesOutOfStep returns the tests that the known issues name in vain, and the expected failures that they omit.
// A row may name a test, or link to its file.
func issuesOutOfStep(t *testing.T, root fs.FS) (found []string) {
	t.Helper()
	page := read(t, root, knownIssues)
	linked := targets(knownIssues, page)
	named, defined := map[string]bool{}, map[string]bool{}
	for _, match := range namedTest.FindAllSubmatch(page, -1) {
		named[string(match[1])] = true
	}
	walk(t, root, func(name string) {
		if !strings.HasSuffix(name, "_test.go") || strings.HasPrefix(name, "test/links/") || strings.HasPrefix(name, "internal/knownbug/") {
			return
		}
		for _, match := range function.FindAllStringSubmatch(string(read(t, root, name)), -1) {
			defined[match[1]] = true
			if strings.Contains(match[0], "knownbug.") && !named[match[1]] && !slices.Contains(linked, name) {
				found = append(found, match[1]+" is expected to fail, but has no row")
			}
		}
	})
	for name := range named {
		if !defined[name] {
			found = append(found, name+" does not exist")
		}
	}
	slices.Sort(found)
	return found
}

func TestTheKnownIssuesMatchTheTests(t *testing.T) {
	for _, fault := range issuesOutOfStep(t, os.DirFS("../..")) {
		t.Errorf("%s: %s", knownIssues, fault)
	}
}

func TestIssuesOutOfStepAreFound(t *testing.T) {
	failing := func(name string) string { return "func " + name + "(t *testing.T) {\n\tknownbug.Always(t, nil)\n}\n" }
	got := issuesOutOfStep(t, fstest.MapFS{
		knownIssues: {Data: []byte("| `TestNamed/6`, `TestGone`, [more](../b_test.go) |")},
		"a_test.go": {Data: []byte(failing("TestNamed") + "func TestPasses(t *testing.T) {\n}\n" + failing("TestOmitted"))},
		"b_test.go": {Data: []byte(failing("TestLinked"))},
	})
	want := []string{"TestGone does not exist", "TestOmitted is expected to fail, but has no row"}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
