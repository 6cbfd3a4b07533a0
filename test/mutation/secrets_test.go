package mutation

func init() {
	const detection, guard = "platform/secrets/detect.go", "platform/secrets/secrets.go"
	detectByDeposit := detectByTest("cli/archive", "TestDepositsRefuseSecrets")
	registerMutations("secrets", []mutation{
		{"put sends a secret", detectByDeposit, []edit{{"cli/archive/put.go", "options.Secrets.CheckFile(path, data)", "nil"}}},
		{"import sends a small secret", detectByDeposit, []edit{{"storage/tree/scan.go", "guard.CheckFile(e.path, data[:count]) == nil", "true"}}},
		{"import sends a large secret", detectByDeposit, []edit{{"storage/tree/import.go", "i.Secrets.NewReader(path, inputfile.NewReader(file))", "inputfile.NewReader(file)"}}},
		{"import sends a secret from stdin", detectByDeposit, []edit{
			{"cli/archive/import.go", "importer.Secrets.NewReader(path, inputfile.NewReader(os.Stdin))", "inputfile.NewReader(os.Stdin)"},
		}},
		{"import sends a secret from a CAR file", detectByTest("cli/archive", "TestCARImportRefusesSecrets"), []edit{
			{"cli/archive/import.go", "filterCARBlocks(importer, path).ImportCAR(ctx, file)", "importer.ImportCAR(ctx, file)"},
		}},
		{"a chunk of a CAR file is sent before the next is checked", detectByTest("cli/archive", "TestCARFilterHoldsBackTheStartOfASecret"), []edit{
			{"cli/archive/secrets.go", "err := f.storeHeld()\n", "err := f.importer.Store(id, block)\n"},
		}},
		{"a reader returns the start of a secret", detectByTest("platform/secrets", "TestReaderReturnsNoByteOfASecret"), []edit{{guard, "checkedBytes -= MaxSecretBytes", ""}}},
		{"an allowed path covers longer names", detectByTest("platform/secrets", "TestOnlyNamedPathsAreAllowed"), []edit{
			{guard, `strings.TrimSuffix(allowedPath, "/")+"/"`, "allowedPath"},
		}},
		{"names are ignored", detectByTest("platform/secrets", "TestSecretsAreRefused"), []edit{{detection, `found != "" && len(`, "false && len("}}},
		{"an abbreviated key is a secret", detectByTest("platform/secrets", "TestOrdinaryFilesAreAccepted"), []edit{{detection, "remainingBytes >= minBytes", "minBytes > 0"}}},
	})
}
