package devnet

import (
	"bytes"
	"fmt"
	"io"
	"os"
)

// exitPrefix starts the last line of the log of a node whose parent process has outlived it.
const exitPrefix = "devnet: the process has ended with "

// appendExitStatus does nothing if the log at logPath is gone, as after the removal of its cluster.
func appendExitStatus(logPath string, state *os.ProcessState) {
	if file, err := os.OpenFile(logPath, os.O_WRONLY|os.O_APPEND, 0); err == nil {
		defer file.Close()
		fmt.Fprintf(file, "%s%v\n", exitPrefix, state)
	}
}

// DescribeExit returns the error for a node whose process has ended. It has the exit status if that is known,
// and quotes the last record of the node's log and the output after it, such as a panic.
func (n Node) DescribeExit() error {
	const maxScannedBytes, maxQuotedBytes = 4 << 20, 4 << 10
	file, err := os.Open(n.LogFile)
	if err != nil {
		return fmt.Errorf("%s has exited: %w", n.Name, err)
	}
	defer file.Close()
	_, _ = file.Seek(-maxScannedBytes, io.SeekEnd) // Fails, and leaves the offset at zero, if the file is shorter.
	content, _ := io.ReadAll(file)
	content = bytes.TrimSpace(content)
	var status string
	if start := bytes.LastIndex(content, []byte(exitPrefix)); start >= 0 && !bytes.ContainsRune(content[start:], '\n') {
		content, status = content[:start], fmt.Sprintf(" (%s)", content[start+len(exitPrefix):])
	}
	tail := bytes.TrimSpace(content[bytes.LastIndex(content, []byte("\ntime="))+1:])
	return fmt.Errorf("%s has exited%s; %s ends with: %s", n.Name, status, n.LogFile, tail[:min(len(tail), maxQuotedBytes)])
}
