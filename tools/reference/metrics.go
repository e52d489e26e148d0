package main

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/edgechase/edgechase/internal/server/admin"
)

func writeMetrics(page *bytes.Buffer) error {
	registry := prometheus.NewRegistry()
	if err := registry.Register(prometheus.CollectorFunc(admin.CollectPlaceholderMetrics)); err != nil {
		return err
	}
	families, err := registry.Gather()
	if err != nil {
		return err
	}
	page.WriteString("# Metrics\n\nAll names start with `edgechase_`. [monitoring.md](../monitoring.md) has the scrape configuration, queries and alerts.\n\n" +
		"| Name | Type | Labels | Meaning |\n|---|---|---|---|\n")
	for _, family := range families {
		labelValues := map[string][]string{}
		for _, metric := range family.GetMetric() {
			for _, label := range metric.GetLabel() {
				labelValues[label.GetName()] = append(labelValues[label.GetName()], label.GetValue())
			}
		}
		fmt.Fprintf(page, "| `%s` | %s | %s | %s |\n", strings.TrimPrefix(family.GetName(), "edgechase_"),
			strings.ToLower(family.GetType().String()), formatLabels(labelValues), family.GetHelp())
	}
	return nil
}

// formatLabels lists the labels with their values. A single value is a placeholder, and is omitted.
func formatLabels(labelValues map[string][]string) string {
	var labels []string
	for _, name := range slices.Sorted(maps.Keys(labelValues)) {
		label := "`" + name + "`"
		if values := labelValues[name]; len(values) > 1 {
			label += ": " + strings.Join(values, ", ")
		}
		labels = append(labels, label)
	}
	return strings.Join(labels, "; ")
}
