package shell

import (
	"fmt"
	"io"
)

// checkedWriter keeps the first write error of a command, which then fails.
type checkedWriter struct {
	writer io.Writer
	err    error
}

func (w *checkedWriter) Write(data []byte) (int, error) {
	byteCount, err := w.writer.Write(data)
	if err != nil && w.err == nil {
		w.err = fmt.Errorf("the command ran, but its output was lost: %w", err)
	}
	return byteCount, err
}

// takeError returns and clears the first error since its previous call.
func (w *checkedWriter) takeError() (err error) {
	err, w.err = w.err, nil
	return err
}
