// Command combine merges planted bugs into one overlay, so that one build serves them all. The environment variable
// STRIPESEAL_PLANTED_BUG then selects a bug by its name. Without it, the original code runs.
//
// Usage: combine DIRECTORY NAME=SOURCE_FILE...
//
// DIRECTORY has the patched copy of each SOURCE_FILE as NAME.go, and receives combined.json. The command prints the
// names that it has merged. It omits a patch that changes more than imports and the bodies of functions.
package main

import (
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"log"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const selectorSource = "package %s\n\nimport \"os\"\n\nvar plantedBug = os.Getenv(\"STRIPESEAL_PLANTED_BUG\")\n"

type sourceFile struct {
	*ast.File
	text string
	// insertions has the text to insert at each position.
	insertions map[token.Pos]string
}

func parseFile(path string) (*sourceFile, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	syntax, err := parser.ParseFile(token.NewFileSet(), path, content, parser.SkipObjectResolution)
	return &sourceFile{syntax, string(content), map[token.Pos]string{}}, err
}

func (f *sourceFile) getRange(start, end token.Pos) string {
	return f.text[start-f.FileStart : end-f.FileStart]
}

func (f *sourceFile) getText(node ast.Node) string { return f.getRange(node.Pos(), node.End()) }

// listDeclarations omits the imports.
func (f *sourceFile) listDeclarations() []ast.Decl {
	return slices.DeleteFunc(slices.Clone(f.Decls), func(declaration ast.Decl) bool {
		general, isGeneral := declaration.(*ast.GenDecl)
		return isGeneral && general.Tok == token.IMPORT
	})
}

// getSignature returns the text of declaration without the body of a function.
func (f *sourceFile) getSignature(declaration ast.Decl) string {
	if function, isFunction := declaration.(*ast.FuncDecl); isFunction && function.Body != nil {
		return f.getRange(function.Pos(), function.Body.Pos())
	}
	return f.getText(declaration)
}

// formatCall returns statements that run the body of function as a function literal, and return its results.
func (f *sourceFile) formatCall(function *ast.FuncDecl) string {
	fields := function.Type.Params.List
	if function.Recv != nil {
		fields = slices.Concat(function.Recv.List, fields)
	}
	var parameters, arguments []string
	for _, field := range fields {
		for _, name := range field.Names {
			if name.Name == "_" {
				continue
			}
			argument := name.Name
			if _, isVariadic := field.Type.(*ast.Ellipsis); isVariadic {
				argument += "..."
			}
			parameters, arguments = append(parameters, name.Name+" "+f.getText(field.Type)), append(arguments, argument)
		}
	}
	resultsAndBody := f.getRange(function.Type.Params.End(), function.End())
	call := fmt.Sprintf("func(%s)%s(%s)", strings.Join(parameters, ", "), resultsAndBody, strings.Join(arguments, ", "))
	if function.Type.Results == nil {
		return call + "; return"
	}
	return "return " + call
}

// mergePatch makes each function that differs in patched start with a branch to that body. It returns false, and
// changes nothing, if the declarations differ otherwise.
func (f *sourceFile) mergePatch(name string, patched *sourceFile) bool {
	declarations, patchedDeclarations := f.listDeclarations(), patched.listDeclarations()
	if !slices.EqualFunc(declarations, patchedDeclarations, func(a, b ast.Decl) bool { return f.getSignature(a) == patched.getSignature(b) }) {
		return false
	}
	for index, declaration := range declarations {
		if f.getText(declaration) != patched.getText(patchedDeclarations[index]) {
			branch := fmt.Sprintf("if plantedBug == %q { %s };", name, patched.formatCall(patchedDeclarations[index].(*ast.FuncDecl)))
			f.insertions[declaration.(*ast.FuncDecl).Body.Lbrace+1] += branch
		}
	}
	for _, specification := range patched.Imports {
		isSame := func(other *ast.ImportSpec) bool { return f.getText(other) == patched.getText(specification) }
		statement := "; import " + patched.getText(specification)
		if !slices.ContainsFunc(f.Imports, isSame) && !strings.Contains(f.insertions[f.Name.End()], statement) {
			f.insertions[f.Name.End()] += statement
		}
	}
	return true
}

func (f *sourceFile) formatMerged() string {
	var merged strings.Builder
	start := f.FileStart
	for _, position := range slices.Sorted(maps.Keys(f.insertions)) {
		merged.WriteString(f.getRange(start, position) + f.insertions[position])
		start = position
	}
	return merged.String() + f.getRange(start, f.FileEnd)
}

// writeOverlay writes the merged originals, which are keyed by their paths, and the argument of `go build -overlay`.
func writeOverlay(directory string, originals map[string]*sourceFile) error {
	contents := map[string]string{}
	for path, original := range originals {
		contents[path] = original.formatMerged()
		contents[filepath.Join(filepath.Dir(path), "planted_bug.go")] = fmt.Sprintf(selectorSource, original.Name.Name)
	}
	replacements := map[string]string{}
	for path, content := range contents {
		replacements[path] = filepath.Join(directory, strings.ReplaceAll(path, "/", "_"))
		if err := os.WriteFile(replacements[path], []byte(content), 0o600); err != nil {
			return err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, "combined.json"), overlay, 0o600)
}

func combinePatches(directory string, patches []string) error {
	originals := map[string]*sourceFile{}
	for _, patch := range patches {
		name, path, _ := strings.Cut(patch, "=")
		patched, err := parseFile(filepath.Join(directory, name+".go"))
		if err == nil && originals[path] == nil {
			originals[path], err = parseFile(path)
		}
		if err != nil {
			return err
		}
		if originals[path].mergePatch(name, patched) {
			fmt.Println(name)
		}
	}
	return writeOverlay(directory, originals)
}

func main() {
	if len(os.Args) < 2 {
		log.Fatal("usage: combine DIRECTORY NAME=SOURCE_FILE...")
	}
	if err := combinePatches(os.Args[1], os.Args[2:]); err != nil {
		log.Fatal(err)
	}
}
