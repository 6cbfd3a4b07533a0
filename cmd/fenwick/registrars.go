package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/fenwick-commons/fenwick/internal/cli/authority"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/server/registrar"
)

// admittedByFlags make revoke cover a registrar and what it has admitted.
type admittedByFlags struct {
	registrar, exceptionFile string
	// exceptions are the lines of exceptionFile.
	exceptions []string
}

func addAdmittedByFlags(command *cobra.Command) *admittedByFlags {
	flags := &admittedByFlags{}
	command.Flags().StringVar(&flags.registrar, "admitted-by", "", "revoke the role of the registrar with this public `key`, and every certificate that it has signed or will sign")
	command.Flags().StringVar(&flags.exceptionFile, "except", "", "`path` of a file with the positions or public keys that --admitted-by keeps, one per line")
	return flags
}

// readExceptions refuses a file without entries, as a failed export leaves one, because that would revoke every member of the registrar.
func (f *admittedByFlags) readExceptions() (err error) {
	if f.exceptionFile == "" {
		return nil
	} else if f.registrar == "" {
		return errors.New("--except applies only to --admitted-by")
	}
	if f.exceptions, err = textfile.ReadLines(f.exceptionFile); err != nil {
		return fmt.Errorf("--except: %w", err)
	} else if len(f.exceptions) == 0 {
		return fmt.Errorf("--except: %s lists no member; to revoke every member of the registrar, omit --except", f.exceptionFile)
	}
	return nil
}

// planRevocation returns the statement to publish and the positions to revoke, or nil without --admitted-by. It must follow readExceptions.
func (f *admittedByFlags) planRevocation(issuer *authority.Authority) (_ *identity.Statement, targets []string, err error) {
	if f.registrar == "" {
		return nil, nil, nil
	}
	var key identity.PublicKey
	if err := key.UnmarshalText([]byte(f.registrar)); err != nil {
		return nil, nil, err
	}
	statement, targets, err := issuer.PlanRegistrarRevocation(key, f.exceptions, time.Now())
	return &statement, targets, err
}

func addRegistrarDirectoryFlag(command *cobra.Command) *[]string {
	return command.Flags().StringArray("registrar-dir", nil, "a registrar's data `directory`, whose certificates to add to the ledger (repeatable)")
}

// importRegistrarLedgers adds the certificates of the registrars with the data directories to the ledger of issuer.
func importRegistrarLedgers(issuer *authority.Authority, directories []string) error {
	for _, directory := range directories {
		filesystem, err := vfs.NewReadOnlyOS(directory)
		if err != nil {
			return err
		}
		certificates, err := registrar.ReadCertificates(filesystem)
		if err == nil {
			err = issuer.ImportCertificates(certificates)
		}
		if err != nil {
			return fmt.Errorf("--registrar-dir %s: %w", directory, err)
		}
	}
	return nil
}
