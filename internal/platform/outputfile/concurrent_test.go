package outputfile

import (
	"errors"
	"io"
	"os"
	"testing"
)

func TestSecondWriterKeepsTheTemporaryFileOfTheFirst(t *testing.T) {
	failure, isTemporary := errors.New("interrupted"), func(error) bool { return true }
	for name, create := range map[string]func(*Directory, func(io.Writer) error) error{
		"Create": func(d *Directory, write func(io.Writer) error) error { return d.Create("file", write) },
		"CreateResumable": func(d *Directory, write func(io.Writer) error) error {
			return d.CreateResumable("file", func(file *os.File) error { return write(file) }, isTemporary)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			first, second := openTestDirectory(t, "."), openTestDirectory(t, ".")
			defer first.Close()
			defer second.Close()
			requireNoError(t, create(first, func(file io.Writer) error {
				if err := create(second, func(io.Writer) error { return failure }); !errors.Is(err, failure) {
					return errors.Join(errors.New("the second writer has not started"), err)
				}
				_, err := io.WriteString(file, "first")
				return err
			}))
			expectOnlyFile(t, "file", "first")
		})
	}
}
