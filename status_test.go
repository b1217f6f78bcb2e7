package bkv

import "testing"

func TestUnsavedCommitFromTheFutureHasAnUnknownAge(t *testing.T) {
	const commitSeconds = 100_000
	seconds := int64(commitSeconds)
	repository := initRepositoryAt(t, &seconds)
	commitKey(t, repository, "gain", "1.00")
	for currentSeconds, expected := range map[int64]int64{commitSeconds - 5: commitSeconds, commitSeconds - 3600: 0} {
		seconds = currentSeconds
		if actual := mustReturn(repository.GetStatus(t.Context(), "")).OldestUnsavedAt.Unix(); actual != expected {
			t.Errorf("at %d, OldestUnsavedAt = %d, expected %d", seconds, actual, expected)
		}
	}
}
