# XL13: "1 month ago" can be a day of the current month

**Found by** the tester of the clients, as a lead from the code.

**How it showed.** On 31 March it was 3 March, so `main@{1 month ago}` gave a later head.

**Cause.** `AddDate` carries the days that February lacks.

**Fix.** Months and years end at the last day of a shorter month.

**Test.** `TestMonthsAgoEndInThatMonth` fails without the fix.

**Cost.** None.
