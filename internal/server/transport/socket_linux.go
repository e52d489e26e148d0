package transport

import "syscall"

// disableQuickAck lets the next data segment carry TCP's acknowledgment. Linux otherwise
// sends a separate one at once, on any connection whose last delayed acknowledgment timed out.
func disableQuickAck(descriptor uintptr) {
	_ = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_QUICKACK, 0)
}
