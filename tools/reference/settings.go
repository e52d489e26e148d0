package main

import (
	"bytes"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"reflect"
	"regexp"
	"strings"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
)

const settingsSourcePath = "internal/base/config/cluster.go"

var (
	manualPathPattern = regexp.MustCompile(`docs/([\w-]+\.md)(#[\w-]+)?`)
	zeroUnitsPattern  = regexp.MustCompile(`([hm])(0m)?0s$`)
)

func writeSettings(page *bytes.Buffer) error {
	comments, err := readFieldComments(settingsSourcePath)
	if err != nil {
		return err
	}
	page.WriteString("# Settings\n\nThese are the fields of `cluster.yaml`. [configuration.md](../configuration.md) says how to create, check and change it.\n\n" +
		"| Field | Default | Meaning |\n|---|---|---|\n")
	return writeFields(page, "", reflect.ValueOf(*config.NewDefault()), comments)
}

// readFieldComments returns the doc comments of the struct fields in the Go file at path, by "Type.Field".
func readFieldComments(path string) (map[string]string, error) {
	file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ParseComments)
	if err != nil {
		return nil, err
	}
	comments, typeName := map[string]string{}, ""
	for node := range ast.Preorder(file) {
		switch node := node.(type) {
		case *ast.TypeSpec:
			typeName = node.Name.Name
		case *ast.Field:
			if node.Tag != nil {
				comments[typeName+"."+node.Names[0].Name] = node.Doc.Text()
			}
		}
	}
	return comments, nil
}

// writeFields writes one table row for each YAML field of the struct defaults, and of the structs in it.
func writeFields(page *bytes.Buffer, prefix string, defaults reflect.Value, comments map[string]string) error {
	for field, value := range defaults.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		var err error
		switch {
		case name == "":
		case value.Kind() == reflect.Struct:
			err = writeFields(page, prefix+name+".", value, comments)
		case value.Kind() == reflect.Slice && field.Type.Elem().Kind() == reflect.Struct:
			err = writeFields(page, prefix+name+"[].", reflect.Zero(field.Type.Elem()), comments)
		default:
			goName := defaults.Type().Name() + "." + field.Name
			meaning, hasSubject := strings.CutPrefix(comments[goName], field.Name+" ")
			if !hasSubject {
				return fmt.Errorf("config.%s needs a doc comment that starts with its name", goName)
			}
			fmt.Fprintf(page, "| `%s` | %s | %s |\n", prefix+name, formatDefault(value), formatMeaning(meaning))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// formatDefault omits a zero number, string or list, whose meaning the comment explains.
func formatDefault(value reflect.Value) string {
	if duration, isDuration := value.Interface().(time.Duration); isDuration {
		return zeroUnitsPattern.ReplaceAllString(duration.String(), "$1")
	}
	if value.IsZero() && value.Kind() != reflect.Bool {
		return ""
	}
	return fmt.Sprint(value)
}

// formatMeaning converts the first paragraph of a doc comment, without its subject, to a table cell.
func formatMeaning(comment string) string {
	paragraph, _, _ := strings.Cut(comment, "\n\n")
	text := strings.TrimPrefix(strings.Join(strings.Fields(paragraph), " "), "is ")
	return strings.ToUpper(text[:1]) + manualPathPattern.ReplaceAllString(text[1:], "[$1](../$1$2)")
}
