//go:build !linux

package tcp

func getSendState(int) SendState { return SendState{} }

func sendAcknowledgement(int) {}
