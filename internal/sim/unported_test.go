package sim

// These ported tests still fail.
func init() {
	openOnFormat3 = append(openOnFormat3,
		"TestCatchUpDoesNotWaitForAHungLeaseServer",
		"TestLazyFetchOfCombinedSyncsReadsFewHeaders",
		"TestLeaderMergesLateOffersAndStartsMaintenance",
		"TestLeaderRestoresAMergeThatOnlyOneServerHad",
		"TestLeaderStopsOnceAnotherHasMergedItsCommit",
		"TestLeadersMergeIsRestoredAfterALossOnEveryServer",
		"TestMaintenanceRestoresAMergeWhoseParentIsInAnotherClone",
		"TestRoundTripCountAfterAResetDuringAnAppend",
		"TestRoundTripCounts",
		"TestSearchForLostHeadsAcceptsAnEntryThatVanishes",
		"TestSyncChecksItsMergedOfferAfterAFence",
		"TestSyncsUseTheOtherServerDuringALongCatchUp",
	)
}
