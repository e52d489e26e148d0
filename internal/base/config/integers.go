package config

import (
	"cmp"
	"fmt"
	"reflect"
	"regexp"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

var zeroPaddedPattern = regexp.MustCompile(`^([-+]?)_*0[0_]*([0-9][0-9_]*)$`)

// TrimLeadingZeros returns "400" for "0400", which the YAML and flag libraries read as octal.
// Text that is not a zero-padded integer is unchanged.
func TrimLeadingZeros(text string) string { return zeroPaddedPattern.ReplaceAllString(text, "$1$2") }

// isIntegerKey has the YAML keys of the integer fields of Cluster, at any depth.
var isIntegerKey = addIntegerKeys(map[string]bool{}, "", reflect.TypeFor[Cluster]())

func addIntegerKeys(keys map[string]bool, key string, valueType reflect.Type) map[string]bool {
	switch zero := reflect.Zero(valueType); {
	case valueType == reflect.TypeFor[time.Duration](): // text with a unit
	case zero.CanInt() || zero.CanUint():
		keys[key] = true
	case zero.Kind() == reflect.Slice:
		addIntegerKeys(keys, key, valueType.Elem())
	case zero.Kind() == reflect.Struct:
		for field := range valueType.Fields() {
			fieldKey, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
			addIntegerKeys(keys, fieldKey, field.Type)
		}
	}
	return keys
}

// normalizeIntegers edits the values of the integer fields below node.
// It removes leading zeros, and refuses fractions, which the decoder would truncate.
func normalizeIntegers(node *yaml.Node) error {
	for index, child := range node.Content {
		if err := normalizeIntegers(child); err != nil {
			return err
		}
		isMappingValue := node.Kind == yaml.MappingNode && index%2 == 1
		if !isMappingValue || !isIntegerKey[node.Content[index-1].Value] {
			continue
		}
		// The scalar is replaced and not edited, because a text field may be an alias of it.
		text := cmp.Or(child.Alias, child).Value
		node.Content[index] = &yaml.Node{Kind: yaml.ScalarNode, Value: TrimLeadingZeros(text), Line: child.Line}
		if node.Content[index].ShortTag() == "!!float" {
			return fmt.Errorf("line %d: %q is not an integer", child.Line, text)
		}
	}
	return nil
}
