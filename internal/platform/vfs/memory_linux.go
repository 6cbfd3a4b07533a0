package vfs

func openMemory() FS {
	if memory, err := NewOS("/dev/shm"); err == nil && memory.typeName == typeTmpfs {
		return memory
	}
	return nil
}
