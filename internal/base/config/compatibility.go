package config

import (
	"slices"

	"go.yaml.in/yaml/v3"
)

// laterSettings are the keys with a nonzero default that the first release does not know. Applications
// with its client refuse a file that has one, so Save writes them only if they differ from the default.
var laterSettings = []string{"demotion", "rebuild", "request_retention", "change_log_mib", "change_retention"}

// removeLaterDefaults removes from mapping, recursively, the laterSettings that have the same value in defaults.
func removeLaterDefaults(mapping, defaults *yaml.Node) {
	for pair := range slices.Chunk(defaults.Content, 2) {
		for index := 0; index < len(mapping.Content); index += 2 {
			switch key, value := mapping.Content[index].Value, mapping.Content[index+1]; {
			case key != pair[0].Value:
			case value.Kind == yaml.MappingNode:
				removeLaterDefaults(value, pair[1])
			case value.Value == pair[1].Value && slices.Contains(laterSettings, key):
				mapping.Content = slices.Delete(mapping.Content, index, index+2)
			}
		}
	}
}
