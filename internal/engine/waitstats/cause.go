package waitstats

import (
	"cmp"
	"strings"
	"unicode/utf8"

	"github.com/edgechase/edgechase/internal/base/model"
)

const maxPrefixBytes = 32

// Cause is what a group of waits has in common. An empty class is that of transactions that name none.
type Cause struct {
	WaiterClass string `json:"waiter_class"`
	// HolderClass is that of a transaction that held the row.
	HolderClass string `json:"holder_class"`
	// HasTag means that a {tag} precedes Prefix, which is valid UTF-8.
	HasTag bool   `json:"tagged"`
	Prefix string `json:"prefix"`
	// IsOther marks the sum of the causes that exceed a bound.
	IsOther bool `json:"other"`
}

var otherCauses = Cause{IsOther: true}

// MakeCause reduces key to the part that names its table: after any {tag}, up to the first separator or, without one, the first digit.
// The result aliases its arguments.
func MakeCause(waiterClass, holderClass, key string) Cause {
	cause := Cause{WaiterClass: waiterClass, HolderClass: holderClass}
	if model.IsRequestRecordKey(key) {
		cause.Prefix = model.RequestRecordDescription
		return cause
	}
	if key, _ = model.ParsePrefixLockKey(key); strings.HasPrefix(key, "{") {
		if _, rest, isClosed := strings.Cut(key, "}"); isClosed {
			cause.HasTag, key = true, rest
		}
	}
	key = key[:min(len(key), maxPrefixBytes)]
	if index := strings.IndexAny(key[min(len(key), 1):], "/:"); index >= 0 { // A leading separator names no table.
		key = key[:index+2]
	} else if index := strings.IndexAny(key, "0123456789"); index >= 0 {
		key = key[:index]
	}
	if index := strings.IndexRune(key, utf8.RuneError); index >= 0 {
		key = key[:index]
	}
	cause.Prefix = key
	return cause
}

func (c Cause) clone() Cause {
	c.WaiterClass, c.HolderClass, c.Prefix = strings.Clone(c.WaiterClass), strings.Clone(c.HolderClass), strings.Clone(c.Prefix)
	return c
}

// FormatKeys returns a pattern of the keys, such as "{*}booking/*".
func (c Cause) FormatKeys() string {
	if c.HasTag {
		return "{*}" + c.Prefix + "*"
	}
	return c.Prefix + "*"
}

// Compare orders causes by their texts.
func (c Cause) Compare(other Cause) int {
	return cmp.Or(cmp.Compare(c.WaiterClass, other.WaiterClass), cmp.Compare(c.HolderClass, other.HolderClass), cmp.Compare(c.FormatKeys(), other.FormatKeys()))
}
