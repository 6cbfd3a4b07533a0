// Package rawsocket transfers small messages on a socket without waking the Go runtime's monitor thread.
//
// Invariant: a wrapped connection has the bytes, errors and deadlines of the original, and no raw system call ever waits.
package rawsocket
