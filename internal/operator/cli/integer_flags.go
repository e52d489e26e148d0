package cli

import (
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/edgechase/edgechase/internal/base/config"
)

// wrapIntegerFlags makes the integer flags of command and its subcommands read zero-padded values as decimal.
func wrapIntegerFlags(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if typeName := flag.Value.Type(); strings.HasPrefix(typeName, "int") || strings.HasPrefix(typeName, "uint") {
			flag.Value = integerValue{flag.Value}
		}
	})
	for _, subcommand := range command.Commands() {
		wrapIntegerFlags(subcommand)
	}
}

type integerValue struct{ pflag.Value }

func (v integerValue) Set(text string) error {
	elements := strings.Split(text, ",")
	for index, element := range elements {
		elements[index] = config.TrimLeadingZeros(element)
	}
	return v.Value.Set(strings.Join(elements, ","))
}
