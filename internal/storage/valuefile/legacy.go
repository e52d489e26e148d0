package valuefile

import (
	"bytes"
	"errors"
	"slices"
	"syscall"
)

// HasMarker reports whether a stored value that is the row's value itself needs EscapeValue.
func HasMarker(stored []byte) bool { return bytes.HasPrefix(stored, []byte(marker)) }

// UnescapeValue reverses EscapeValue.
func UnescapeValue(stored []byte) []byte { return bytes.TrimPrefix(stored, []byte(escapeTag)) }

// MayBeEscaped reports whether stored is the result of EscapeValue for a value below MinValueBytes that has the marker.
func MayBeEscaped(stored []byte) bool {
	value, hasTag := bytes.CutPrefix(stored, []byte(escapeTag))
	return hasTag && HasMarker(value) && len(value) < MinValueBytes
}

// VerifyPointer reports whether stored is a pointer that a Writer of one of files returned for key. It fails if damage hides that.
func (r *Reader) VerifyPointer(key, stored []byte, files []Info) (bool, error) {
	pointer, isPointer := ParsePointer(stored)
	index := slices.IndexFunc(files, func(file Info) bool { return file.Number == pointer.FileNumber })
	if !isPointer || index < 0 || pointer.Offset < 0 || pointer.Offset >= files[index].Length {
		return false, nil
	}
	if _, err := r.ResolveValue(key, stored); err == nil || errors.As(err, new(syscall.Errno)) {
		return err == nil, err
	}
	file, err := r.OpenFile(pointer.FileNumber)
	if err != nil {
		return false, err
	}
	return false, errors.Join(VerifyFile(file, files[index]), file.Close())
}
