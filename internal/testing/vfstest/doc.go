// Package vfstest gives tests real filesystems on loop devices. It needs Linux and root.
package vfstest
