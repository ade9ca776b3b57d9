// Package links checks that the repository's links to its own files and headings lead somewhere,
// and that the known issues and the journal's index leave nothing out.
package links

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	fenced    = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	inline    = regexp.MustCompile("`[^`\n]*`")
	link      = regexp.MustCompile(`\]\(([^):\s]+)\)`) // a colon makes it a URL
	heading   = regexp.MustCompile(`(?m)^#+ (.+)$`)
	notInSlug = regexp.MustCompile(`[^\pL\pN_ -]`)
	// Files other than Markdown name the manual's pages from the root.
	mention = regexp.MustCompile(`\bdocs/[\w-]+\.md(#[\w-]+)?`)

	sources   = strings.Fields(".go .ts .py .pml .yml .yaml .toml .service .conf .cfg")
	generated = strings.Fields("node_modules bin dist out runs")
)

// prose returns a page without its blocks of code.
func prose(page []byte) string { return fenced.ReplaceAllString(string(page), "") }

// targets returns what a file links to, as paths from the root with any anchor.
func targets(name string, text []byte) (found []string) {
	if path.Ext(name) != ".md" {
		return mention.FindAllString(string(text), -1)
	}
	for _, match := range link.FindAllStringSubmatch(inline.ReplaceAllString(prose(text), ""), -1) {
		if strings.HasPrefix(match[1], "#") {
			found = append(found, name+match[1])
		} else {
			found = append(found, path.Join(path.Dir(name), match[1]))
		}
	}
	return found
}

// exists derives anchors from headings as GitHub does.
func exists(root fs.FS, target string) bool {
	name, anchor, _ := strings.Cut(target, "#")
	if anchor == "" {
		_, err := fs.Stat(root, name)
		return err == nil
	}
	page, err := fs.ReadFile(root, name)
	return err == nil && slices.ContainsFunc(heading.FindAllStringSubmatch(prose(page), -1), func(match []string) bool {
		return strings.ReplaceAll(notInSlug.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-") == anchor
	})
}

func read(t *testing.T, root fs.FS, name string) []byte {
	t.Helper()
	text, err := fs.ReadFile(root, name)
	if err != nil {
		t.Fatal(err)
	}
	return text
}

// walk visits every page and source file.
func walk(t *testing.T, root fs.FS, visit func(name string)) {
	t.Helper()
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		switch ext := path.Ext(name); {
		case err != nil || name == ".":
			return err
		case entry.IsDir() && (entry.Name()[0] == '.' || slices.Contains(generated, entry.Name())):
			return fs.SkipDir
		case !entry.IsDir() && (ext == ".md" || slices.Contains(sources, ext)):
			visit(name)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func brokenLinks(t *testing.T, root fs.FS) (broken []string) {
	t.Helper()
	walk(t, root, func(name string) {
		for _, target := range targets(name, read(t, root, name)) {
			if !exists(root, target) {
				broken = append(broken, fmt.Sprintf("%s links to %s", name, target))
			}
		}
	})
	return broken
}

func TestEveryLinkLeadsSomewhere(t *testing.T) {
	for _, broken := range brokenLinks(t, os.DirFS("../..")) {
		t.Errorf("%s, which does not exist", broken)
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	got := brokenLinks(t, fstest.MapFS{
		"a.md":   {Data: []byte("# It's `here`\n[a](#its-here) [b](b/b.md#one) [c](b) [d](https://example.com) `f[T](x)` [e](#gone)")},
		"b/b.md": {Data: []byte("## One\n```\n# Two\n[x](code)\n```\n[a](../a.md) [b](#two) [c](gone.md)")},
		"c.go":   {Data: []byte("// See docs/" + "gone.md#x.")},
	})
	want := []string{"a.md links to a.md#gone", "b/b.md links to b/b.md#two", "b/b.md links to b/gone.md", "c.go links to docs/" + "gone.md#x"}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
