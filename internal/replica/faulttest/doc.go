// Package faulttest tests, through the public API, how the records and packs of remote format 3 survive failed fsyncs and damage.
package faulttest
