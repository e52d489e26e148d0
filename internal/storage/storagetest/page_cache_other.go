//go:build !linux

package storagetest

import "testing"

// DropCachedPages skips the test, because only Linux can remove a file from the page cache.
func DropCachedPages(test testing.TB, _ string) { test.Skip("cannot drop cached pages on this system") }
