package shard

import (
	"iter"
	"maps"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
)

// prefixSet finds the prefix locks that cover a key, with one lookup for each distinct length of a prefix. The zero value is empty.
type prefixSet struct {
	// lockKeys has the key of each lock by its prefix.
	lockKeys map[string]string
	// lengths has the distinct lengths of those prefixes, in ascending order.
	lengths []int
}

func (s *prefixSet) isEmpty() bool { return len(s.lengths) == 0 }

func (s *prefixSet) hasLock(lockKey string) bool {
	prefix, _ := model.ParsePrefixLockKey(lockKey)
	return s.lockKeys[prefix] != ""
}

// addLock retains lockKey.
func (s *prefixSet) addLock(lockKey string) {
	if s.lockKeys == nil {
		s.lockKeys = map[string]string{}
	}
	prefix, _ := model.ParsePrefixLockKey(lockKey)
	s.lockKeys[prefix] = lockKey
	s.addLength(len(prefix))
}

func (s *prefixSet) addLength(length int) {
	if index, exists := slices.BinarySearch(s.lengths, length); !exists {
		s.lengths = slices.Insert(s.lengths, index, length)
	}
}

func (s *prefixSet) deleteLocks(isDeleted func(lockKey string) bool) {
	maps.DeleteFunc(s.lockKeys, func(_, lockKey string) bool { return isDeleted(lockKey) })
	s.lengths = s.lengths[:0]
	for prefix := range s.lockKeys {
		s.addLength(len(prefix))
	}
}

// listCoveringLocks yields the key of each lock whose prefix key has, from the shortest.
func (s *prefixSet) listCoveringLocks(key string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, length := range s.lengths {
			if length > len(key) {
				return
			}
			if lockKey := s.lockKeys[key[:length]]; lockKey != "" && !yield(lockKey) {
				return
			}
		}
	}
}

func (s *prefixSet) coversKey(key string) bool {
	for range s.listCoveringLocks(key) {
		return true
	}
	return false
}
