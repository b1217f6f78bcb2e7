package rules

import (
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// This file recognizes the spellings that spreadsheets and data frames give one number or date.

const (
	decimalDigits = "0123456789"
	numericHint   = ` (a number was only respelled, which compare = "numeric" in the rule ignores)`
)

func removeDigits(text string) string {
	return strings.Map(func(character rune) rune {
		if '0' <= character && character <= '9' {
			return -1
		}
		return character
	}, text)
}

// cutDigits splits text after its leading decimal digits.
func cutDigits(text string) (digits, rest string) {
	length := 0
	for length < len(text) && '0' <= text[length] && text[length] <= '9' {
		length++
	}
	return text[:length], text[length:]
}

// decimalNumber is a number as its digits. Floating point would make different long numbers equal.
type decimalNumber struct {
	isNegative      bool
	whole, fraction string
	exponent        int64
}

func parseNumber(text string, decimalSeparator byte) (number decimalNumber, isNumber bool) {
	rest := strings.TrimSpace(text)
	if rest, number.isNegative = strings.CutPrefix(rest, "-"); !number.isNegative {
		rest = strings.TrimPrefix(rest, "+")
	}
	number.whole, rest = cutDigits(rest)
	if rest != "" && rest[0] == decimalSeparator {
		number.fraction, rest = cutDigits(rest[1:])
	}
	if number.whole == "" && number.fraction == "" {
		return number, false
	}
	if rest == "" || rest[0] != 'e' && rest[0] != 'E' {
		return number, rest == ""
	}
	var err error
	number.exponent, err = strconv.ParseInt(rest[1:], 10, 16)
	return number, err == nil
}

// normalizeNumber returns one spelling for all decimal numbers of exactly the same value.
func normalizeNumber(text string, decimalSeparator byte) (normalized string, isNumber bool) {
	number, isNumber := parseNumber(text, decimalSeparator)
	if !isNumber {
		return text, false
	}
	digits := strings.TrimRight(number.whole+number.fraction, "0")
	exponent := number.exponent + int64(len(number.whole)-len(digits))
	digits = strings.TrimLeft(digits, "0")
	if digits == "" {
		return "0", true
	}
	spelling := make([]byte, 0, 32)
	if number.isNegative {
		spelling = append(spelling, '-')
	}
	spelling = append(append(spelling, digits...), 'e')
	return string(strconv.AppendInt(spelling, exponent, 10)), true
}

// getThousandsPattern returns the pattern of a number whose comma may separate either thousands or decimals.
var getThousandsPattern = compileOnFirstUse(`^\s*[-+]?[1-9]\d{0,2},\d{3}\s*$`)

// normalizeCell returns the normalized number in a cell, with a decimal point or comma, or else value.
func normalizeCell(value string) string {
	separator := byte('.')
	if strings.Contains(value, ",") && !getThousandsPattern().MatchString(value) {
		separator = ','
	}
	normalized, _ := normalizeNumber(value, separator)
	return normalized
}

// findDecimalSeparator returns '.' or ',' if value is a number with a fraction, and otherwise 0.
func findDecimalSeparator(value string) byte {
	index := strings.LastIndexAny(value, ".,")
	if index < 0 {
		return 0
	}
	separator, grouping := value[index], ","
	if separator == ',' {
		grouping = "."
	}
	ungrouped := strings.TrimSuffix(strings.ReplaceAll(value, grouping, ""), "%")
	if _, isNumber := parseNumber(ungrouped, separator); !isNumber {
		return 0
	}
	return separator
}

// isMeasurement reports whether value looks like a number, date or time, and so not like a column name.
func isMeasurement(value string) bool {
	return value != "" && strings.ContainsAny(value[:1], decimalDigits+"+-.") &&
		strings.ContainsAny(value, decimalDigits) && strings.Trim(value, decimalDigits+"+-.,:/ eETZAPM") == ""
}

func isTime(value string) bool { return isMeasurement(value) && strings.Contains(value, ":") }

var (
	// The groups of the pattern are three parts of a date (1, 3, 5), their separators (2, 4), the hour, minute and
	// second (6 to 8), and AM, PM or a UTC zone (9).
	getDatePattern = compileOnFirstUse(`^(\d{1,4})([-/. ])(\d\d?|[A-Za-z]{3})([-/. ])(\d{1,4})` +
		`(?:[ T]+(\d\d?):(\d\d)(?::(\d\d(?:[.,]\d+)?))? ?([AP]M|Z|[-+]00:?00)?)?$`)
	monthNames = strings.Fields("jan feb mar apr may jun jul aug sep oct nov dec")
)

// date is a calendar date with an optional time, whose order of day and month need not be known.
type date struct {
	// format is equal for dates with the same separators and position of the year.
	format string
	// fingerprint is equal for all spellings of one date. It ignores the order of day and month.
	fingerprint string
}

func parseDate(value string) (parsed date, isDate bool) {
	// Most cells are not dates, and the pattern is slow.
	digits, rest := cutDigits(strings.TrimSpace(value))
	if digits == "" || rest == "" || strings.IndexByte(rest[1:], rest[0]) < 0 {
		return date{}, false
	}
	match := getDatePattern().FindStringSubmatch(strings.TrimSpace(value))
	if match == nil || match[2] != match[4] {
		return date{}, false
	}
	parseInteger := func(digits string) int {
		number, _ := strconv.Atoi(digits) // 0 for an absent part
		return number
	}
	separator, suffix := match[2], match[9]
	year, month, day := match[5], parseInteger(match[3]), parseInteger(match[1])
	parsed.format = separator
	if len(match[1]) == 4 {
		year, day = match[1], parseInteger(match[5])
		parsed.format += "year first"
	}
	if index := slices.Index(monthNames, strings.ToLower(match[3])); index >= 0 {
		month = index + 1
		parsed.format += "month name"
	}
	hour := parseInteger(match[6])
	switch suffix {
	case "AM":
		hour %= 12
	case "PM":
		hour = hour%12 + 12
	}
	minute := parseInteger(match[7])
	for _, part := range []int{parseInteger(year) % 100, min(day, month), max(day, month), hour, minute} {
		parsed.fingerprint += strconv.Itoa(part) + " "
	}
	parsed.fingerprint += normalizeCell("0" + match[8])
	return parsed, len(year) >= 2 && min(day, month) >= 1 && min(day, month) <= 12 && max(day, month) <= 31
}

// getFingerprint returns a text that is equal for all spellings of one number or date.
func getFingerprint(value string) string {
	if parsed, isDate := parseDate(value); isDate {
		return parsed.fingerprint
	}
	return normalizeCell(strings.TrimSpace(value))
}

// hasOtherDateFormat reports whether both values are dates, in different formats.
func hasOtherDateFormat(first, second string) bool {
	firstDate, isDate := parseDate(first)
	if !isDate {
		return false
	}
	secondDate, isDate := parseDate(second)
	return isDate && firstDate.format != secondDate.format
}

// getTimestampFormat returns value with each run of digits as 0, and each run of letters as a, if it is a date or a time.
func getTimestampFormat(value string) (format string, isTimestamp bool) {
	if _, isDate := parseDate(value); !isDate && !isTime(strings.TrimSpace(value)) {
		return "", false
	}
	classes := []rune(strings.Map(func(character rune) rune {
		switch {
		case unicode.IsDigit(character):
			return '0'
		case unicode.IsLetter(character):
			return 'a'
		case character == '+': // the sign of an offset
			return '-'
		}
		return character
	}, strings.TrimSpace(value)))
	return string(slices.Compact(classes)), true
}

var getDigitsPattern = compileOnFirstUse(`[1-9]\d*`)

// isRespelled reports whether two different values spell the same number or date.
func isRespelled(first, second string) bool {
	if first == second || getFingerprint(first) != getFingerprint(second) {
		return false
	}
	if _, isDate := parseDate(first); !isDate || hasOtherDateFormat(first, second) {
		return true
	}
	// Within one format, an exchanged day and month are another date.
	return slices.Equal(getDigitsPattern().FindAllString(first, 2), getDigitsPattern().FindAllString(second, 2))
}

// hasExchangedDayAndMonth reports whether two dates of one format differ only in the order of day and month.
func hasExchangedDayAndMonth(first, second string) bool {
	return first != second && getFingerprint(first) == getFingerprint(second) && !isRespelled(first, second)
}

// describeRespelling returns a remark for a conflict if one of values only respells baseValue, or "".
func describeRespelling(baseValue string, values ...string) string {
	for _, value := range values {
		if value != baseValue && normalizeCell(value) == normalizeCell(baseValue) {
			return numericHint
		}
		if isRespelled(baseValue, value) {
			return " (one side rewrote the date in another format, as a spreadsheet does)"
		}
	}
	return ""
}
