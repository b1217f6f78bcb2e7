# YG3: `repair` publishes the cancelled commit of `sync --rules` as a tag

**Found by** the tester of the fixes of GP11, XS3 and XS5.

**How it showed.** Its offer was zeroed, and new clones listed `tags/offers/REF/RULES`.

**Cause.** The salvage kept the cancelled head under the name of its offer.

**Fix.** It ignores such a cancellation, as it ignores the offer.

**Test.** `TestCancellationWithExplicitRulesIsNotSalvagedAsATag` fails without the fix. The script passes.

**Cost.** None.
