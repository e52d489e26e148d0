//go:build !linux

package transport

func disableQuickAck(uintptr) {}
