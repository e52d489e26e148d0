package archtest

import (
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// modulePrefix is replaced by "./" in import paths, which makes them relative to moduleRoot.
const (
	modulePrefix = "github.com/edgechase/edgechase/"
	moduleRoot   = "../../.."
)

var majorVersionSuffix = regexp.MustCompile(`/v\d+$`)

type sourceFile struct {
	path        string
	syntax      *ast.File
	importPaths map[string]string // by package name
}

// parsePackages returns the non-test files of packagePaths, under all build tags.
func parsePackages(t *testing.T, packagePaths ...string) (files []sourceFile) {
	for _, packagePath := range packagePaths {
		filePaths, err := filepath.Glob(filepath.Join(moduleRoot, packagePath, "*.go"))
		require.NoError(t, err)
		require.NotEmpty(t, filePaths, "package %s has no files", packagePath)
		for _, filePath := range filePaths {
			if !strings.HasSuffix(filePath, "_test.go") {
				files = append(files, parseFile(t, filePath))
			}
		}
	}
	return files
}

func parseFile(t *testing.T, filePath string) sourceFile {
	syntax, err := parser.ParseFile(token.NewFileSet(), filePath, nil, parser.SkipObjectResolution)
	require.NoError(t, err)
	file := sourceFile{path: filePath, syntax: syntax, importPaths: map[string]string{}}
	for _, spec := range syntax.Imports {
		importPath := strings.Replace(strings.Trim(spec.Path.Value, `"`), modulePrefix, "./", 1)
		name := path.Base(majorVersionSuffix.ReplaceAllString(importPath, ""))
		if spec.Name != nil && spec.Name.Name != "_" {
			name = spec.Name.Name
		}
		file.importPaths[name] = importPath
	}
	return file
}

// listReferences returns the imported names that root uses, as "<import path>.<name>".
func (f sourceFile) listReferences(root ast.Node) (references []string) {
	for node := range ast.Preorder(root) {
		if selector, isSelector := node.(*ast.SelectorExpr); isSelector {
			if qualifier, isName := selector.X.(*ast.Ident); isName && f.importPaths[qualifier.Name] != "" {
				references = append(references, f.importPaths[qualifier.Name]+"."+selector.Sel.Name)
			}
		}
	}
	return references
}

// trimToAPI removes unexported declarations, function bodies and the initial values of variables.
func (f sourceFile) trimToAPI() {
	ast.FileExports(f.syntax)
	f.syntax.Decls = slices.DeleteFunc(f.syntax.Decls, hasUnexportedReceiver)
	for _, declaration := range f.syntax.Decls {
		switch declaration := declaration.(type) {
		case *ast.FuncDecl:
			declaration.Body = nil
		case *ast.GenDecl:
			for _, spec := range declaration.Specs {
				if declaration.Tok == token.VAR {
					spec.(*ast.ValueSpec).Values = nil
				}
			}
		}
	}
}

func hasUnexportedReceiver(declaration ast.Decl) bool {
	if function, isFunction := declaration.(*ast.FuncDecl); isFunction && function.Recv != nil {
		for node := range ast.Preorder(function.Recv.List[0].Type) {
			if name, isName := node.(*ast.Ident); isName {
				return !name.IsExported()
			}
		}
	}
	return false
}

// listDependencies returns packagePath and the module's packages that it imports, directly or not.
func listDependencies(t *testing.T, packagePath string) []string {
	dependencies := []string{packagePath}
	for index := 0; index < len(dependencies); index++ {
		for _, file := range parsePackages(t, dependencies[index]) {
			for importPath := range maps.Values(file.importPaths) {
				if strings.HasPrefix(importPath, "./") && !slices.Contains(dependencies, importPath) {
					dependencies = append(dependencies, importPath)
				}
			}
		}
	}
	return dependencies
}
