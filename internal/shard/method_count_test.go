package shard

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"strings"
	"testing"
)

// A type with more methods has more than one job, and its state more than one owner.
func TestNoTypeHasMoreThan40Methods(t *testing.T) {
	const maxMethodCount = 40
	paths, _ := filepath.Glob("*.go")
	nestedPaths, _ := filepath.Glob("*/*.go")
	methodCounts := map[string]int{}
	for _, path := range append(paths, nestedPaths...) {
		if strings.HasSuffix(path, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		for _, declaration := range file.Decls {
			if method, isFunction := declaration.(*ast.FuncDecl); isFunction && method.Recv != nil {
				methodCounts[file.Name.Name+"."+strings.TrimPrefix(types.ExprString(method.Recv.List[0].Type), "*")]++
			}
		}
	}
	if methodCounts["sequencer.Sequencer"] == 0 {
		t.Fatal("the sources of the nested packages were not read")
	}
	for name, count := range methodCounts {
		if count > maxMethodCount {
			t.Errorf("%s has %d methods; the limit is %d", name, count, maxMethodCount)
		}
	}
}
