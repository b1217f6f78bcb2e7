package columnar

import (
	"math"
	"slices"
)

const (
	// minFitLength is the length below which no predictor is fitted.
	minFitLength = 32
	// maxReferenceCount is the number of earlier columns that a fit considers.
	maxReferenceCount = 3
	// laggedReferenceCount of them, the nearest, are also considered with a lag of one row.
	laggedReferenceCount = 1
	// fitSampleCount limits the rows that a fit reads.
	fitSampleCount = 64
	// Variable 0 is the predicted difference, variables 1 to historyLength are the differences before
	// it, and the others are terms.
	maxVariableCount = 1 + historyLength + maxReferenceCount + laggedReferenceCount
)

type covarianceMatrix [maxVariableCount][maxVariableCount]float64

// fitPredictor fits a predictor to differences by least squares, and reports whether any weight
// repays its own size.
func fitPredictor(differences []int64, measured distribution, references []reference) (predictor, bool) {
	if len(differences) < minFitLength || measured.centerShare > 0.75 {
		return predictor{}, false
	}
	candidates := make([]term, 0, maxVariableCount)
	for index, source := range references {
		candidates = append(candidates, term{reference: source})
		if index < laggedReferenceCount {
			candidates = append(candidates, term{reference: source, lag: 1})
		}
	}
	var matrix covarianceMatrix
	sampleCount := matrix.measure(differences, measured, candidates)
	// A weight must save the 24 bits that it takes, and explain more variance than chance does.
	maxVarianceRatio := math.Exp2(-2*24/float64(len(differences))) * (1 - 4/float64(sampleCount))
	weights := matrix.solveStepwise(1+historyLength+len(candidates), maxVarianceRatio)

	model := predictor{historyWeights: [historyLength]int64(weights[1:])}
	for index, candidate := range candidates {
		candidate.weight = weights[1+historyLength+index]
		if candidate.weight != 0 {
			model.terms = append(model.terms, candidate)
		}
	}
	return model, weights != [maxVariableCount]int64{}
}

// measure fills m from a sample of the rows, and returns the size of that sample. Rows with large
// differences get less weight, so that a few jumps do not decide the fit.
func (m *covarianceMatrix) measure(differences []int64, measured distribution, candidates []term) int {
	rowCount := len(differences) - historyLength
	sampleCount := min(rowCount, 16+rowCount/16, fitSampleCount) &^ 3
	variableCount := 1 + historyLength + len(candidates)
	typicalDeviation := math.Exp2(measured.meanLength + 2)

	var samples [maxVariableCount][fitSampleCount]float64
	var rowWeights [fitSampleCount]float64
	var rows [fitSampleCount]int
	for sample := range sampleCount {
		row := historyLength + sample*rowCount/sampleCount
		deviation := typicalDeviation
		for _, difference := range differences[row-historyLength : row+1] {
			deviation += math.Abs(float64(difference - measured.center))
		}
		rows[sample], rowWeights[sample] = row, 1/deviation
		for lag := range historyLength + 1 {
			samples[lag][sample] = float64(differences[row-lag]-measured.center) * rowWeights[sample]
		}
	}
	for index, candidate := range candidates {
		variable := &samples[1+historyLength+index]
		for sample, row := range rows[:sampleCount] {
			row -= candidate.lag
			variable[sample] = float64(candidate.signal[row+1]-candidate.signal[row]) * rowWeights[sample]
		}
	}

	// The means are removed, since the center of the residuals absorbs any constant.
	weightSum := computeDotProduct(&rowWeights, &rowWeights, sampleCount)
	var sums [maxVariableCount]float64
	for first := range variableCount {
		sums[first] = computeDotProduct(&samples[first], &rowWeights, sampleCount)
		for second := range first + 1 {
			product := computeDotProduct(&samples[first], &samples[second], sampleCount)
			if first == second {
				product *= 1 + 1e-10 // Regularization keeps collinear variables from dividing by zero.
			}
			m[first][second] = product - sums[first]*sums[second]/weightSum
			m[second][first] = m[first][second]
		}
	}
	return sampleCount
}

// computeDotProduct requires count to be a multiple of 4.
func computeDotProduct(left, right *[fitSampleCount]float64, count int) float64 {
	var sum float64
	for index := 0; index < count && index < fitSampleCount-3; index += 4 {
		sum += (left[index]*right[index] + left[index+1]*right[index+1]) +
			(left[index+2]*right[index+2] + left[index+3]*right[index+3])
	}
	return sum
}

// solveStepwise returns fixed-point weights that predict variable 0. It selects all variables, and
// then removes the weakest until each reduces the unexplained variance to less than maxVarianceRatio
// of itself. Adding them one at a time would miss those that help only together.
func (m *covarianceMatrix) solveStepwise(variableCount int, maxVarianceRatio float64) [maxVariableCount]int64 {
	selected := make([]int, 0, maxVariableCount)
	for variable := 1; variable < variableCount; variable++ {
		if m[variable][variable] > 0 {
			selected = append(selected, variable)
			m.sweepVariable(variable, variableCount)
		}
	}
	for len(selected) > 0 {
		weakest, leastGain := 0, math.Inf(1)
		for index, variable := range selected {
			if gain := m[variable][0] * m[variable][0] / m[variable][variable]; gain < leastGain {
				weakest, leastGain = index, gain
			}
		}
		if m[0][0] < maxVarianceRatio*(m[0][0]+leastGain) {
			break
		}
		m.sweepVariable(selected[weakest], variableCount)
		selected = slices.Delete(selected, weakest, weakest+1)
	}
	var weights [maxVariableCount]int64
	for _, variable := range selected {
		weights[variable] = int64(math.Round(m[variable][0] * (1 << weightBits)))
	}
	return weights
}

// sweepVariable is one step of in-place Gauss-Jordan inversion. It adds pivot to the regression, or
// removes it if it was added before.
func (m *covarianceMatrix) sweepVariable(pivot, variableCount int) {
	pivotRow := m[pivot][:variableCount]
	scale := 1 / pivotRow[pivot]
	pivotRow[pivot] = 1
	for index := range pivotRow {
		pivotRow[index] *= scale
	}
	for variable := range variableCount {
		if variable == pivot {
			continue
		}
		factor := m[variable][pivot]
		m[variable][pivot] = 0
		for index, value := range pivotRow {
			m[variable][index] -= factor * value
		}
	}
}
