// Package faulttest tests, through the public API, how the records and packs of a remote survive failed fsyncs and damage.
package faulttest
