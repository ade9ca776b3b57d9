package replica

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"strings"
	"testing"
)

// ownerOf returns the part that a file belongs to, or "".
func ownerOf(file string) string {
	for _, part := range []string{"listing", "exchange", "execution"} {
		if strings.HasPrefix(file, part) {
			return part
		}
	}
	return ""
}

// usesInPackage resolves the package's own names. It loads no imports, and ignores the errors that follow from that.
func usesInPackage(t *testing.T, positions *token.FileSet) map[*ast.Ident]types.Object {
	names, err := filepath.Glob("*.go")
	must(t, err)
	var files []*ast.File
	for _, name := range names {
		if !strings.HasSuffix(name, "_test.go") {
			file, err := parser.ParseFile(positions, name, nil, 0)
			must(t, err)
			files = append(files, file)
		}
	}
	info := types.Info{Uses: map[*ast.Ident]types.Object{}}
	_, _ = (&types.Config{Error: func(error) {}}).Check("replica", positions, files, &info)
	return info.Uses
}

func TestThePartsMeetOnlyThroughTheirContracts(t *testing.T) {
	positions, inside := token.NewFileSet(), map[string]int{}
	for use, object := range usesInPackage(t, positions) {
		at := positions.Position(use.Pos())
		user, owner := ownerOf(at.Filename), ownerOf(positions.Position(object.Pos()).Filename)
		joins := user == "" && at.Filename != "common.go" && at.Filename != "contracts.go"
		_, isState := object.(*types.Var)
		_, isType := object.(*types.TypeName)
		switch {
		case !joins && isType && (use.Name == "Replica" || use.Name == "host"):
			t.Errorf("%v: %s leads back to the whole", at, use.Name)
		case owner == "":
		case owner == user:
			inside[owner]++
		case !joins || isState:
			t.Errorf("%v: %s belongs to %s", at, use.Name, owner)
		}
	}
	if len(inside) != 3 {
		t.Errorf("found only the parts %v", inside)
	}
}
