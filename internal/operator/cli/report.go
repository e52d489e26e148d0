package cli

import (
	"io"

	"github.com/edgechase/edgechase/internal/operator/explain"
)

// commandReport is a result that is printed even if Err makes the command fail.
type commandReport interface {
	WriteText(io.Writer) error
	Err() error
}

func writeReport(output io.Writer, report commandReport, isJSON bool) error {
	if isJSON {
		return writeEscapedJSON(output, report)
	}
	return report.WriteText(output)
}

func writeEscapedJSON(output io.Writer, value any) error {
	encoded, err := explain.EncodeJSON(value)
	if err == nil {
		_, err = output.Write(append(encoded, '\n'))
	}
	return err
}
