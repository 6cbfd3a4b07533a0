//go:build !linux || race

package rawio

import "syscall"

// macOS has no stable raw system calls, and the race detector needs the ordering that these two functions report to it.

func readDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Read(int(descriptor), buffer)
}

func writeDescriptor(descriptor uintptr, data []byte) (int, error) {
	return syscall.Write(int(descriptor), data)
}
