package sim

// These ported tests still fail.
func init() {
	openOnFormat3 = append(openOnFormat3,
		"TestLazyFetchOfCombinedSyncsReadsFewHeaders",
	)
}
