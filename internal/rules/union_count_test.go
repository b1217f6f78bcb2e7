package rules

import "testing"

func TestUnionKeepsDeletionsInTheirSections(t *testing.T) {
	runMergeCases(t, &Rule{Strategy: Union}, []mergeCase{
		{"line that both sides keep", "[a]\ng=1\non=0\nm=1\n[b]\ng=1\non=1\nm=1\n", "[a]\ng=1\non=0\nm=1\n", "[a]\ng=1\nm=1\n", "conflict: would occur"},
		{"new section", "[a]\ng=1\non=1\n[c]\nm=1\n", "[a]\ng=1\non=0\n[b]\ng=2\non=1\n[c]\nm=1\n", "[a]\ng=1\n[c]\nm=1\n", "conflict: would occur"},
		{"moved section", "[a]\ng=1\non=0\nm=1\n[b]\ng=0\non=0\nm=1\n", "[a]\ng=1\nm=1\n[b]\ng=0\non=0\nm=1\n",
			"[b]\ng=0\non=0\nm=1\n[a]\ng=1\non=0\nm=1\n", "conflict: would "},
	})
}

func TestUnionConflictsOnDeletedLineThatIsChangedBesideDeletion(t *testing.T) {
	runMergeCases(t, &Rule{Strategy: Union}, []mergeCase{
		{"similar line above", "gain_of_sensor_1 = 1.00\ngain_of_sensor_2 = 1.00\ngain_of_sensor_3 = 1.00\n", "gain_of_sensor_2 = 1.25\ngain_of_sensor_3 = 1.00\n",
			"gain_of_sensor_1 = 1.00\ngain_of_sensor_3 = 1.00\n", "conflict: changed the line"},
	})
}

func TestUnionKeepsRecordsWithCommonLines(t *testing.T) {
	runMergeCases(t, &Rule{Strategy: Union}, []mergeCase{
		{"separator first", "---\nrun: 1\nok: 1\n", "---\nrun: 1\nok: 1\n---\nrun: 2\nok: 1\n", "---\nrun: 1\nok: 1\n---\nrun: 3\nok: 1\n",
			"---\nrun: 1\nok: 1\n---\nrun: 2\nok: 1\n---\nrun: 3\nok: 1\n"},
		{"first common result", "run 1\nFAIL\n", "run 1\nFAIL\nrun 2\nPASS\n", "run 1\nFAIL\nrun 3\nPASS\n", "run 1\nFAIL\nrun 2\nPASS\nrun 3\nPASS\n"},
	})
}
