package replica

// NewActivityCheck is for the tests of package replica_test.
var NewActivityCheck = (*ServerFiles).newActivityCheck
