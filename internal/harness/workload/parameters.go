package workload

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// maxMemberCount bounds the transactions of one scenario.
	maxMemberCount       = 100_000
	maxParameterDuration = time.Hour
)

var tablePattern = regexp.MustCompile(`^[\w.-]{1,64}$`)

// parameters reads a workload's name=value settings. A getter returns the default for
// an invalid value, and check reports it.
type parameters struct {
	given    map[string]string
	names    []string
	defaults []string // name=value for each of names
	errs     []error
}

func getParameter[T any](p *parameters, name string, defaultValue T, expected string, parse func(string) (T, bool)) T {
	p.names = append(p.names, name)
	p.defaults = append(p.defaults, fmt.Sprintf("%s=%v", name, defaultValue))
	text, isGiven := p.given[name]
	if !isGiven {
		return defaultValue
	}
	value, isValid := parse(text)
	if !isValid {
		p.addError("parameter %s is %q; expected %s", name, text, expected)
		return defaultValue
	}
	return value
}

func getInRange[T cmp.Ordered](p *parameters, name string, defaultValue, minimum, maximum T, parse func(string) (T, error)) T {
	return getParameter(p, name, defaultValue, fmt.Sprintf("%v to %v", minimum, maximum), func(text string) (T, bool) {
		value, err := parse(text)
		return value, err == nil && value >= minimum && value <= maximum
	})
}

func (p *parameters) getInt(name string, defaultValue, minimum, maximum int) int {
	return getInRange(p, name, defaultValue, minimum, maximum, strconv.Atoi)
}

func (p *parameters) getFloat(name string, defaultValue, minimum, maximum float64) float64 {
	return getInRange(p, name, defaultValue, minimum, maximum, func(text string) (float64, error) {
		return strconv.ParseFloat(text, 64)
	})
}

func (p *parameters) getDuration(name string, defaultValue, minimum time.Duration) time.Duration {
	return getInRange(p, name, defaultValue, minimum, maxParameterDuration, time.ParseDuration)
}

func (p *parameters) getBool(name string, defaultValue bool) bool {
	return p.getChoice(name, strconv.FormatBool(defaultValue), strconv.FormatBool(!defaultValue)) == "true"
}

// getChoice returns one of choices, by default the first.
func (p *parameters) getChoice(name string, choices ...string) string {
	return getParameter(p, name, choices[0], "one of "+strings.Join(choices, ", "), func(text string) (string, bool) {
		return text, slices.Contains(choices, text)
	})
}

func (p *parameters) getTable(defaultValue string) string {
	return getParameter(p, "table", defaultValue, "a match of "+tablePattern.String(), func(text string) (string, bool) {
		return text, tablePattern.MatchString(text)
	})
}

func (p *parameters) getDepth() int {
	const defaultDepth = 300
	return p.getInt("depth", defaultDepth, 1, maxMemberCount)
}

func (p *parameters) addError(format string, arguments ...any) {
	p.errs = append(p.errs, fmt.Errorf(format, arguments...))
}

// check reports invalid values, and names that no getter asked for.
func (p *parameters) check() error {
	for _, name := range slices.Sorted(maps.Keys(p.given)) {
		if !slices.Contains(p.names, name) {
			p.addError("parameter %q is not one of %s", name, strings.Join(p.names, ", "))
		}
	}
	return errors.Join(p.errs...)
}
