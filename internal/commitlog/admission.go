package commitlog

import (
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
)

// AdmissionSetting has the minimum generation of a member's snapshot, and the digest of the URLs of the last admission.
const AdmissionSetting = "last-admission"

// GetAdmission returns the fields of AdmissionSetting, which are zero if it is absent or malformed.
func (s Snapshot) GetAdmission() (minGeneration int64, urlDigest string) {
	if _, err := fmt.Sscan(s.Settings[AdmissionSetting], &minGeneration, &urlDigest); err != nil || minGeneration > s.Generation {
		return 0, ""
	}
	return minGeneration, urlDigest
}

// SetAdmission writes AdmissionSetting.
func (s *Snapshot) SetAdmission(minGeneration int64, urlDigest string) {
	s.Settings[AdmissionSetting] = fmt.Sprint(minGeneration, " ", urlDigest)
}

// ComputeURLDigest returns the digest of urls for SetAdmission. It does not depend on their order.
func ComputeURLDigest(urls []string) string {
	return codec.ComputeDigest(fmt.Appendf(nil, "%q", slices.Sorted(slices.Values(urls)))).String()
}
